# A standby whose litecoind accepted no blocks kept the signer

**Found by** an independent tester (a model), as a regression of [the failover on a litecoind restart](failover-to-node-without-enforcing-node.md). The standby's litecoind had a clock that was 3 hours behind. The standby took the signer, cast no vote, and finality paused.

**Cause.** A node counted as ready while its tip was at the final height. That height cannot pass the tip if the quorum needs this signer.

**Fix.** A node is also not ready once its tip has not changed for 4 s in which half of its trusted peers, by seats, named a higher one. This covers any cause, such as a hang in block validation.
A rejected block would be a simpler signal, but any peer could then move the signer with an invalid one.

**Cost.** A block that takes over 4 s to fetch and validate can cause a failover. So can false tips from half of a node's trusted peers; without a ready standby, the node keeps the signer.

**Test.** `signer_whose_connected_node_accepts_no_block_is_not_ready`.
