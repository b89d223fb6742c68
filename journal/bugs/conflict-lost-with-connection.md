# A conflict was forgotten during a database outage

An independent tester (a model) found it. The service proved a conflict, exited with status 75 on its closed connection, and credited again after its restart.

**Cause.** The database's error replaced the conflict.

**Fix.** The service reconnects until the conflict is stored, and then exits with status 1.

**Cost.** The exit waits for the database.

**Test.** `a_conflict_is_stored_although_the_connection_was_closed`.
