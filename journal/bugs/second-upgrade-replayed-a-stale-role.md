# A second upgrade replayed a stale role (N144)

**Found by** an independent tester (a model), before the release. After a return to 0.4.0 and its backup, `set-role` ran there. The next upgrade replayed the journal's older role over it, and a deposit got no credit.

**Cause.** Release 0.4.0 logs no command, so its database looked like a backup from before the journal's commands.

**Fix.** If the cursor of a database without a log has advanced after the journal's first command, the roles that `set-role` has given there enter the journal at the time of that advance. The replay then ends with the newest role.

**What failed.** The first version took each change's time from its row's id. Only the ids of transfers are times.

**What remains.** A `resolve` of the earlier release has no record, so the journal's decision about the same transfer wins. A downgrade stays unsupported.

**Test.** `roles_that_were_set_after_a_rollback_survive_the_second_upgrade`.

**N283, a fault of that fix.** An independent tester (a model) showed that a `set-role` from before the first upgrade got that late time too, and replaced the journal's newer role.
Each upgrade now stores the changes of role that it finds, with their row ids, in its journal, and a later upgrade imports only the others. The test is `role_from_before_the_first_upgrade_replaces_no_later_one`.
