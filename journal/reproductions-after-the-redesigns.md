# The reproductions after the redesigns

Release 0.4.0 redesigned crediting, withdrawals, payments beside Litecoin, mining, activation, node supervision, leases, readiness, pruning and flow control.
Earlier testers (models) had left one script for each defect, outside this repository. An independent tester (a model), who wrote none of the code, ran 122 of them on a build that has all the redesigns.
All results are from real processes on a shared machine, with about twelve scripts at a time.

**No script showed a regression.** 115 pass unchanged, and seven no longer apply as written. A new load test found [one defect](#a-payment-that-only-the-wallet-has).

## Scripts that no longer apply

Each adapted script passes.

| Script | Why not | Adaptation | The project's test | As strict? |
|---|---|---|---|---|
| `replacement_is_refused` | It expects a conflict to cancel a payment, which is [no longer promised](outbox.md). It is the only one that fails. | Its control, with `mempoolreplacement=1` | `conflict_is_refused_by_default_and_the_payment_is_paid`, `replaced_payment_is_pending_until_its_replacement_is_final` | The promise is weaker. The tests cover both settings, and also wait for finality. |
| `one_block_reorg_halts_crediting` | Its first block lacks the second confirmation, so the setup ends. | Mines a child, with and without activation | `block_that_loses_a_race_is_not_certified_on_a_chain_with_slow_blocks`, `nobody_loses_before_the_activation_and_its_first_checkpoints_credit_the_public_chain` | Stricter: the script accepted a wrong credit if `/ready` failed. |
| `pruned_content_reported_not_found` | Nothing is pruned without an archive. | With an archive, and with `require_archive = false` | `content_of_a_final_transaction_whose_block_is_pruned_is_not_reported_unknown` | Yes. It forces the one interleaving that the script searches for. |
| `returning_signer_refuses_snapshot` | The same | The same two, and with an archive that then stops | `retention_counts_from_the_newest_certificate_and_not_from_the_snapshot`, `returning_node_continues_from_a_snapshot_and_keeps_an_unconfirmed_history` | For the cause, to the millisecond. The first does not check that finality resumes, as the script does. |
| `commented_csv_row_is_watched` | `--prune-addresses` is gone. | Without it | `row_that_may_be_data_or_a_comment_is_an_error` | Yes, with more kinds of rows. |
| `repair_reuses_credit_ids` | Missing rows no longer stop the service, and ids no longer start at 1. | Expects the repair without `--rescan` | `reader_of_ids_misses_no_row_after_a_restore_or_a_repair` | Stricter: also a restore and dropped tables. |
| `second_instance_start_blocks_crediting` | `--own-addresses` is required. | With an empty file. The longest stall was 1.1 s at a million addresses. | `large_file_is_registered_in_steps_between_which_another_instance_credits` | It bounds the rows per transaction, at 20,000 addresses, and not the time. |

## Variants

The controls of 65 scripts ran too, and so did five other variants of scripts. All pass, except these:

- The control and `--race` of `wallet_sends_before_printing_nonce` expect exit status 0 from a retry with `--nonce` alone, which is [no longer promised](withdrawal-keys.md). It exits with 4 while the first attempt is not final. The recipient is paid once, and with a stored key the retry exits with 0.
  The tests are `nothing_is_sent_unless_the_nonce_is_written` and `retry_with_the_printed_key_pays_once_and_succeeds_on_every_machine`.
- The control of `twice_recovered_chain_denies_final_transfer` ends in its setup, as it does on b94fd333.

## Passes that prove little

| Script | Why | Further evidence |
|---|---|---|
| `rescan_hides_missing_credits` | It accepts exit status 1 with a missing credit. | With `--recovery-history`, the credit returns and the status is 0. |
| `rescan_skips_halted_chain_after_upgrade` | It accepts a refusal. | With the `--rescan-from` that the error names, the deposit is credited. |
| `restore_moves_credit_to_internal` | It accepts a warning. | The transfer is in `pawl_held_transfers`. |
| `lagging_signer_reports_no_lag` | Flow control kept the lag at 3 s, and the script compares only above 15 s. | `lag_counts_from_the_announcement_also_after_the_body_arrives_and_after_a_restart` |
| `downgrade_loses_final_history` | It only finds that the changelog lacks a sentence. | None |

## Payments under faults

A new script ran four signers, each beside its own litecoind. It sent payments, their children and conflicts to random nodes, killed and paused processes, and submitted heavier forks of up to 12 blocks' depth.
It required that an acknowledged payment never gets 1004, ends `final` or `failed`, keeps that status, and agrees with the chain.

| Variant | Runs | Acknowledgements | Result |
|---|---|---|---|
| As described | 10 | 5,344 | All pass. |
| The network starts on b94fd333, and is upgraded with unmined payments | 6 | 1,969 | All pass. |
| With a border node, and a final-only node whose wallet pays. Both are killed too. | 4 | About 500 each | In three, 1 to 6 of about 160 wallet payments never became final. |

### A payment that only the wallet has

The manual said that a final-only node's chain never loses a block, so that its mempool takes every payment. After SIGKILL that node lacks its mempool and its unflushed blocks.
The wallet submits its payments once at start, before pawl has restored those blocks, and the mempool does not take them. By inference, their lock time or their inputs are above the tip. A payment that pawl had not yet read then gets 1004.

With one signer, and a kill right after `sendtoaddress`, that happened in three of three runs, and also on b94fd333. With the kill 5 s later, each payment became final. So did each one that was then passed to `pawl_sendTransaction`.
No coin is lost, and 1004 allows no second payment. The manual now has that step, and the defect is a known issue.

Its test is `open_defect_payment_of_a_final_only_wallet_becomes_final_after_a_crash_of_its_node`. It stops pawl with SIGSTOP from before the payment until the wallet is loaded again, so no timing decides the result. The payment's input is in a lost block.
A second payment from that wallet must become final before the expected failure, so a broken setup or mempool reader gives another message.

A shorter polling interval would only narrow the window. Reading the wallet [has failed before](bugs/wallet-payment-refused-during-invalidation.md), because it sent payments that the user had withheld or abandoned.

**The fix to try,** not yet attempted: make the wallet repeat its submission once the blocks are back. When pawl finds the node restarted below a height that it had before, it restores the blocks, and then calls `unloadwallet` and `loadwallet` for each loaded wallet.
The wallet then applies its own rules for withheld and abandoned payments, and pawl still reads only the mempool. One repetition suffices, since this node's tip only rises from there.
In one run of the test with those two calls added, the payment became final.
The costs are that wallet calls fail meanwhile, an unlocked wallet locks again, and `lockunspent` locks are lost. pawl would also have to store which wallets to load, in case it crashes between the two calls.
If those are too high, the operator can start the node without wallets, and load them once `is_final_only_ready` is true.

## Not run

- `proof_readers_stall_finality`, `offline_stake_halts`, `flood_collapses_finality` and `burst_starts_defense`, which need idle cores, and the benchmark `full_blocks`.
- `rust_subscription_drops_notifications`, whose crate paths have moved.
- The scenarios for `pawl testnet run`, and the reproduction that is a Rust test.
