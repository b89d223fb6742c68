# After a restore, `compare` said to book a reversed credit (N287)

**Found by** an independent tester (a model). Between a restore and the next start, `compare` called a credit `unbooked` although a journal had the `set-role` that voids it.

**Cause.** The rule that no state is read for the exchange while it lacks a confirmed command applied only to instances.

**Fix.** `compare`, `export` and `reconcile` get their snapshot from `read_report_state`. It exits with 75 unless the log has every command of each listed journal on this host, and each other one was compared since the database's last restore or restart.

**Rejected.** Replaying the commands, because a report must work with a role that only reads.

**Cost.** A report reads the ids of the journals. It refuses a copy of the database once the original has a later command, and on a host without the journal, where a copy equals a restore (N385, open).

**What remains.** On another host, a restore that keeps the incarnation and the running server is unnoticed until an instance starts.

**Test.** `no_report_is_made_from_a_state_that_lacks_a_command`.
