# With slow blocks, a silent signer was suspended before its alert

**Found by** an independent tester (a model), from reading.

**Cause.** `PawlSignerNotSigning` waited for 60 missed checkpoints. A term beside Litecoin or Bitcoin has fewer, and one silent term suspends the stake.

**Fix.** The rule also fires after three or more missed checkpoints whose block intervals exceed 10 minutes.

**Cost.** With such blocks it can also fire for a key that has just regained seats, until its first checkpoint.

**Test.** `node_alerts_fire_only_for_their_faults`.
