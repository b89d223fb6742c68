# The automatic rescan wrote wrong credits

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model), in the first form of the rescan for added addresses.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Listing a wallet credited its old sweeps from pruned addresses. | Senders were looked up in the current list. | A sender also counts if it was watched at the transfer. | `listing_a_wallet_credits_no_sweep_from_a_pruned_address` |
| A database of 0.1.0 got deposits from before its start, and in a recovery those of every address. | Its unknown start is stored as 1. | The rescan starts no earlier than the first row of the address log. | `added_address_gets_no_deposit_from_before_the_unknown_start_of_version_1` |
| After an addition, a database that 0.2.0 had moved refused to start. | The halted chains were rescanned from an unknown start. | That needs `--rescan`. | `history_with_an_unknown_start_is_rescanned_only_on_request_and_if_complete` |
| An address that was added while `--rescan` waited got no rescan. | That rescan ends below the cursor. | It covers an addition only if it ends at the cursor. That rule was [later removed](address-added-with-a-waiting-rescan.md). | `requested_rescan_does_not_cover_an_addition` |

The third test also covers another tester's find: `--rescan` took a history of 0.2.0 for complete, and omitted the first chain. It now needs `first-genesis.json` or `--history-start`.

A second tester broke three of these fixes:

| How it showed | Fix | Test |
|---|---|---|
| Any sender that was pruned later counted, also one that was listed only after the deposit. | The height of its addition applies too. | `sender_that_was_listed_only_after_a_deposit_and_is_pruned_does_not_hide_it` |
| Old sweeps of a halted chain were still credited, since the heights of removals end with their chain. | Halted chains are rescanned only on request, as in 0.3.0. | `listing_a_wallet_credits_no_sweep_of_the_halted_chain` |
| The bound for 0.1.0 also hid what `--rescan-from` had added to the range. | A requested rescan lowers it. | `automatic_rescan_covers_what_a_requested_one_has_added_to_the_range` |

A third tester showed that such a sender can equally be a sweep, or have been pruned twice. The automatic rescan now writes no row for it, and names it in the log.

**Still open.** If an instance that lacks an address has credited its sweep, the rescan adds the deposit, and only warns of the sweep. It also writes a lost credit as internal if both its addresses were added again.
Beside a pruned node, an unreachable one delays the rescan until it answers.
