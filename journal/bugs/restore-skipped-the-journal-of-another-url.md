# A restore skipped the journal of another URL (N145, N147)

**Found by** an independent tester (a model), before the journal's release. After a rolling change of the URL, or a switchover and a return, a restore into a new database lost the registrations of the newer location (N145). A backup of release 0.4.0 under another name got no command at all (N147). `/ready` stayed 200.

**Cause.** The selection guessed. It took a journal for a copy's if its first use preceded another's last use, and a database without an id matched only its location.

**Fix.** A journal of another location is replayed only if the state lists it. At each start, any other journal in the directory with the database's id and a command that the log lacks becomes *unassigned*. At the upgrade, every journal of the same chain counts. `/ready` fails until the operator runs `accept-journal` or `forget-journals`. The times of use are gone, and with them a write every 5 minutes, which failed on a deleted journal.

**Rejected,** without building it: recording in each journal which others its database has listed. It covers a rolling change, but a plain move still equals a copy whose original has stopped.

**Cost.** One more subcommand, and one decision after a restore from before a move. A copy with commands in the original's directory fails the original's `/ready` from its next start until `forget-journals`. So can the upgrade of a second database that shares the directory. Crediting continues meanwhile, as with a missing journal.

**Tests.** `backup_from_before_a_move_gets_the_commands_of_each_location`, `backup_from_before_the_upgrade_is_not_ready_at_another_location` and `commands_on_a_copy_never_reach_the_original`.
