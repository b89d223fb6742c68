# `export` failed right after an ordinary deposit

**Found by** CI, in `the_integration_guide_pushes_each_credit_of_a_descriptor_on_sqlite`, before the release. `export` exited with "a descriptor is being registered".

**Cause.** Since the fix of N23, a deposit that uses up a descriptor's reserve starts a backfill. `export`, `reconcile` and `compare` refused to answer during any backfill, which used to follow only an operator's command.

**Fix.** They wait while the backfill advances, and exit with 75 after 20 s without progress. `compare` exited with 1 there. Answering without the backfill would be wrong, because it may write a credit.

**Cost.** Without a running service, that exit comes 20 s later. With one, the command takes as long as the backfill.

**Tests.** That guide, and `export_waits_for_the_backfill`.
