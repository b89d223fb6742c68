# A new database takes over the journal of its location (N190, N191)

**Found by** an independent tester (a model), in the unreleased journal of commands. Release fac1b692 has no such journal.

| Id | How it shows | Cause | Test |
|---|---|---|---|
| N190 | A database is moved, and a new one starts at its former path. After its next restart, the moved one replays the new one's `set-role`, and a deposit gets no credit. `/ready` is 200. | `Journal::select` gives the new database the old journal under the same `file_id`, and `export_commands` does not check the header's `database_id`. | `moved_database_replays_no_command_of_a_successor_at_its_former_location` |
| N191 | A new database at the path of a deleted copy fails the original's `/ready` until `forget-journals`. | `record_unassigned_journals` matches `previous_database_ids`, which the fix of N149 added, and counts the successor's commands too. | `new_database_at_the_location_of_a_copy_leaves_the_original_ready` |

Both need a journal directory that the databases share, which is the default for SQLite files in one directory.

**Cause of all five finds** (N140, N145, N149 and these). A path or URL selected the journal, but it identifies no database: a copy, a backup and a new database can follow each other there. So a journal changed its owner while another database still listed it.

**Fix.** The state holds a random id for each location at which the database runs, and a journal belongs to one such id for good. Nothing else selects a journal.

| A database | Its id for the location | Result |
|---|---|---|
| is restarted, restored in place or promoted | The stored one | It replays its journal. |
| is moved, copied or restored elsewhere | A new one | It takes the commands of the listed journals once, and drops their ids. What their location writes later is never replayed unasked. |
| is new, or from before the upgrade | A new one | It replays nothing. |

Any other journal of the same database id, or of the same location and chain, needs `accept-journal` or `forget-journals` if it has a command that the log lacks. Crediting waits too, unless the database has stayed in place and the journal is from another location: a copy for tests must not stop the original.
This also fixes the restore at the location of a former copy (`restore_at_the_location_of_a_copy_replays_none_of_its_commands`). The first transaction now lists the journal, so no backup lacks the id.

**Rejected,** without building them.

| Option | Why not |
|---|---|
| One directory for each database id | A copy and a backup have the same id, so N140 returns. |
| Replay only the files that the state lists | A backup does not list an instance that first ran after it, which would then stop crediting after an ordinary restore. |
| Ask after every change of location | A failover to another URL would wait for a person. |
| A new journal at each start, in a tree of parents | A copy is a child of an original that has not restarted, so the same question remains. |

**Cost.** A database that is missing by accident, and a backup from before the upgrade, now wait for one command. Both replayed by themselves before. The code did not shrink, because the wait and the first transaction's record are new.

## What a tester found in this fix (N193 to N199)

An independent tester (a model) found these faults. N195 to N197 were new, and came from the wait.

| Id | How it showed | Fix | Test |
|---|---|---|---|
| N193 | After a new database had accepted a journal, it was ready without the later journal of the same database. | Journals are related if their sets of database ids intersect, and an acceptance repeats the search. | `accepted_journal_reveals_the_later_ones_of_its_database` |
| N198 | `forget-journals` right after `accept-journal` gave up the accepted one. | Like any command, `accept-journal` succeeds only once it has taken effect. | The same |
| N194 | A backup from before the upgrade kept crediting under another name. | It waits too. So does the upgrade of a second database in the same directory, which looks the same. | `backup_from_before_the_upgrade_is_not_ready_at_another_location` |
| N195 | While crediting waited, the API, the webhook and `compare` gave out a credit that the journal makes invalid. | They, `resolve`, `export` and `reconcile` pass `require_decisions`. | The same |
| N196 | A forgotten journal stopped crediting after a move of the directory. | It is remembered by its random name, not its inode. | `forgotten_journal_stays_so_after_a_move_of_the_directory` |
| N197 | One start with another URL gave the usual one a new id, so the next restore asked about the database's own journal. | A database that returns continues its former journal, if that has its incarnation and no further command. | `one_start_at_another_location_makes_no_later_restore_wait` |
| N199 | A restore of the original over a running copy got the copy's commands. | The replay itself, and not only a start, requires that the state has the journal's id. | `running_instance_of_a_copy_replays_nothing_after_a_restore_of_the_original` |

A reviewer (a model) then found more, mostly by reading.

| Id | Fault | Fix | Test |
|---|---|---|---|
| N233 | N193 remained if the journal of the first location had no command. | At a new location, every database that was there before counts as a predecessor. | `new_database_asks_about_the_later_journal_of_a_predecessor_and_then_waits_for_no_copy` |
| N234 | A copy inherits the accepted ids, and so stopped its original. | Those ids count only for a journal without the database's own. | The same |
| N236 | The first fix of N197 let a copy continue the journal of a former location, which a backup then replayed. | The incarnation tells a second URL from a copy. | `copy_at_the_former_location_changes_no_backup_from_that_time` |
| N238 | `accept-journal` succeeded without an import for a journal that only its instance can replay. This one was shown on processes. | It fails, and says so. | `restore_of_the_journal_too_fails_readiness_until_the_operator_gives_it_up` |
