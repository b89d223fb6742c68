# A peer without old handoffs cannot override a false lease (open)

> Partly replaced by [Signed leases](../signed-leases.md).

**Found by** reading the code, and confirmed by a test. A peer that started from a snapshot and a later `trusted_checkpoint` has no certificate that a stale node can verify. If it is that node's only honest link, a member's false lease holds.

**Attempt.** When a trusted peer said that it had pruned the next checkpoint, the node asked it for the handoff of its own term. A peer that lacked it forwarded the request to its members and bootstrap peers, and their answers back, without storing them.
This used the messages of release 0.3.0 with reserved request ids. The test below passed, and failed again once the second peer lacked the handoff too. The change was removed. By reading:

- The forwarding peer cannot verify an answer, so an invalid one costs the node a pairing and cannot close a link.
- Any peer could make a signer spend its request quota with every member. A limit on forwarding prevents that, but the member who gives the false lease can exhaust the limit.

**Fetching old handoffs in advance** was not built. Verified from the genesis, they rest on retired keys, which a trusted checkpoint exists to avoid. Verified backward, anyone can forge them, since a record does not name its predecessor. Their accumulator paths would link them, but pruned peers have none, and no message carries them.

**No fix covers every case.** Take a node at the genesis with a lease from member A, while member B claims a later term and has no handoff. In one history A lies and B started from a snapshot. In the other A is honest, finality has paused, and B invented that term.
The node receives the same messages. It must not be current in the first, and must stay current in the second, or one member could revoke every lease.

**Test.** `open_defect_peer_that_started_from_a_trusted_checkpoint_overrides_a_false_lease`.
