# Release 0.4.0: regressions

An independent tester (a model), who wrote none of the code, ran the earlier testers' reproductions on 0dde0570, opened the data of all four releases with it, and read the tests that were removed since b94fd333.
All runs are of real processes on a shared machine, with optimized builds without LTO. The scripts are outside this repository.

**One script showed a regression,** [`flood_collapses_finality`](#the-regression), which is fixed. No run lost data or gave a wrong answer.

## The reproductions

| | Count | Result |
|---|---|---|
| Scripts | 118 | Pass unchanged |
| | 7 | Pass after a change of their interface |
| | 1 | Fails, for a promise that 0.4.0 withdraws |
| | 1 | Failed: the regression. It passes on 851c3c58. |
| Scenarios | 7 | Pass unchanged |
| | 1 | Fails its limit, as on b94fd333 |
| The Rust test `merge_after_failure` | 1 | Passes unchanged |

Other runs saturated the disk at first, and about 30 script runs ended in their setup, mostly because `pawl testnet init` took over 30 s. Those were run again on tmpfs, as were all later ones.
`empty_disk_answers` also failed once then: its transfer was not final within 10 s, while syncs took seconds. It gave no wrong answer, and passed three of three later runs. The controls were not run, but for those named here.
113 of the scripts ran again on 3785db55, and all passed. That run omitted the slowest ones and those that need idle cores.

### The regression

Twelve nodes share one core, and 2,000 senders offer 30,000 transfers a second for 34 s. No gap between checkpoints may exceed 10 s.
The script needs idle cores, so the earlier run had skipped it. The event loops of three signers fall 20 to 80 blocks behind the other nodes, where they trailed by under 10, and the miners continue.

| Commit | Longest gap of each run, in s | Final per second |
|---|---|---|
| b94fd333 | 1.8, 1.8, 2.1 | 1,993 to 2,772 |
| a34cd7e5 | 1.4, 1.9, 2.1 | 1,636 to 1,876 |
| 7ddb79e5, its child, which runs more work on the engine's thread | 5.2, 5.9, 9.3 | 1,597 to 2,373 |
| cee2a0f6 | 5.6, 9.4 | 1,732 to 1,943 |
| 08f004db, which adds the windows of nonces | 7.5, **28.2** | 1,088 to 1,641 |
| 0dde0570 | **13.1, 16.3, 18.9, 21.0** | 1,246 to 1,550 |
| 851c3c58, which verifies for admission at a lower priority | 1.1, 1.1, 1.5 | 1,045 to 1,244 |

Three of the runs on 0dde0570 were simultaneous with those on b94fd333. The table omits runs on cores that another measurement had taken, which accepted under 800 transfers a second.
With so few runs, the two commits are leads and not proven causes. The fix meets the script's limits, but finalizes about half as many transfers as b94fd333 in this setting.

### Adapted or replaced

The [first such run](reproductions-after-the-redesigns.md#scripts-that-no-longer-apply) names the project's test for most of these.

| Script | Change | Result |
|---|---|---|
| `commented_csv_row_is_watched` | Without `--prune-addresses` | The line is refused. |
| `one_block_reorg_halts_crediting` | The setup mines a second confirmation. The script now requires the exact credits, where a failing `/ready` sufficed. | The stale block's deposit is not credited, and the next one is. The control credits both. |
| `pruned_content_reported_not_found` | `require_archive = false` | 53,053 contents, 728 errors 1007 and no 1004 |
| `returning_signer_refuses_snapshot` | The same | Finality resumes. |
| `repair_reuses_credit_ids` | Expects the repair without a stop and `--rescan` | A reader of `id` books all four deposits. |
| `second_instance_start_blocks_crediting` | With an empty `--own-addresses` | The longest stall is 1.0 s at a million addresses. |
| `rust_subscription_drops_notifications` | Its consumer has `wait_ms: None` and the crates' new paths. | 60 runs each get all 1,250 certificates. |
| `replacement_is_refused` | None. It fails, because a conflict no longer cancels a payment. | The conflict gets 1013, and the payment is mined. Its control passes. The replacements are `conflict_is_refused_by_default_and_the_payment_is_paid` and `replaced_payment_is_pending_until_its_replacement_is_final`. |
| `genesis-memory.toml` | None. Its highest sample is 35.0 MiB against a limit of 32, and 34.3 MiB with b94fd333. | The defect, memory that stays resident, is absent: see below. |

The scenario's limit applies to the highest sample, and not to the memory after the start. One run each, with 6 s of traffic, in MiB:

| Genesis accounts | Last sample: b94fd333 | 0dde0570 | Peak of the process: b94fd333 | 0dde0570 |
|---|---|---|---|---|
| 1,000 | 26.2 | 22.9 | 26.2 | 22.9 |
| 150,000 | 26.8 | 24.2 | 40.7 | 47.7 |
| 600,000 | 27.5 | 26.4 | 73.9 | 107.4 |

### Unchanged

The scenarios `duplicate-bodies`, `duplicates-fill-checkpoints`, `early-certificate`, `inclusion-update-livelock`, `repeated-pivot-reexecution`, `restart-backlog`, `vote-lag-refuses-transfers` passed one run each, on two cores or more.
`proof_readers_stall_finality` and `offline_stake_halts` had two cores, where they ask for four.

These passes [prove little](reproductions-after-the-redesigns.md#passes-that-prove-little), since the script accepts a refusal or reads only the manual: `downgrade_loses_final_history`, `lagging_signer_reports_no_lag`, `recovery_rejects_approved_changes`, `rescan_hides_missing_credits`, `rescan_skips_halted_chain_after_upgrade`, `restore_moves_credit_to_internal`, `wallet_wait_has_no_timeout`.

The scripts that pass:

`address_without_digit_skipped`, `address_without_digit_stops_crediting`, `backlog_relay_rate`, `backup_copies_abandoned_migration`, `bit_flip_wrong_deposit`,
`bootstrap_dns_change`, `bootstrap_unresolved_at_start`, `border_deposit_lost_after_node_restart`, `border_deposit_lost_during_heavier_fork`,
`border_outage_fires_no_alert`, `burst_is_not_relayed`, `burst_starts_defense`, `can_stop_without_quorum`, `change_halts_chain_permanently`, `clock_pause_reason`,
`concurrent_withdrawals_share_nonce`, `conflict_response_refused`, `damage_after_power_loss_is_silent`, `database_lock_silent_stall`, `database_outage_fires_no_alert`,
`deleted_lock_file_corrupts_store`, `deposits_ignore_conflict`, `deposits_wrong_chain_unreported`, `descriptor_limit_stops_node`, `displaced_full_blocks_lose_payments`,
`displaced_peg_out_dropped`, `displaced_transaction_never_mined`, `displaced_wallet_payments_dropped`, `distant_node_never_catches_up`, `downgrade_loses_final_history`,
`duplicate_signer`, `empty_disk_answers`, `ended_locks_halt_finality`, `failover_loses_credit_of_second_instance`, `fast_miner_outruns_signers`,
`fee_bump_creates_false_credit`, `final_peg_out_unknown`, `find_deposits_skips_on_lagging_node`, `full_border_node_stops_signer`, `future_genesis_time`,
`hard_reset_delays_reconnection`, `header_limit_not_enforced`, `hung_disk_blocks_failover`, `identical_withdrawals_merged`, `internal_transfers_credited`,
`isolated_node_keeps_signer`, `keystore_optional_fields`, `lagging_signer_reports_no_lag`, `later_request_headers_no_timeout`, `listed_output_sweep_credited`,
`lock_succeeds_without_counting`, `migration_needs_more_space`, `missing_rows_fire_no_alert`, `new_database_skips_deposits`, `node_blocked_log_pipe`,
`nonce_retry_reports_other_payment`, `offline_stake_halts`, `p2pk_input_sweep_credited`, `partitioned_node_answers`, `peer_mismatch_unreported`,
`printed_credit_lacks_address`, `proof_readers_stall_finality`, `pruned_border_stall_unreported`, `publication_blocks_recovery`, `read_only_sqlite_exit_status`,
`reconnecting_peer_never_disconnected`, `recovery_after_conflict_says_proven`, `recovery_lowers_minimum_delay`, `recovery_omits_lost_internal_transfer`,
`recovery_pays_withdrawal_twice`, `recovery_rejects_approved_changes`, `refusal_names_stale_checkpoint`, `refused_lock_strands_funding`,
`refused_transaction_becomes_final`, `reindexing_node_corrupted`, `released_stake_not_spendable`, `rescan_hides_missing_credits`, `rescan_interrupted`,
`rescan_skips_halted_chain_after_upgrade`, `restart_answers_before_reload`, `restart_drops_replacement_transaction`, `restarted_member_counts_for_can_stop`,
`restore_moves_credit_to_internal`, `restored_wallet_denies_stake_owner`, `rpc_url_secret_in_logs`, `rpc_whitelist_disables_expiry`,
`second_instance_lowers_minimum_delay`, `second_upgrade_deletes_final_history`, `sequential_guard_loss_halts`, `serial_version_passes_on_empty_node`,
`shorter_address_file`, `signer_restart_wait`, `slow_disk_reports_ready`, `slow_member_blocks_rolling_restart`, `slow_readers_exceed_memory_limit`,
`snapshot_keeps_foreign_certificates`, `spreadsheet_exports`, `sqlite_restore_loses_credit`, `stale_initial_sync_flag_deletes_history`, `standbys_evict_active_links`,
`superseded_approval_silent`, `suspend_before_start_expires_history`, `suspension_exceeds_cap`, `suspension_releases_top_up`, `template_on_old_tip_after_start`,
`timestamp_offset_refused`, `twice_recovered_chain_denies_final_transfer`, `typescript_verifier_ignores_limits`, `unlock_retry_reports_failure`,
`upgraded_exchange_accepts_shorter_delay`, `utf16_genesis_unclear`, `verify_accepts_expired_record`, `verify_ignores_forged_proof`, `verify_memory`,
`wallet_sends_before_printing_nonce`, `wallet_success_without_payment`, `wallet_wait_has_no_timeout`, `wire_mismatch_unreported`.

## Data of earlier releases

Each release's own binary ran four signers and an observer with terms of 6 checkpoints, and `pawl deposits` on SQLite and on PostgreSQL. It made deposits with memos, a stake lock and, from 43bdc43 on, an internal transfer.
Then it acknowledged one more transfer, and three nodes and both services got SIGKILL. With the unchanged configs, and `--own-addresses` as the upgrade step says, 0dde0570 had to do all of this:

1. Each node, started alone, has its checkpoints, and each guard its last signed height.
2. On every node, each old field of the checkpoints, committees, stake tables, receipts, blocks, transaction statuses, proofs, balances, nonces and stakes is equal.
3. The network continues, and the acknowledged transfer becomes final and is credited.
4. Both databases keep every column of their rows, with the ids, and credit each deposit once. A `--rescan` changes no credit.
5. `pawl verify` and the TypeScript verifier accept the saved proofs.
6. The signers approve version 5. Then 2 and 4 still hold, and both verifiers accept a proof of each old transfer from a record of version 5.
7. A node with an empty disk replays the whole history to the same answers.

| Written by | Chain | Checkpoints compared | Credits and internal transfers kept, per database | Result |
|---|---|---|---|---|
| 626f18d | Built-in | 30 | 5 and 0 | Passes |
| 43bdc43 | Built-in | 30 | 5 and 1 | Passes |
| f9e6360 | Built-in | 32 | 5 and 1 | Passes |
| b94fd333 | Built-in | 29 | 5 and 1 | Passes |
| All four in turn, at protocol version 1 | Built-in | 180 | 23 and 3 | Passes |
| f9e6360 | Litecoin regtest | 12 | 6 and 1 | Passes |
| b94fd333 | Litecoin regtest | 12 | 6 and 1 | Passes |

Beside Litecoin there was one signer with a final-only node, payments with three outputs of three address types, a sweep and a second lock. Those runs omit the acknowledged transfer, the blocks and stake tables, the rescan, the proofs from a later record and step 7.
The runs from 626f18d and both from b94fd333 also pass on 851c3c58.
A run with one doctored balance fails. Not covered: pruned and recovered directories, which have fixtures in `stored_data.rs` and `pruning.rs`, and the guard of a separate `pawl signer`.

## Removed tests

218 of b94fd333's 1,636 test names are gone. The verdicts are by reading each old test beside its replacement.

| Verdict | Count | Meaning |
|---|---|---|
| Fixed | 29 | An `open_defect_` test that lost its prefix. Three of them changed more: see below. |
| Replaced | 100 | Another test covers the property as strictly. |
| Changed | 63 | It tested the old classification, retries or cancellation, which 0.4.0 changes with an upgrade step. |
| Limit | 13 | An open defect that never passed. It is now a stated limit, whose test asserts the safe behavior. |
| Restored | 11 | Nothing covered it. The named test is new. |
| Weaker | 2 | It stays so, for the reason given. |

Three fixed tests assert less than the open defect did, which never passed: `transfers_that_become_blocked_have_bounded_storage` allows 570 rows in place of 306, `miners_get_no_template_if_pawl_is_paused_while_it_connects` holds only for the gateway's port,
and `other_keys_take_the_seats_of_a_lock_with_nearly_all_stake_that_has_ended` has a short lock in place of one in the genesis.

The restored tests of the version check, the expiry, the mempool, the border fork and the disputes each failed with their rule removed. The other additions were not seen failing.

### Tests that had been loosened

Another 101 tests kept their names, and changed an assertion or a number. Nearly all follow an interface or a documented rule. These, and some newer tests, did not:

| Test | What was lost | Now |
|---|---|---|
| `send_through_pawl` | It repeated every error 1001 until a timeout. | It waits until pawl has connected to its node, and sends once. 49 tests beside litecoind passed one run with that. |
| `flood_neither_refuses_nor_evicts_the_transfers_of_a_funded_sender` | An exact count became a range. | Memory holds exactly 64, the first 64 are admitted, and only a sender's next transfer can replace one. |
| `links_that_reconnect_after_each_message_stay_within_the_share` | 140 to 155 s became 100 to 165 s. | The old limits, for both counts of links. The value is 150.15 s. |
| The disputes | An abandoned fork, one of half the weight, and the check at every step | `short_or_unfollowed_fork_is_evidence_at_no_time` has all three. A fork of half the weight that a member follows is evidence [by design](disputes.md). |
| The lease beside a trusted checkpoint | Nothing since b94fd333: both give the liar 3 seats. | Also 99 seats, the most that the promise covers. With 297 it fails, as the limits in `docs/security.md` say. |
| Three lease collectors that withhold their answers in turn | The fault gained a pause of 2 s. | It also runs without the pause. No lease ends. The members then use three collectors, where the first form allowed two. |
| A collector that withholds from a third of the members | The limit of 55 rounds in 20 s was deleted. | **The limit is 60.** Two of eight seeds need 59 and 60, so the old limit fails, and this one only stops further growth. |
| The two storage bounds | 306 rows became 570, and at least 912 acknowledgements became 342. | The old numbers are wrong now. A limit of 306 refuses ready transfers on an idle node, which `transfers_that_double_spends_have_stranded_leave_the_storage_to_ready_ones` forbids, and 912 is rule L14's ceiling. The second test now also bounds the stored rows. |
| The bound on seed candidates | 256 per block became under 60,000 seed groups in a week. | Unchanged. The first belonged to an unreleased design that [left terms without a draw](seed-groups.md). b94fd333 allowed an offline search. |

### The list

Names are without the prefix `open_defect_`.

#### Crediting

| Removed | Verdict | Today's tests | Note |
|---|---|---|---|
| `a_reload_reads_appended_extended_and_rewritten_lines` | Replaced | `only_appended_extended_and_rewritten_lines_are_parsed` | |
| `a_rewrite_that_preserves_length_and_modification_time_is_read` | Replaced | `rewrite_that_preserves_length_and_modification_time_is_read` | |
| `requested_rescan_is_suspended_only_if_its_next_checkpoint_is_pruned`, `requested_rescan_does_not_cover_an_addition`, `requested_rescan_that_waits_for_a_node_delays_no_automatic_rescan`, `suspension_of_a_requested_rescan_needs_no_decision`, `pruning_does_not_cancel_the_automatic_rescan_of_an_address`, `automatic_rescan_covers_what_a_requested_one_has_added_to_the_range`, `rescan_from_a_height_credits_nothing_below_it` | Replaced | `backfill_survives_restarts_and_further_additions`, `pruned_checkpoints_stay_unscanned_until_a_node_has_them_or_they_are_skipped`, `later_record_skips_only_the_deposits_below_the_start_height` | One backfill replaces both kinds of rescan. |
| `automatic_rescan_starts_after_a_gap`, `unreachable_node_delays_only_the_pruned_part_of_an_automatic_rescan` | Replaced | `unreachable_node_and_a_gap_delay_only_the_checkpoints_that_they_hide` | |
| `wallet_that_was_listed_during_downtime_needs_no_decision` | Replaced | `transfer_between_registered_addresses_is_held_until_it_is_resolved` | |
| `deposit_from_an_address_that_was_listed_by_mistake_is_credited`, `repair_does_not_credit_the_earlier_income_of_a_pruned_address`, `remedy_for_a_listed_foreign_sender_does_not_credit_its_earlier_income` | Replaced | `deposit_from_an_address_that_was_listed_by_mistake_is_credited` | |
| `sweep_from_an_address_that_the_file_lacks_is_no_credit`, `listing_a_wallet_credits_no_sweep_from_a_pruned_address`, `sweep_of_an_output_whose_row_is_accepted_as_missing_is_no_credit` | Replaced | `sweep_to_an_own_address_is_no_credit_whatever_its_sender` | The recipient is registered as `own`. |
| `payment_from_a_listed_output_or_key_is_internal` | Replaced | `payment_from_a_listed_output_or_key_is_held` | |
| `timely_listing_credits_exactly_the_deposits_and_stops_only_for_pruned_senders`, `late_listing_stops_before_it_credits_coins_twice`, `repair_keeps_the_table_of_a_transfer_from_a_wallet_without_rows_or_stops` | Replaced | `books_equal_the_oracle_on_sqlite` | The new model allows no stop, and adds restores, two instances and a recovery. |
| `a_sqlite_backup_that_is_copied_beside_a_newer_log_is_refused`, `a_sqlite_file_that_is_overwritten_or_deleted_while_running_is_refused` | Replaced | `a_sqlite_backup_that_is_copied_beside_a_newer_log_gets_every_credit_again`, `a_sqlite_file_that_is_overwritten_while_running_is_repaired_and_a_deleted_one_is_refused` | Every credit returns, where the service stopped. |
| `the_next_scrape_shows_missing_rows` | Replaced | `metrics_show_missing_rows_held_transfers_pruned_checkpoints_and_an_invalid_file` | |
| `a_new_database_waits_until_a_node_says_whether_the_chain_is_recovered` | Replaced | `new_database_detects_a_recovery_that_every_node_denies`, `no_node_can_hide_a_recovery` | |
| `history_with_an_unknown_start_is_rescanned_only_on_request_and_if_complete` | Replaced | `moved_database_covers_the_halted_chain_from_its_start` | |
| `automatic_rescan_at_a_recovery_covers_a_pruned_address` | Replaced | `recovery_completes_a_pending_automatic_rescan` | |
| `repair_credits_no_withdrawal_if_the_end_of_the_list_was_not_stored` | Replaced | `all_addresses_applies_until_set_role_ends_it` | |
| `repair_at_a_recovery_counts_its_rows_although_an_address_is_added` | Restored | `missing_row_is_counted_at_a_recovery_although_an_address_is_added` | |
| `clock_lag_does_not_make_a_pruning_due`, `pruning_ignores_the_height_of_a_partitioned_node`, `pruning_skips_no_deposit_if_every_node_lags_unknowingly`, `pruning_does_not_wait_for_a_reported_height_beyond_its_own_time`, `pruning_skips_no_deposit_that_is_already_final`, `automatic_rescan_at_a_recovery_covers_only_the_added_addresses` | Changed | `outdated_file_hides_no_deposit` | Addresses are no longer pruned. |
| `decision_covers_no_other_output_and_the_error_lists_each_undecided_one`, `each_sender_of_a_credited_sweep_needs_its_own_confirmation`, `missing_credit_from_a_pruned_sender_does_not_return_as_internal`, `sender_that_was_listed_only_after_a_deposit_and_is_pruned_does_not_hide_it`, `listing_a_wallet_credits_no_sweep_of_the_halted_chain`, `transfer_from_a_wallet_that_was_listed_again_stays_internal`, `transfer_below_the_start_height_stays_internal`, `transfer_stays_internal_if_the_addition_of_its_sender_is_lost_too`, `late_credit_stays_a_credit_if_its_sender_was_listed_at_the_same_height`, `repair_stops_at_a_late_credit_whose_sender_was_listed_after_its_loss`, `repair_stops_at_a_late_internal_transfer_whose_sender_became_external`, `deposit_from_a_watched_external_sender_is_an_error_and_a_credit_after_the_pruning`, `sweep_from_a_pruned_address_is_an_error_while_its_deposit_is_missing`, `repair_stops_at_a_deposit_whose_sweep_was_credited_before_the_loss_was_detected`, `error_for_a_credited_sweep_names_the_option_for_an_external_sender`, `repair_stops_at_a_deposit_of_the_all_addresses_range_whose_sweep_was_credited`, `credit_from_an_external_sender_that_was_listed_again_stays_a_credit`, `transfer_below_the_start_height_of_version_3_stays_internal`, `credit_of_version_3_stays_a_credit_if_no_internal_transfer_is_missing`, `repair_stops_at_a_late_credit_of_version_3_whose_sender_was_pruned`, `repair_stops_at_a_credit_below_the_start_height_of_version_3_whose_sender_was_pruned`, `rescan_that_was_pending_at_the_migration_does_not_affect_later_credits`, `rescan_of_version_3_does_not_affect_credits_of_a_recovered_chain`, `decision_for_a_new_transfer_does_not_cover_a_missing_row`, `credit_of_version_3_is_repaired_while_both_tables_lack_rows`, `earlier_decision_does_not_cover_a_row_that_is_lost_later`, `sweep_needs_a_decision_while_a_row_of_the_previous_network_is_missing` | Changed | `missing_rows_return_without_a_stop_although_a_sender_was_listed_later`, `books_equal_the_oracle_on_sqlite`, `rows_that_were_lost_before_the_migration_are_written_again` | They tested the stops and options of classification by sender. A rewritten row can now be held where it was a credit, which `compare` reports. |
| `sweep_of_an_output_of_the_previous_network_is_internal` | Changed | `books_equal_the_oracle_on_sqlite` | A sweep to an `own` address is internal. One to a *deposit* address from an input that shows no address is a credit, as the manual says. |
| `a_rewritten_row_keeps_its_id` | Changed | `reader_of_ids_misses_no_row_after_a_restore_or_a_repair` | The row gets a greater id. |
| `row_with_an_unquoted_hashtag_is_read` | Limit | `invalid_file_stops_no_crediting` | The row is an error, and stops no crediting. |

#### Withdrawals

| Removed | Verdict | Today's tests | Note |
|---|---|---|---|
| `retry_after_a_lost_response_pays_once`, `retry_of_a_command_that_reported_finality_succeeds` | Replaced | `retry_with_the_printed_key_pays_once_and_succeeds_on_every_machine` | |
| `retries_of_two_equal_payments_with_one_nonce_have_one_success`, `concurrent_retries_without_salts_have_one_success`, `simultaneous_retries_on_two_machines_without_salts_have_one_success`, `consecutive_retries_on_two_machines_without_salts_have_one_success` | Replaced | `equal_payments_with_one_nonce_have_one_success_unless_they_have_one_key` | |
| `retry_on_another_machine_does_not_report_that_machines_payment`, `retry_on_another_machine_does_not_report_its_unfinished_payment`, `retry_does_not_report_a_payment_that_track_has_reported`, `retry_whose_nonce_is_used_is_decided_without_a_scan_of_the_chain` | Replaced | `retry_does_not_report_an_equal_payment_that_took_its_nonce`, `retry_without_a_key_decides_nothing_while_the_first_attempt_is_pending` | |
| `retry_is_undecided_if_a_query_fails`, `stale_absence_hides_no_earlier_retry`, `stale_absence_removes_no_report_marker`, `retries_after_a_recovery_are_one_transaction_on_every_machine`, `retry_names_a_retry_with_an_unknown_salt_on_a_halted_chain` | Replaced | `retries_after_a_recovery_find_the_halted_chains_outcomes_or_pay_once`, `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node` | The same error codes are injected. |
| `retry_ends_if_no_node_has_the_history_of_its_nonce` | Replaced | `retry_is_unresolved_on_a_node_that_lacks_the_history_of_its_nonce` | |
| `one_nonce_is_accepted_once_through_two_nodes`, `stalled_payment_and_its_successor_both_succeed` | Replaced | `stored_nonces_are_all_paid_although_the_first_command_stalls_and_its_node_is_isolated` | The caller stores the nonces. |
| `deferred_payment_with_the_next_nonce_keeps_its_turn`, `unlock_retry_ends_at_its_timeout_while_another_command_holds_the_lock` | Replaced | `deferred_payment_keeps_its_turn_and_blocks_only_commands_without_a_nonce` | A command with a nonce takes no lock. |
| `signature_nonce_depends_on_salt_and_body_and_is_standard_without_salt` | Replaced | `signature_nonce_depends_on_every_input_and_is_the_same_in_every_release` | |
| `equal_retries_are_undecided_until_one_can_write_its_report_marker`, `first_attempt_with_a_logged_salt_is_undecided_without_its_report_marker`, `payment_passes_a_stalled_one_while_release_0_3_0_appends_salts`, `payment_waits_for_the_salt_log_lock_of_release_0_3_0`, `retry_names_a_final_retry_whose_salt_only_another_machine_has`, `retry_names_the_final_retry_of_another_machine`, `retry_reports_the_unsalted_transaction_of_release_0_3_0`, `retry_without_a_salt_log_and_payment_with_a_failing_one_are_not_sent`, `retry_without_a_salt_signs_the_transaction_of_release_0_3_0` | Changed | `proven_outcomes_are_true_whatever_the_nodes_say` | The salt log and its markers are gone. |

#### Payments beside Litecoin

| Removed | Verdict | Today's tests | Note |
|---|---|---|---|
| `final_only_node_needs_the_minimum_version` | Restored | `enforcing_and_final_only_nodes_need_the_minimum_version` | Only the enforcing node's check had a test. |
| `acknowledged_payment_is_submitted_after_14_days` | Restored | `acknowledged_row_is_submitted_after_any_downtime` | Now a unit test. |
| `every_transaction_of_a_full_border_mempool_is_requested`, `polls_of_a_large_mempool_are_rarer_and_announce_each_hash_once`, `invalidation_waits_for_no_read_of_a_mempool_above_65536_transactions`, `read_of_a_large_mempool_is_bounded_and_the_next_has_only_new_transactions` | Restored | `queue_and_cache_hold_every_hash_of_a_full_mempool`, `listings_of_a_large_mempool_are_rarer_also_before_an_invalidation` | The reader is gone. A large mempool is listed before an invalidation too, at a bounded rate. |
| `no_body_of_a_refused_border_fork_is_requested`, `accepted_backlog_of_the_border_node_evicts_no_older_refused_transaction`, `refused_backlog_of_the_border_node_evicts_no_recent_accepted_transaction` | Restored | `large_border_fork_takes_bounded_storage_and_displaces_no_acknowledged_payment` | A border fork's bodies are now read, for their payments. Nothing tested the bound on that. |
| `reindexed_node_leaves_the_heavier_branch_again` | Restored | `reindexed_node_leaves_the_heavier_branch_within_a_second` | Its limit of 1 s had become 60 s. |
| `large_mempool_is_read_completely_before_an_invalidation` | Replaced | `unannounced_payments_that_an_invalidation_evicts_become_final` | |
| `transaction_that_is_mined_during_a_read_is_read_after_a_reorg`, `unlisted_root_counts_as_an_unread_branch` | Replaced | `payments_of_a_fork_that_pawl_never_read_become_final`, `invalidated_branch_is_read_after_a_power_loss_at_the_invalidation` | |
| `full_origin_evicts_its_oldest_entry_but_no_pending_one_of_a_client`, `full_origin_evicts_no_parent_of_an_acknowledged_payment`, `full_client_capacity_evicts_no_refused_payment_without_a_conflict` | Replaced | `full_outbox_refuses_a_payment_and_evicts_none` | |
| `ancestors_use_the_client_capacity_only_while_their_descendant_is_retained`, `distant_ancestor_in_the_client_capacity_does_not_expire`, `distant_ancestor_from_a_displaced_block_does_not_expire`, `parent_expires_only_without_an_acknowledged_child`, `parent_moves_to_the_client_capacity_and_keeps_its_origin` | Replaced | `displaced_row_expires_unless_it_has_an_acknowledged_descendant` | |
| `refused_child_is_due_once_its_parent_is_accepted`, `refused_child_restores_its_parent_unless_a_restart_may_hide_a_replacement`, `child_acknowledged_in_a_block_survives_the_conflict_of_its_parent` | Replaced | `acknowledged_payment_and_its_parent_survive_a_power_loss_at_the_answer`, `payment_that_is_acknowledged_when_mined_is_paid_after_its_block_is_displaced` | They require finality, and not the time of the next attempt. |
| `parent_precedes_its_conflict_unless_both_are_relayed`, `cancelled_payment_is_not_restored_while_its_replacement_is_non_final` | Replaced | `double_spend_of_a_border_fork_does_not_precede_an_acknowledged_payment`, `original_is_withheld_while_its_acknowledged_replacement_is_non_final` | |
| `copy_with_the_same_hash_removes_no_transaction`, `copies_with_invalid_witnesses_neither_use_capacity_nor_replace_a_payment` | Replaced | `only_a_verified_copy_replaces_another_and_is_never_replaced`, `copies_with_invalid_witnesses_do_not_replace_a_payment` | |
| `retained_payment_is_pending_until_a_conflicting_one_is_mined`, `retained_payment_whose_input_is_spent_is_not_found`, `retained_sweep_whose_last_input_is_spent_is_not_found` | Replaced | `evicted_payment_is_pending_until_a_conflict_is_final`, `payment_whose_input_is_spent_while_pawl_is_down_fails`, `sweep_whose_last_input_is_spent_fails` | `failed` replaces error 1004. |
| `coinbase_and_double_spent_payments_of_a_side_block_are_not_found`, `payment_with_a_double_spent_139th_ancestor_is_not_found` | Replaced | `coinbase_and_double_spent_payments_of_a_side_block_are_pending`, `payment_whose_139th_ancestor_has_an_unfinalized_conflict_is_pending`, `payment_of_a_border_fork_fails_by_a_conflict_that_was_final_before_it_was_read` | `pending` until the conflict is final, and then `failed`. |
| `only_the_oldest_fetches_beyond_the_limit_are_cancelled`, `block_above_the_request_limit_is_rejected_without_ending_the_session`, `invalidated_fork_does_not_displace_an_acknowledged_peg_in_during_its_backoff`, `reorg_whose_announcement_is_delayed_stops_the_execution_of_checkpoints` | Replaced | `only_the_oldest_untrusted_fetches_beyond_the_limit_are_cancelled`, `block_above_the_request_limit_is_stored_or_rejected_without_ending_the_session`, `invalidated_fork_does_not_displace_an_acknowledged_peg_in`, `reorg_by_a_miner_stops_the_execution_of_checkpoints` | The third no longer waits for a backoff, which the outbox's order makes irrelevant. The fourth has only blocks from the gateway. |
| `answer_removes_no_conflict_that_was_accepted_after_its_request`, `submission_removes_a_conflict_if_either_transaction_has_an_mweb_part`, `child_does_not_restore_a_replaced_parent_that_is_retained_again`, `mined_copy_does_not_remove_a_replacement_with_an_acknowledged_child`, `mined_copy_is_not_retained_if_it_is_a_coinbase_or_a_replaced_payment`, `no_sequence_of_four_events_restores_a_cancelled_payment`, `child_of_a_payment_stored_before_a_restart_requires_no_mempool_save`, `replacement_of_an_entry_evicted_before_a_restart_requires_a_mempool_save`, `replacement_of_an_evicted_entry_requires_a_mempool_save`, `replacement_requires_a_mempool_save_if_an_earlier_call_removed_its_conflict`, `relayed_replacement_of_a_parent_is_accepted_although_it_conflicts_with_the_child_too`, `relayed_replacement_of_an_evicted_payment_is_accepted`, `delayed_send_of_a_payment_does_not_remove_its_replacement`, `saved_mempool_does_not_restore_a_payment_that_was_replaced_on_the_node`, `saved_mempool_does_not_restore_a_replaced_payment`, `replacement_is_not_acknowledged_while_savemempool_fails`, `replacement_of_a_relayed_parent_of_an_acknowledged_child_is_mined`, `acknowledged_replacement_from_the_nodes_wallet_survives_a_saved_mempool`, `acknowledgement_of_a_mined_replacement_removes_the_cancelled_payment` | Changed | `newest_acknowledged_conflict_is_restored_and_a_refused_one_blocks_no_other`, `one_payment_is_paid_if_a_saved_mempool_restores_a_replaced_one`, `either_the_parent_of_an_acknowledged_child_or_its_replacement_is_paid` | Cancellation is no longer promised. Exactly one of two conflicts becomes final, and the other `failed`. |
| `relayed_payment_survives_a_kill_of_both_processes` | Limit | `relayed_payment_returns_from_its_first_node_after_a_kill_of_both_processes` | A relayed payment needs another mempool. |
| `block_becomes_final_after_a_copy_with_an_altered_mweb_input`, `displaced_mweb_payment_that_pawl_never_saw_unmined_reaches_the_miner`, `reindexed_node_starts_on_the_certified_chain` | Limit | `copy_with_an_altered_mweb_input_is_replaced_or_its_node_is_reported_as_stalled`, `displaced_mweb_payment_that_pawl_never_saw_unmined_is_resubmitted_by_its_wallet`, `reindexed_node_gives_no_template_and_no_checkpoint_until_it_leaves_the_heavier_branch` | Limits of the unmodified node. |
| `memory_does_not_grow_in_a_finality_pause` | Limit | `memory_grows_by_one_record_per_block_in_a_finality_pause` | |

#### Finality, links and the RPC

| Removed | Verdict | Today's tests | Note |
|---|---|---|---|
| `deep_reorg_wins_unless_its_transactions_were_already_late`, `lateness_behind_full_pivot_blocks_is_excused`, `one_reorg_with_a_double_spend_is_no_evidence_and_a_second_one_is`, `every_deposit_becomes_final_under_a_balancing_miner`, `single_reorg_of_30_blocks_wins_and_starts_no_defense` | Replaced | `tolerated_deep_reorg_wins_unless_its_transactions_were_already_late`, `lateness_behind_full_pivot_blocks_is_excused_unless_a_reference_suffices`, `one_reorg_with_a_double_spend_is_no_evidence_if_tolerated_and_a_second_one_is`, `every_deposit_becomes_final_under_a_balancing_miner_if_the_first_reorg_is_tolerated`, `single_reorg_of_30_blocks_is_undone_unless_the_chain_tolerates_it` | The old assertions hold with `tolerated_reorg_count = 1`. |
| `decoys_delay_a_deposit_by_no_more_than_a_first_attack`, `transfer_that_only_decoys_consume_outweighs_a_deposit_for_at_most_two_delays` | Replaced | `transfer_that_only_decoys_consume_outweighs_a_deposit_for_at_most_one_delay` | |
| `busiest_sender_is_refused_first_and_an_occasional_one_last`, `retry_hints_are_spaced_and_bounded` | Replaced | `sender_below_its_share_is_admitted_in_any_order_while_the_busiest_are_refused`, `retry_hints_of_senders_without_a_window_are_spaced_and_bounded` | |
| `only_the_32_heights_up_to_the_seed_height_have_a_vrf_proof`, `pruning_keeps_the_peaks_of_the_last_pruned_height_and_all_later_paths`, `excess_suspension_from_version_3_is_cut` | Replaced | `vrf_proofs_start_300_heights_before_the_seed_height_and_end_with_the_score`, `pruning_keeps_the_peaks_before_the_first_leaf_and_all_later_paths`, `excess_suspension_from_version_3_is_cut_in_version_5` | |
| `no_delay_or_clock_offset_makes_a_relayed_lease_newer`, `unstaked_inbound_peer_grants_no_lease`, `peer_that_started_from_a_trusted_checkpoint_overrides_a_false_lease` | Replaced | `no_delay_or_clock_offset_makes_an_attestation_newer`, `proof_has_the_age_of_its_nonce_and_a_forged_one_does_not_revoke_it`, `only_a_peer_with_a_third_of_the_seats_grants_a_lease_by_its_own_attestation`, `small_member_makes_no_node_current_beside_a_peer_that_started_from_a_trusted_checkpoint` | |
| `member_with_a_third_of_a_past_term_cannot_shorten_the_delay` | Replaced | `regression_seeds_pass` | It has that seed. |
| `member_without_heartbeats_counts_while_it_signs`, `unlinked_members_without_heartbeats_let_no_third_stop` | Replaced | `stop_safety_is_unknown_without_recent_heartbeats` | Releases without heartbeats can no longer link. |
| `one_transaction_of_a_block_costs_the_whole_body`, `node_in_the_pruned_term_of_its_trusted_checkpoint_continues_with_a_recent_one`, `client_with_most_connections_displaces_no_other`, `running_calls_and_subscriptions_count_and_answered_calls_do_not`, `signer_with_256_open_files_evicts_an_unstaked_peer_for_a_new_one` | Replaced | `layout_of_a_block_costs_the_whole_body`, `node_whose_trusted_term_precedes_the_evidence_period_continues_with_a_recent_checkpoint`, `full_table_keeps_old_entries_except_the_newest_of_a_larger_share`, `running_calls_count_and_answered_calls_do_not`, `subscription_beyond_the_limit_on_parameters_is_refused_until_another_ends`, `signer_with_256_open_files_keeps_its_first_30_peers` | |
| `false_times_neither_shorten_the_delay_of_a_restarted_quorum_nor_extend_it` | Weaker | `false_times_do_not_shorten_the_delay_of_a_restarted_quorum`, `false_times_do_not_extend_the_delay_of_a_restarted_quorum` | The wait is checked with two restarted signers, not three. With three, it [failed in 7 of 16 seeds](fetch-queue.md#a-test-that-passed-by-luck) before the change too, and rule T5 does not promise it. |
| `forward_step_of_a_node_or_of_the_quorum_expires_no_history` | Weaker | `false_forward_step_stops_a_node_only_beyond_the_trusting_period_and_until_it_is_undone` | A step of over a week ahead now stops that node until it is undone. That is the price of expiring trust when a slow clock is corrected, and the changelog has it. |
| `restored_signer_with_a_quorum_of_seats_signs_no_height_again_in_a_partition`, `no_seed_gives_100_seats_to_a_quarter_of_1000_equal_keys`, `node_without_a_retention_continues_after_a_gap_and_keeps_its_history`, `finality_resumes_after_a_pause_that_exceeds_the_trusting_period`, `node_follows_a_quorum_whose_clocks_lag_by_more_than_the_trusting_period`, `trust_expires_on_a_node_whose_clock_is_behind`, `final_lock_is_not_reported_absent_after_a_recovery_by_release_0_2_0` | Limit | `restored_signer_in_a_partition_reverts_nothing_on_other_nodes`, `a_week_of_failed_rounds_yields_under_60000_seed_groups`, `node_continues_after_an_accepted_gap_and_keeps_its_history`, `signers_stop_after_a_pause_that_exceeds_the_trusting_period_and_name_the_remedy`, `node_does_not_follow_a_quorum_whose_clocks_lag_by_more_than_the_trusting_period`, `node_whose_clock_is_behind_stops_as_soon_as_the_clock_is_corrected`, `final_lock_is_not_said_to_have_no_effect_after_a_recovery_by_release_0_2_0` | |

#### Fixed

`added_address_gets_its_deposits_of_the_previous_network`, `backlog_from_a_link_with_200_ms_repeats_no_pending_transaction`,
`backlog_is_requested_ahead_after_the_latency_of_a_link_has_increased`, `defense_with_150_second_blocks_starts_within_270_minutes_for_every_seed`,
`deposit_is_final_within_three_delays_if_a_flood_fills_31_of_32_blocks`, `false_lease_of_one_member_does_not_make_an_isolated_node_current`,
`finality_resumes_after_the_loss_of_the_only_copy_of_a_required_block`, `fork_from_the_current_term_causes_a_conflict_if_the_peer_has_only_handoffs`,
`invalidated_branch_is_read_after_a_crash_before_its_sync`, `load_above_the_capacity_of_checkpoints_is_refused_and_the_lag_is_bounded`,
`member_whose_guard_hangs_between_blocks_stops_counting`, `miner_is_fetched_under_1000_dials_a_second_from_distinct_sources`,
`miners_get_no_template_if_pawl_is_paused_while_it_connects`, `new_database_detects_a_recovery_that_every_node_denies`,
`other_keys_take_the_seats_of_a_lock_with_nearly_all_stake_that_has_ended`, `payment_that_a_border_fork_mines_during_a_restart_reaches_the_miners`,
`payment_that_one_node_falsely_reports_as_final_does_not_succeed`, `payments_that_a_wallet_makes_during_an_invalidation_become_final`,
`row_that_is_appended_without_a_line_break_is_not_skipped`, `signer_follows_a_distant_inbound_miner_beside_a_hostile_miner_with_slow_links`,
`signer_with_256_open_files_keeps_its_first_30_peers`, `standby_does_not_count_the_approval_of_another_standby`,
`standby_that_missed_blocks_votes_on_time_after_it_takes_over`, `sweep_of_unlisted_change_is_no_credit`, `syncing_miner_causes_no_refused_fork`,
`transfer_becomes_final_beside_a_flood_that_fills_every_block`, `transfer_outlasts_unread_responses_to_inbound_links`,
`transfers_that_become_blocked_have_bounded_storage`, `trust_expires_after_a_clock_correction_that_no_certificate_confirms`.
