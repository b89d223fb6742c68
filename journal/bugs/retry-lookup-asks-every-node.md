# A stale node's refusal hid a final retry

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model). A node that was just partitioned refused a retry with 1013, while another listed node had an earlier retry as final. The caller used another nonce and paid twice.

**Cause.** [An earlier fix](stale-lookup-hid-a-retry.md) sent the lookup of earlier retries only to the refusing node.

**Fix.** The lookup goes to every listed node, and any of them can show that a retry exists. An absence needs one current node with the whole history and, until the nonce is final, an answer of the refusing node. A node on which a pending transaction has the nonce is asked until that nonce is final or 6 s have passed. A partitioned node loses its lease by then, which also covers a list without the other node.

**Cost.** Up to 6 s for a retry that is refused for a pending conflict, and 2 s more if a node hangs.

**Limit.** While the nonce is not final, a retry that only an unlisted or unreachable node has is not found.

These rules for an absence failed twice, and were [replaced](only-final-state-excludes-a-retry.md), which also removed the limit.

**Test.** `outcome_is_safe_for_every_node_pair_and_decided_with_a_healthy_node`.
