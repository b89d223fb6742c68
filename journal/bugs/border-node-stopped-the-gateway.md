# K40, N323: a border node stopped the gateway with blocks that it did not supply

**Found by** a review of 0.4.0's promises (a model). Beside a border node that had pruned the missing blocks, pawl stayed `syncing` and gave no template.

**Cause.** A claimed lead counted for as long as the untrusted node repeated it.

**Invariant.** A border node can stop miners only while it supplies blocks that the enforcing node accepts.

**What failed (N323).** The first fix listed the failures that end a lead: a missing or rejected block, a disconnection and an expired reading. An independent tester (a model) withheld one header instead, which restarted the search, and stopped the gateway without end.

**Fix.** pawl adds up the time for which it is behind and waits for that node, across leads and sessions. At 15 s, or at a missing or rejected block, no lead counts until a block from that node is in the mirror. The sum replaces the expiry of a reading. A node that withholds a header is still shown as `healthy`.

**Cost.** Behind a pruned border node, and without a peer that has the blocks, a pool mines on an old tip. The node is `degraded`, which raises an alert. By reading, a malicious border node can still stop the gateway for about 15 s for each valid block that it is the first to supply.

**Tests.** `leads_without_an_import_stop_miners_for_a_bounded_time`. `border_node_that_lacks_its_blocks_does_not_stop_the_gateway` replaces the test that required the stop, with the same events. Its assertions for a trailing node are in `node_that_trails_its_border_node_is_not_ready_and_admits_no_miner_but_certifies`.
