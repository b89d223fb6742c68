# The operator was not told of every journal (N148, N149)

**Found by** an independent tester (a model), in the unreleased fix of N145.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| N148 | `/ready` named a copy's journal, and the `forget-journals` that it advised also discarded the database's own. | It showed the first message, and the command takes all journals. | It names all, and says to accept first. | `every_unassigned_journal_is_reported_before_any_is_given_up` |
| N149 | After one start on an empty database, a restore at another location silently lacked that journal's commands. | The new database's id replaced the one by which the restore finds the journal. | The header keeps the earlier ids. | `start_on_an_empty_database_hides_no_journal_from_a_restore` |

The same tester showed that the upgrade of a second database in one journal directory fails `/ready` until `forget-journals`. That is the price of not guessing, and the changelog says to give each database its own directory.

The selection of a journal has now been broken by three testers in a row. Each find needed a directory that several locations share. After a fourth, [the invariant was changed](new-database-takes-over-a-journal.md).
