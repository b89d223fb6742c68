# Status queries for a large sweep delayed other clients' payments

**Found by** an independent tester (a model), as a regression of [the check of 2,500 inputs](retention-conflicts-and-copies.md). With 100 connections that polled one retained sweep, `pawl_sendTransaction` took over 6 s.

**Cause.** Two calls of clients may wait for the enforcing node, in order of arrival. Each query took a turn with thousands of `gettxout` calls.

**Fix.** Those checks take turns among themselves, so one call is always left for the others.

**Cost.** A query for a retained transaction outside the mempool waits for all earlier ones.

**Test.** `slow_status_queries_do_not_delay_a_payment`.
