# A second `invalidateblock` reported a valid block as rejected (N81, K43)

**Found by** an independent tester (a model), with `second_invalidation_reports_rejected_block.py`.

**Cause.** A mark on the block that pawl had reconsidered last counted as the node's own verdict, also if the node had connected the block in between.

**Fix.** pawl forgets the reconsidered block once it is on the active chain.

**Cost.** None.

**Test.** `block_that_an_operator_invalidates_twice_is_not_reported_as_rejected`.
