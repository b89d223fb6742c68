# `--start-height` credited nothing with the record of a pruned term

**Found by** an independent tester (a model).

**Cause.** The cursor started at the record's term, so the service waited for checkpoints that it would have ignored. `--rescan` did the same.

**Fix.** It verifies the handoffs up to the term of the start height, which pruned nodes serve, and starts there.

**Cost.** Two calls per term, and the first start waits for a node.

**Tests.** `deposit_service_starts_at_a_retained_height_with_the_record_of_a_pruned_term` and `start_height_and_its_rescan_need_no_checkpoint_of_an_earlier_term`.
