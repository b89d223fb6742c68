# A restart counted the wait for a confirmation as finality lag (N362)

**Found by** an independent tester (a model), who tested [the fix of K87](restart-hid-a-pause.md). No release has the bug.
Beside Litecoin, a node restarted while its tip awaited a second confirmation. It reported a lag of 12.6 s, and then `paused`, on a healthy network.

**Cause.** The node stored the oldest block's times as dates. But those times stop at the delay until the block has its confirmations, and a date runs on.

**Fix.** A block has dates only while it has its confirmations, because its times then advance like a clock.

**Cost.** A node that restarts before then falls back on the miner's timestamp, as in release 0.4.0.

**Test.** `wait_for_a_confirmation_causes_no_lag_after_a_restart`.
