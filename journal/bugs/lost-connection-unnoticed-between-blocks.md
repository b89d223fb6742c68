# A lost connection was unnoticed until the next checkpoint (N37)

**Found by** an independent tester (a model), with `lost_connection_unnoticed_between_blocks.py`. After a restart of PostgreSQL in a pause of finality, no backfill started.

**Cause.** The worker discarded the error of its periodic read, and left it to the next write. A registration causes no write until that read has shown it.

**Fix.** The worker connects to the same server again, as the other sessions do. If that fails, or the server has restarted, the service exits with status 75.

**Tried.** An exit at the first error. `a_conflict_is_stored_although_the_connection_was_closed` failed: the service was gone before its nodes had shown it the conflict.

**Cost.** None.

**Test.** `connection_that_is_lost_between_blocks_delays_no_backfill`.
