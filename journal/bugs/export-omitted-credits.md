# `export` gave valid bundles that lacked credits (N132, N43, N44, N130, N116)

**Found by** independent testers (models). The invariant is now that a valid credit is omitted only on verified evidence that it is outside the period, and that the period lies within what the database covers.

| Id | How it showed, and the cause | Fix | Test |
|---|---|---|---|
| N132 | A node changed a proof's height, and the credit vanished. A checkpoint outside the period was skipped unverified. | A second verifier without a period checks every omitted proof. | `false_checkpoint_outside_the_period_removes_no_credit` |
| N43 | `--from TIME` dropped all rows without a time once any row was earlier. A backfill writes such a row. | Only rows at or below that row's height are dropped. The proofs decide about the others. | `credits_without_a_time_are_exported_beside_an_earlier_one_with_it` |
| N44 | Times before `--start-height` gave an empty bundle. Only heights were compared with the start. | A covered credit, or the verified certificate of the first checkpoint, must precede the time. | `times_before_the_start_of_the_database_are_refused` |
| N130 | After `skip`, one earlier credit disabled the check of the start. | The start always applies, also on a halted chain. | `period_with_skipped_checkpoints_is_refused_although_they_have_credits` |
| N116 | After a conflict, `export` failed or omitted credits. Rows that both histories have kept the discarded one's height and time. | The backfill of the recovery history corrects them, and clears their block. A database that has already moved needs `--rescan`. | `credits_of_both_histories_get_their_position_in_the_recovered_one` |

**Rejected for N116.** Ignoring the stored position in `export`. Every export would then fetch a proof for each credit from before the recovery, and the table would stay wrong.

**Cost.** Credits below a `skip` cannot be exported until `--rescan-from` covers them, and with such credits `export` needs `--from`. A time is refused if it lies between the first checkpoint and its predecessor, which the nodes may have pruned. The backfill of a recovery history makes two more lookups for each transfer.
