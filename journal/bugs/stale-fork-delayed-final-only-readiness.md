# Headers of a stale fork kept the final-only node from being ready

**Found by** an independent tester (a model), as a regression before its release. With 200 headers of a fork above the node's tip, `is_final_only_ready` stayed false after 10 conflicting blocks were final.

**Cause.** A session checked such a branch for a conflict once, and then waited for the height of its tip.

**Fix.** It waits only for the height of the branch's first block. If that block is hidden and becomes final, the node rejects its submission, and the existing rule waits for its descendants.

**Cost.** This made the node [ready too early](final-only-node-was-ready-below-stored-bodies.md), and was corrected.

**Test.** `final_only_node_is_ready_once_a_final_block_conflicts_with_its_extra_headers`.
