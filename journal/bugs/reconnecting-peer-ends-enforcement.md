# A peer that dialed again ended enforcement

**Found by** an independent tester (a model), with a stock `litecoind -connect` that could reach the enforcing node's peer port. The node followed that peer's heavier fork, dropped final blocks and gave templates on the fork, for good.

**Cause.** On a foreign peer the driver disconnected it and ended the session. The peer was back before the next attempt, whose isolation check then refused the session. Only a session removes peers or applies rule B5.
Every other check had the same effect after the start: the anchor's (a peer can feed a fork from below it), `prune`, `blocksonly`, and a peer port without a free slot.

**Fix.** The checks have two classes. Wrong credentials, network, version or serialization, and an import, prevent a session, because its calls would damage the node or the mirror; foreign peers are still removed on each attempt.
The others stop pawl before its first session, and are logged afterwards. A foreign peer no longer ends the session, since each new one would start another flush.
A final-only node used to stay unready beside such a peer only because it had no session. It is now unready until 65 s after its last foreign peer.

**Not done.** `setban` has no effect on an address with `noban`, and can ban pawl's own address.

**Cost.** Four health checks a second instead of one per 2 s, while pawl is not the node's peer or has recently found another.

**Test.** `enforcement_continues_beside_a_peer_that_reconnects`, for the enforcing and the final-only node.
