# A pruned node's refusal left a retry undecided

Found by an independent tester (a model). With a pruned node listed before a full one, a refused retry said `may still take effect` at every repetition.

**Cause.** The lookup of earlier retries went only to the refusing node, and ended at its 1007.

**Fix and cost.** The lookup [goes to every listed node](retry-lookup-asks-every-node.md).

**Test.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node`.
