# Transfers that fund each other were relayed at 25 a second (N241)

**Found by** an independent tester (a model). After a partition of a few seconds, 2,000 transfers that each spend the previous one took 57 s to become final, instead of 2 s.

**Cause.** A peer fetches announced transfers in parts. It checked each part while the one before was still being verified, and counted credits only within a part. So it refused all later parts as unfunded, and waited for a rebroadcast.

**Fix.** The invariant is that a refusal which the sender never learns of must not depend on unfinished work. While any transaction is being verified, the funds of a peer's transfer are checked only after its signature. Batches complete in order, so the earlier credits are then pending.
One batch per peer at a time would also have done, and would have serialized the verification at high rates.

**Cost.** A busy node verifies the signature of a peer's unfunded transfer. That is charged to the peer's quota (S9), as for a transfer that loses its nonce meanwhile.

**Test.** `transfer_of_a_peer_is_funded_by_one_that_awaits_its_verification`.
