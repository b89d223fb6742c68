# A member whose disk hung between blocks counted for `Can stop`

> Replaced by [One readiness decision](../readiness.md).

**Found by** an independent tester (a model), on a chain with slow blocks.

**Cause.** Only an overdue sync shows that a disk hangs, and an idle node started none.

**Fix.** A signer without an eligible block starts a sync after a second without one.
The first form did so in every state. It added syncs ahead of votes, and `full_blocks_that_exceed_the_epoch_limit_do_not_prevent_inclusion` then failed with 91.6 s against its limit of 90 s.

**Open.** Another tester (a model) showed that this misses a guard on another disk, which only a vote writes to.

**Cost.** One sync a second on an idle signer.

**Test.** `member_whose_disk_hangs_between_blocks_stops_counting`.

## A probe of the guard was built and not kept

In 36c6ae4, an idle signer made its guard rewrite and sync the lock file once a second. The tester's script and `open_defect_member_whose_guard_hangs_between_blocks_stops_counting` passed with it.
Two simulator tests failed while each probe drew a random delay, which gave their seeds other runs, and passed without that draw.

Its risks exceed the fault. That file holds the bound that detects a rollback, one transient disk error would stop an idle signer until a restart, a vote could wait for a probe, and a remote guard received it as an empty address record.
