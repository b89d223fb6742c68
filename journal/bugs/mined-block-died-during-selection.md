# A node reported a mined block that bypassed its checkpoint

Found by simulator seed 15, as a violation of P5, after the selection of transactions had moved to a job.

**Cause.** The parent is chosen before the selection, and the block is stored after it. On a slow node a checkpoint on another fork was executed in between. The block was dead and was never announced, but the node logged and counted it as mined.

**Fix.** The node discards a block whose parent a checkpoint has ruled out since it was chosen.

**Rejected.** Discarding every dead block would hide a wrong choice of the parent from the checker, as in the planted bug `fork-choice-by-weight`.

**Test.** `block_is_discarded_if_a_checkpoint_makes_its_parent_dead_during_the_selection`.
