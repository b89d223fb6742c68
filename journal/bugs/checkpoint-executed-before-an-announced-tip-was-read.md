# A checkpoint was executed before an announced tip was read

> Partly replaced by [Pools mine through a gateway](../mining-gateway.md).

**Found by** the simulator, with `pawl simulate --bitcoin` and the seeds 69 and 108000395: a checkpoint was reported while it was not on the node's active chain.

**Cause.** The product was wrong, not the checker. In seed 69, a miner submitted a block to its enforcing node, which switched to a branch that forked at the checkpoint's block, at height 930.
The node announced the block, and pawl asked for the tip. Before the answer, a certificate for the old branch's block 931 arrived, and pawl executed it against the old tip.
The certificate was valid, and pawl went on to invalidate the new branch (rule B5).

**Fix.** Rule B6 also waits from the announcement of a hash other than the tip's until the node has returned its tip.
It does not wait for that while pawl submits certified blocks or reads a node that is ahead. Announcements are continuous then, and would delay a catch-up.

**Limit.** pawl cannot lock the node's chain. A miner's block whose announcement has yet to arrive can still displace a checkpoint, until rule B5 restores it. By reading, so can one whose announcement a periodic one replaces during another call.
`open_defect_reorg_whose_announcement_is_delayed_stops_the_execution_of_checkpoints` shows the first.

**Cost.** A checkpoint can wait for the outstanding call and one read of the tip.

**Test.** `announced_tip_delays_the_execution_of_checkpoints`.
