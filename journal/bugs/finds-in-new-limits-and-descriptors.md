# Finds in the new limits, descriptors and wallet checks

Independent testers (models) found each on processes, with a passing control. No release has them.

| Find | Cause | Fix | Test |
|---|---|---|---|
| While a large descriptor was added to a database in use, 17 of 100 sweeps between its addresses were credited instead of held. | Addresses are registered in the order of their hashes, and new checkpoints are scanned meanwhile. So a recipient could be known before its sender. | The addresses of one registration take effect together. A payment to one gets its row from the scan that follows, and other credits continue. Holding the whole checkpoint would stop all crediting for minutes. | `sweep_within_a_descriptor_is_held_also_during_its_registration` had 16 false credits without it. |
| A sender with 143,805 blocked transfers could fill its gap only at one nonce per block. | Blocked and ready transfers had the same allowance. | Blocked ones may use 23/24 of it. | `sender_whose_blocked_transfers_use_their_allowance_fills_its_gap_in_batches` |
| On a flooded node, unsigned transfers in a victim's name kept its next transfer refused for 10 to 20 s longer. | The RPC server repeats a hint of 5 s, which means a distant nonce. The spacing of retries could give a next nonce that hint too. | That hint is at most 4.9 s. | `retry_hints_of_senders_without_a_window_are_spaced_and_bounded` |
| After a stall of litecoind for 4 s, a wallet's lost payment was resubmitted 62 to 93 s later. One of three runs under random faults ended before such a payment was resubmitted, probably for this reason. | The pause between checks was 20 times the last check, which included the stall. | It is 20 times the shorter of the last two. | `one_slow_check_defers_no_other_and_repeated_ones_do` |

A second tester (a model) reran the four scripts, which passed. **Part of the first remains open:** a sweep from an address under registration to a *listed* deposit address is still credited, 68 and 73 times of 100, because the rule looks only at the recipient.
Closing it means deferring every credit until the registration ends, or checking credits again afterwards.

I had read the third path in review, and wrongly judged that such a transfer would be refused anyway.
