# A node behind many relays loses its lease (N242, open)

**Found by** an independent tester (a model). An idle node 8 relays from the only signer failed `/ready` for 10 to 18% of the time, and one behind 6 never did. With a round trip of 200 ms per link, failures began at 5. FRESH-9 states no limit on the hops.

**Cause, by reading.** All nodes without a link to a member send their batch at one phase. A request thus arrives just after its next relay's batch has left, and waits 400 ms at each hop. It causes a batch for only four hops, and a member holds it for up to 1 s more.

**No fix was tried.** The interval between batches bounds what peers can make a relay verify, and the limit on hops ends cycles. Phases that follow the depth would need the depth, which no message carries. A node could estimate it from the length of its proofs' paths, or from their delay.

**Test.** `open_defect_relay_chain_loses_leases.py`, with 10 relays.
