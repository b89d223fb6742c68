# Certificates before the delay

**Problem.** With one signer that also mines, 7,000 transfers a second and a 5 s delay, the P3 checker found blocks certified 13 to 847 ms early, in six runs of six.

**Cause.** The host reads its clock once, before a turn, and the DAG dated a block with that reading. Executing a checkpoint and selecting transactions
came in between, and counted as pivot time. The same held for a received block, a reorg, the fork choice at start, and a process suspended within the turn.

| Option | Result |
|---|---|
| Give the engine a clock | Not built: protocol code would no longer be deterministic. |
| Add a margin to the delay | Not built: no margin covers a suspension, and every deposit would pay it. |
| Start the timers at the next reading, and ask for a timer at once (c908c28) | Chosen. It costs one more turn per block. A turn with a reorg counts for neither branch. |

A host may pass one reading to several calls, so only a greater reading or a timer input starts the timers.

**Result.** The same scenario passed in two runs of two, on processes, with a debug build and a load average of 50 to 125. That build also had shorter
turns ([engine-jobs.md](../engine-jobs.md)), so the runs do not isolate this fix. The tests in `dag/tests/pivot_time.rs` and `tests/engine/confirmation_delay.rs` do.

The simulator did not find the bug in a search of 30 s once it was planted again, so it is not among the planted bugs.
