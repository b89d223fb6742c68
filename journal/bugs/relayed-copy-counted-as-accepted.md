# `--wait=accepted` exited 0 for a transaction on no disk

Found by an independent tester (a model). One node refused it, and another had a relayed copy, which it lost in a restart.

**Cause.** The other node's `pending` counted as acceptance, but a node stores only what a client has sent to it.

**Fix.** Only an acknowledged send counts. After a refusal of a transaction that a node may have, the next send goes to the next node.

**Cost.** One more call in that case.

**Test.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node`.
