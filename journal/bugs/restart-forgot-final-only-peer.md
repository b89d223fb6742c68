# A restart forgot that the final-only node had another peer (N79)

**Found by** an independent tester (a model), with `final_only_ready_after_restart_with_peer.py`. `is_final_only_ready` was true at once, although the peer could dial again.

**Cause.** Only the driver's memory had the time of the last other peer.

**Fix.** The backend stores a flag while the node is not isolated. A process that starts with it waits 65 s from its first session with that node. A flag needs no wall clock. It is a new row of the metadata, which earlier releases ignore.

**Rejected.** Waiting 65 s after every start, which would stop crediting at each upgrade.

**Not covered.** A peer that pawl sees only before its first session with the node.

**Cost.** A restart within the wait starts it again.

**Test.** `restart_does_not_end_the_wait_after_another_peer`.
