# Other projects' incidents, as tests

Problem: deployed finality layers failed in 22 recorded ways. For each, which test here would fail if pawl had the same defect?
Tests were matched by name and, where the name left doubt, by their assertions. Those marked *new* were written for this table. Paths are below `crates/`.

| # | Incident | Test | Where |
|---|---|---|---|
| 1 | Kusama: voter state not saved | `failure_of_any_guard_write_releases_no_signature_and_survives_a_restart`; `one_failed_write_ends_all_voting_in_the_process` | `pawl-finality` voter `restart.rs`; `pawl-signer` |
| 2 | Conflux 3657: signing state not flushed | `fixed_seeds_pass_and_inject_every_kind_of_fault`, which cuts power at guard saves and just after signatures, with the planted bug `guard-not-synced`; `newest_record_survives_a_close_and_a_kill` | `pawl-sim`; `pawl-storage` |
| 3 | Radix 110: timeout votes not saved | `random_crashes_under_loss_never_break_safety`; `votes_ascend_and_only_repeat_unchanged`. A timeout has one possible value and binds nothing (G2), so it needs no record. | voter `restart.rs`; `pawl-signer` |
| 4 | Diem 1217: last vote only in memory | `all_signers_restart_at_any_time_and_resume_within_five_seconds` | voter `restart.rs` |
| 5 | CIP-156: standby, or safety file removed | `second_process_on_one_guard_or_data_directory_is_refused`; `missing_or_rolled_back_guard_casts_only_sign_for_two_heights`; `signer_that_sees_its_own_unrecorded_vote_stops_even_after_a_restart` | `pawl/tests/node`; voter `restart.rs` |
| 6 | Conflux 3505: weight not checked | All of `threshold.rs`; `certificates_and_proofs_fail_with_200_seats_and_pass_with_201`; `quorum_that_the_guard_accepts_needs_201_seats`; `weight_of_200_seats_fails_and_201_passes`; `a_certificate_of_200_seats_is_refused` | voter; `pawl-certificate`; `pawl-signer`; certificate chain; `pawl-client` |
| 7 | Conflux 3540: one vote counted many times | `single_prepare_and_commit_votes`, `sign_votes` and `timeouts` deliver each vote twice; `a_signer_set_has_one_encoding`; *new* `mutated_samples_are_refused_or_survive_a_round_trip` | voter `threshold.rs`; `pawl-certificate`; `pawl-fuzz` |
| 8 | Conflux 3558, 3658: a fork's stake read as canonical | `stake_of_a_displaced_branch_never_reaches_the_stake_table` (30 blocks, competing registrations at equal heights); `stake_that_exists_only_on_a_refused_fork_never_gets_a_seat` | `pawl-chain` ledger; `pawl-sim` |
| 9 | CIP-173: false and escaped evidence | `two_copies_of_one_vote_are_no_evidence`; `evidence_forfeits_leaving_stake_once` | `pawl-chain` ledger |
| 10 | Conflux 3541: decoded size far above wire size | *new* `frame_memory.rs`; `decoding_uses_memory_close_to_the_wire_size` | `pawl-fuzz`; `pawl-chain` |
| 11 | Conflux 3396: pruning outran execution | `deep_reorg_after_a_long_stall_finds_every_body` | `pawl-chain` dag |
| 12 | Conflux 2613: only members could stand | `newcomer_wins_seats_one_term_after_its_stake_is_read`; `newcomer_wins_seats_and_signs_a_leaver_is_repaid_and_an_empty_node_follows` | election; `pawl/tests/promises` |
| 13 | Conflux 3520: a proposal panics every node | *new* `no_session_panics_fails_or_spins`; *new* `quorum_of_timeouts_cannot_start_the_last_round`; `arbitrary_messages_cause_no_panic_and_no_stall` | `pawl-fuzz`; voter |
| 14 | F3 983: rebroadcast behind doubling timeouts | `finality_resumes_within_five_seconds_of_any_pause` (total loss for up to 900 s) | voter `agreement.rs` |
| 15 | Lotus 13359: rounds decide, nothing becomes final | *new* `proposal_that_finalizes_nothing_and_opens_no_requirement_is_never_prepared`; `p2_accepts_a_repeated_pivot_only_if_it_opens_a_requirement_and_has_no_deposit` | voter; `pawl-history` |
| 16 | F3 893: an hour to resume after a third returned | `finality_resumes_within_five_seconds_of_any_pause` (4 of 10 members stop); `p3_finality_waits_for_the_delay_and_pauses_without_a_quorum` | voter; `pawl/tests/promises` |
| 17 | Polygon: a faulty milestone was accepted | `unknown_invalid_or_early_proposal_is_never_prepared` | voter `agreement.rs` |
| 18 | Dash 3978: a lock without its block | `certificate_before_its_block_stops_mining_and_is_not_reported` | `pawl-engine` |
| 19 | Dash 3492: import raced with a lock | *new* `certificate_that_arrives_during_the_import_of_a_heavier_fork_wins`. The deadlock itself cannot occur: one thread runs the engine. | `pawl-engine` |
| 20 | Syscoin 560: no ancestry check | `withheld_fork_is_never_eligible_or_finalized`; `known_skipping_and_verified_certificates_cost_no_pairing`; `conflict_survives_power_loss_and_names_102_seats` | dag; certificate chain |
| 21 | Bitcoin Core: header spam | `forks_from_below_the_checkpoint_leave_no_rows`; `fork_below_the_checkpoint_is_refused_in_one_round_trip_without_bodies` | dag; `pawl-engine` |
| 22 | Lighthouse 7053: memory grew in a stall | `a_pause_of_two_hours_has_a_flat_cost_per_block_and_catches_up`; `store_operations_do_not_grow_with_a_pause`; *new* `messages_alone_do_not_grow_the_heap` | `pawl-sim`; dag; `pawl-fuzz` |

Limits:

- Row 2: the power cuts are simulated. The real guard store is tested against a killed process, which does not lose the page cache.
- Row 5: a copy of the key with its own guard on another machine cannot be prevented, only detected and punished.
- Row 15: the alerts read the age of the newest checkpoint, not rounds. `promtool` checks their syntax; no test makes them fire.
- Row 18: a quorum that certifies a block which nobody holds would stop the nodes for good. That takes more than a third of the seats.

## What fuzzing and reading found

| Defect | Found by | Who could cause it | Fix |
|---|---|---|---|
| The voter looped forever in round `u32::MAX`, sending its timeout to itself. | A seeded engine session | A malicious quorum | Quorums above round `2^31` are refused. |
| The history checkers overflowed on huge times and durations. | Mutated histories | An edited file | Saturating arithmetic |
| A peer that kept disputing the checkpoint held back all certificate fetches, so a lagging node did not catch up. | Reading the sync code | Any one peer | Disputes have a goal of their own. |
| Chains with different committees never reached `conflict`. | Known | 102 malicious seats | A binary search for a height with a common committee (R3) |

The first engine target found nothing in 8,751 runs under libFuzzer. Its peers certified invalid checkpoints and forged the engine's own signature so often that 100 random sessions drew only 110
signatures from the voter. With both confined to a quarter of the inputs, a session draws about 19, and the 73rd random one hung. The seeded test therefore asserts its coverage.

Not fixed: an announcement whose short ids match the wrong transactions is rebuilt and hashed again at each scheduling pass, until its fetch ends. A peer can hold 8 such offers of up to
20,971 ids each. The cost is bounded, and it has not been measured.
