# A signer that refused every vote counted for `Can stop`

**Found by** an independent tester (a model). A `pawl signer` of 0.3.0 signed nothing in protocol version 4. Its node said `active`, and stopping another signer paused finality.

**Cause.** A refusal by the guard was only logged at the debug level.

**Fix.** After the guard has found a quorum or parent invalid, the node warns, gives that as its signer's reason, and says in its heartbeats that it cannot vote, until the guard signs again.

**Test.** `guard_that_refuses_a_valid_vote_is_reported`.
