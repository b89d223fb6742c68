# K40: a border node stopped the gateway with blocks that it did not supply

**Found by** a review of 0.4.0's promises (a model). Beside a border node that had pruned the missing blocks, pawl stayed `syncing` and gave no template.

**Cause.** A claimed lead counted for as long as the untrusted node repeated it.

**Invariant.** A border node can stop miners only while it supplies blocks that the enforcing node accepts.

**Fix.** A missing or rejected block, a disconnection and an expired reading all end the lead. No later one counts until a block from that node is in the mirror. That state outlasts the session, or a node that reconnects or changes its claim would start again. No timer is new.

**Cost.** Behind a pruned border node, and without a peer that has the blocks, a pool mines on an old tip. The node is `degraded`, which raises an alert. By reading, a malicious border node can still stop the gateway for about 15 s for each valid block that it is the first to supply.

**Tests.** `lead_of_a_node_that_has_failed_counts_only_after_an_import`. `border_node_that_lacks_its_blocks_does_not_stop_the_gateway` replaces the test that required the stop, with the same events.
