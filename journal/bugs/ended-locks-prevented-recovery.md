# A network whose locks had ended could not be recovered (N93)

**Found by** an independent tester (a model), with `ended_locks_prevent_recovery.py`. `genesis new` refused the old lock as too short, a new lock as after the anchor, and a later anchor.

**Cause.** Since version 5 ended locks go on counting (C21), but a recovery's genesis had the checks of a launch.

**Fix.** A recovery takes the stake as it was at its anchor. A lock may have ended, and C21 retires it once enough else is locked. It may also be spent after the anchor, as by a renewal during the halt; the first checkpoints then apply the spend and the new lock. The node has no index of spent outputs, so the stake file's transaction proves the amount and script, and the blocks after the anchor show the spend.

**Rejected.** Listing a lock from after the anchor. A reorg could remove it, and its checkpoint would count it twice.

**Cost.** The owner of an ended lock is not bound for the evidence period, as on the halted network. Earlier releases refuse such a genesis. `genesis check` has no stake files, so it still refuses a spent stake; survivors compare chain ids instead.

**Test.** `recovery_counts_an_ended_lock_also_if_it_was_renewed_during_the_halt`.
