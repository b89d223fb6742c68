# A volume without free inodes gave exit status 1

**Found by** an independent tester (a model). systemd then did not restart `pawl deposits`.

**Cause.** SQLite reports `CannotOpen` if it cannot create the `-wal` file, as it does for a wrong path.

**Fix.** Once the database file is open, that error gives status 75. A database file that cannot be created still gives 1.

**Test.** `wal_file_that_cannot_be_created_is_a_temporary_failure`.
