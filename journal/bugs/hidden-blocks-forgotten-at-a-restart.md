# A restart made the final-only node ready while blocks were hidden

**Found by** an independent tester (a model), also in release 0.3.0. pawl had hidden an unfinalized block that an exchange's `listsinceblock` loop had read. After a restart of pawl, `is_final_only_ready` was true, the cursor moved back, and the deposit was credited twice.

**Cause.** The height of the hidden blocks was state of one session.

**Fix.** Each session first lists the node's inactive branches that start at its tip and do not conflict with a final block. The node is ready once its tip has reached their height. A height in pawl's store would miss an upgrade and a new data directory.

**Cost.** One `getchaintips` call per connection. Headers that a former peer left above the tip also delayed readiness, until [a later fix](stale-fork-delayed-final-only-readiness.md).

**Tests.** `final_only_node_is_not_ready_with_blocks_that_an_earlier_process_has_hidden`. `final_only_node_is_ready_below_a_fork_that_conflicts_with_a_final_block` covers the exception.
