# A listed node of another chain made every payment exit 1

Found by an independent tester (a model). The payment was made, and each retry failed in the same way.

**Cause.** The [cross-check](../wallet-cross-check.md) counted that node as a contradiction.

**Fix.** That rule is undone: the node is ignored, as in release 0.3.0.

**Cost.** A lying node that answers first and names another chain excludes the honest ones. The wallet has no trusted chain id, so that input equals an honest first node with a backup of another chain, which needs the opposite answer.

**Test.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node`.
