# A retry repeated its send until the timeout

Found by an independent tester (a model), through a node without `first-genesis.json`.

**Cause.** A node answers 1014, or 1007 if it is pruned, when a final transaction has the nonce and it cannot tell which. The wallet took that for a deferral, and so also kept the account's lock.

**Fix.** If every listed node has answered and none can tell, the command exits 1 at once with `may still take effect` and the node's reason.

**Cost.** Behind a load balancer with pruned and full nodes, the caller may have to repeat the retry.

**Test.** `retry_ends_if_no_node_has_the_history_of_its_nonce`.
