# Two failures had the wrong exit status

An independent tester (a model) found it. A read-only SQLite file gave status 1, and a wrong password or database behind pgbouncer gave 75.

**Cause.** SQLite's code was not listed as temporary. pgbouncer reports every error as 08P01.

**Fix.** The code is listed, and the message decides for 08P01.

**Cost.** None.

**Test.** `a_read_only_sqlite_file_is_a_temporary_failure`, `an_unknown_database_behind_pgbouncer_is_no_temporary_failure`.
