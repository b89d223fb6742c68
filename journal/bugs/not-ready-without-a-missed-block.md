# A signer that could vote did not count for `Can stop` (K88)

These were two known costs of [the readiness decision](../readiness.md). Each stopped the documented rolling restart.

**After 5 s out of contact, a signer was not ready for a whole delay, even if it had missed no block.** Its pivot times trail only for blocks that it got late, or if its machine was suspended. `OutageMonitor` now waits 5 s after the return. If the tip is the same as before, no trusted peer has named a higher one, and there was no suspension, the signer is ready. The peers' tips cover a block that takes longer to arrive. A member that names a false tip only restores the old wait.

A signer that did miss a block still votes late and says so. It could adopt the members' pivot times as after a start, but rule T6 forbids that on purpose: an attacker could then cause an attestation by cutting off a node.

**With a round trip above 2 s, every heartbeat had expired before the next arrived.** A heartbeat is dated by a lower bound on the receiver's clock, so it is one round trip old on arrival. The margin is now the link's round trip plus 1 s, between 2 and 5 s. The round trip is the least age of the lease messages' echoes in two windows of 10 s, so frames that waited in a socket do not raise it.

The cost is that a hung member behind a slow link counts for up to 3 s longer. Above a round trip of about 4 s a node has no continuous lease, and `Can stop` stays `unknown`.

The tests are `member_that_has_missed_no_block_counts_soon_after_an_outage` and `member_with_a_round_trip_of_3_s_is_ready_and_counts` in `crates/lab/sim/tests/builtin/status.rs`. Both failed before the fix.
