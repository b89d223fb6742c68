# A dead fork kept the final-only node unready (N78)

**Found by** an independent tester (a model), with `dead_fork_keeps_final_only_unready.py`. `is_final_only_ready` stayed false until the certified chain was as long as an invalidated fork.

**Cause.** `HiddenBlocks` kept one greatest height for all branches, so it could not remove that of a branch which a final block had ruled out.

**Fix.** It keeps a height per root, and drops it once another block is final at the root's height. A branch whose root becomes final still counts, because reconsidering the root restores it.

**Cost.** None.

**Test.** `final_only_node_is_ready_once_a_final_block_conflicts_with_its_invalidated_fork`.
