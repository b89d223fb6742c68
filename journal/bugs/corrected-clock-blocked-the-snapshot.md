# A corrected clock blocked the search for a snapshot (N135)

An independent tester (a model) started a pruning node with the wall clock of its shutdown, and corrected the clock a second later. Its peers had pruned its next checkpoint, and it stayed `syncing` until a restart.

**Cause.** The search started by the clock that follows a forward step only once a checkpoint confirms it, and this node could get no checkpoint.

**Fix.** Once a peer has said that it has pruned the next checkpoint, the wall clock starts the search too. Certified time still decides what is deleted.

**Test.** `node_continues_from_a_snapshot_after_a_correction_of_its_clock`.
