# Commands of release 0.3.0 hide a stalled lock holder

> Replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md).

Found by an independent tester (a model). One command was suspended with the account lock, and commands of release 0.3.0 started every 4 s. A third waited until its timeout, and exited 1 with `nothing was sent`.

**Cause.** Until an account's first stall, the lock is the salt log. Each append changes its modification time, which counts as the holder's progress.

**Open.** No fix was tried. A separate progress file would make a queue of 0.3.0 commands look stalled, and the two releases would then take one nonce.

**Test.** `open_defect_payment_passes_a_stalled_one_while_release_0_3_0_appends_salts`.
