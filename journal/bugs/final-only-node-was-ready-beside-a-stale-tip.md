# The final-only node was ready after leaving a stale tip

**Found by** an independent tester (a model). The node started on a stale block, beside five headers of which it had the last three bodies. `is_final_only_ready` was true once the first was final. The second then activated the rest, and the wallet confirmed a deposit that was not final.

**Cause.** A session listed the [inactive branches](final-only-node-was-ready-below-stored-bodies.md) once, and only the children of the tip that the node had then. That also missed a branch that another peer supplied during the session.

**Fix.** pawl lists all branches above the tip again after each invalidation, and when the node is isolated again. The flag is false until the reply. A reply to an earlier request does not count.

**Cost.** One `getchaintips` in each case, and one header call per block of those branches.

**Tests.** `final_only_node_is_not_ready_below_an_interrupted_download_beside_its_stale_tip` and `final_only_node_is_not_ready_below_a_header_that_arrived_while_it_had_another_peer`.
