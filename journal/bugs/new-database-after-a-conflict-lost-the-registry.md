# The new database after a conflict had no registered address (N120)

**Found by** an independent tester (a model), with `conflict_recovery_forgets_registrations.py`. Beside Litecoin the manual prescribes a new database after a conflict. Deposits to addresses of `register` and of the API then got no row.

**Cause.** The registry existed only in the stopped database.

**Fix.** An instance that exits from a database with a conflict logs the whole registry as commands: each descriptor with its used count, and each entry that no descriptor alone produces. It marks its [journal](../command-journal.md).
A new database on another chain of the same network takes those commands from a marked journal in its directory, whatever its location.

**Rejected.** Replaying the ordinary journal: it lacks the registrations of release 0.4.0, the lines that files no longer have, and the used indexes. Moving the database itself: a reversed credit that is mined again needs a new row.

**Limits.** If an earlier release recorded the conflict, or the instance is killed before it logs `the journal has the registry`, it takes one refused start on the stopped database, which migrates it and does the same.

**Cost.** The exit reads `pawl_address_changes` once, and the log gains its size.

**Test.** `new_database_after_a_conflict_gets_the_registry`.
