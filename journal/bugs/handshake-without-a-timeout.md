# A handshake without a timeout ended mining templates

**Found by** an independent tester (a model), as a regression before its release. A proxy silently lost its connections to the enforcing node as pawl sent a `verack`. pawl did not dial again, so templates ended after 15 s, and nothing was logged.

**Cause.** The handshake was [split in two](templates-while-pawl-hangs.md), and the driver called the second half without a timeout.
The same change made the `verack` wait for a batch permit, which a batch on a broken RPC connection holds for 600 s.

**Fix.** `complete_handshake` applies the 10 s timeout itself. After 2 s without a permit, pawl completes the handshake without a batch, and starts the next connection at once.
A first limit of 20 s outlasted the previous connection, so one lost response reset the session every 30 s, as a second tester (a model) showed.

**Cost.** While unanswered batches hold both permits, a connection has no expiry, as before the split.

**Tests.** `handshake_times_out_without_a_pong` and `scheduling_times_out_if_unanswered_batches_hold_all_permits`.
