# A suspended instance blocked all crediting on PostgreSQL

**Found by** an independent tester (a model).

**How it showed.** One instance was suspended during `COPY`, or cut off within a statement. The other credited nothing, and exited with status 75 every minute.

**Cause.** The session is then `active`, which `idle_in_transaction_session_timeout` does not cover.

**Fix.** An instance that finds the lock taken ends its holder, if that waits for its client in a statement that is over 30 s old.

**Cost.** The takeover follows the waiting instance's restart, after 60 s. Both instances need the same role.

**Test.** `instance_that_is_suspended_within_a_statement_loses_the_lock`.
