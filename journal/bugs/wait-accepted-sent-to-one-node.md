# `--wait=accepted` sent to one node only (N139)

**Found by** an independent tester (a model). If the first listed node was cut off, the healthy one never got the payment, against WALLET-7.

**Cause.** The command exited at the first acknowledgement, which is also what starts the sends to the other nodes.

**Fix.** It exits once one node has accepted and every node has a report. A report follows a send, an error, or 2 s of silence, so there is no new timer.

**Cost.** Three round trips to the slowest node, or about 2 s beside a silent one.

**Test.** `payment_that_an_isolated_node_has_accepted_reaches_the_next_node` now also runs at that level.
