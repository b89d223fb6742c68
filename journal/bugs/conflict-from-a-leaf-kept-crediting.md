# Crediting continued beside a conflict that a leaf had shown (N31, K13)

**Found by** an independent tester (a model). A returning node entered `conflict` against pruned peers. `pawl deposits` logged that, credited the next deposit, and stayed ready.

**Cause.** Such evidence is the node's last certificate and the other history's handoff. They are several heights apart, so they prove nothing alone, and the stream ignored them.

**Fix.** The handoff is still a valid certificate of a trusted committee. The stream asks every node for its own certificate of that height, and a different one is an ordinary proof. If the handoff is ahead of the cursor, the stream delivers nothing and `/ready` fails, until that proof arrives or parent hashes link the handoff to the cursor. A lying node can only offer a real certificate, which any current node links within one check. The TypeScript feed has the same rule.

**Rejected.** Exporting the leaf and its path: it needs a new stored format in the node, and a second verifier in each client. Stopping on the node's word: one node could then halt an exchange.

**Cost.** A node that repeats a false claim adds up to one download of a term's certificates a second, and delays deliveries by that download.

**From a snapshot (K13).** If a peer hid the conflict, the node found it in a snapshot, and its evidence had that snapshot's certificate, whose committee no client knew. The node has verified and stored every handoff from its own committee to the snapshot, so it now exports the first, which the rule above decides.
A node of release 0.4.0 still exports the snapshot's. The open test, which gave a client such evidence, is replaced by the last assertions of `peer_that_hides_the_conflict_gets_no_snapshot_installed`.

**Test.** `certificate_that_no_node_links_to_the_cursor_suspends_the_stream_until_it_is_decided` and `conflict_from_a_leaf_stops_a_stream_that_has_passed_its_certificate`.
