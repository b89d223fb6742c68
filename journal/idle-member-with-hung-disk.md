# A member whose disk hung between blocks counted for `Can stop`

**Found by** an independent tester (a model), on a chain with slow blocks.

**Cause.** Only an overdue sync shows that a disk hangs, and an idle node started none.

**Fix.** A signer without an eligible block starts a sync after a second without one.
The first form did so in every state. It added syncs ahead of votes, and `full_blocks_that_exceed_the_epoch_limit_do_not_prevent_inclusion` then failed with 91.6 s against its limit of 90 s.

**Cost.** One sync a second on an idle signer.

**Test.** `member_whose_disk_hangs_between_blocks_stops_counting`.

## A guard on another disk

Another tester (a model) showed that the fix missed the guard's disk, which only a vote wrote to.

**Fix.** An idle signer also sends its guard a probe, which rewrites and syncs the eight bytes of the lock file. It never writes the record, so it cannot weaken the guard.
An overdue probe stops the heartbeats as an overdue vote does, and a failed one fails the guard. A remote guard receives it as an empty address record, which release 0.3.0 answers without a sync.

**Cost.** A second sync each second on an idle signer. A vote can wait for one probe, and a write error between blocks now needs a restart.

**Tests.** `member_whose_guard_hangs_between_blocks_stops_counting` and `probe_reaches_the_disk_of_a_remote_guard`.

In the simulator, each probe first drew a random delay, which gave every seed another run. The 20 fixed seeds then missed one kind of fault, and
`proposals_that_name_stale_blocks_stop_no_pivot_time` measured 185.2 s against its limit of 185 s. A probe now takes the disk's latency and draws nothing, and both pass unchanged.
