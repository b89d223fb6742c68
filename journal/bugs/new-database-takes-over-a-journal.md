# A new database takes over the journal of its location (N190, N191)

**Open. Found by** an independent tester (a model), in the unreleased journal of commands. Release fac1b692 has no such journal, and passes both scripts.

| Id | How it shows | Cause | Script in `defects/` |
|---|---|---|---|
| N190 | A database is moved, and a new one starts at its former path. After its next restart, the moved one replays the new one's `set-role`, and a deposit gets no credit. `/ready` is 200. | `Journal::select` gives the new database the old journal under the same `file_id`, and `export_commands` does not check the header's `database_id`. | `new_database_at_former_path_changes_moved_database` |
| N191 | A new database at the path of a deleted copy fails the original's `/ready` until `forget-journals`. | `record_unassigned_journals` matches `previous_database_ids`, which the fix of N149 added, and counts the successor's commands too. | `new_database_at_path_of_copy_fails_original` |

Both need a journal directory that the databases share, which is the default for SQLite files in one directory.

Two fixes are proposed, and neither was tried. A database with another id could import into a new journal and leave the old one unchanged. Or each database could have its own directory, which removes the selection; see [N148 and N149](unassigned-journals-were-hidden.md).
