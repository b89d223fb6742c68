# The service was ready after the restore of a base backup (N282)

**Found by** an independent tester (a model). Another instance's journal had a registration that the database lacked, and nothing reported it.

**Cause.** A base backup that is started without a promotion keeps the system identifier, the timeline and the object ids.

**Fix.** Such a restore needs a restart, so a comparison holds only for one start time of the server.

**Rejected.** A cursor height beside the journal: an instance that stopped before the backup has seen nothing later.

**Cost.** After a plain restart of PostgreSQL, `/ready` also waits for each instance of the last 15 minutes, or for `forget-journals`. Crediting continues.

**Test.** `restart_of_the_server_fails_readiness_until_each_journal_is_compared`.
