# A backup from before a recovery could not catch up (N285)

**Found by** an independent tester (a model), beside Litecoin. The old nodes were gone, and the only way on skipped blocks whose deposits `--previous-history` had.

**Cause.** The move ended the halted network at the database's cursor, and only that cursor authenticated the file.

**Fix.** The move first advances the cursor to the file's end, and leaves those checkpoints to the backfill. The operator confirms the last hash with `--pin`, as for a database of an earlier release.

**Rejected.** Trusting a file whose last block is the anchor: anyone can write such a checkpoint over false receipts.

**What remains.** A backup from before two recoveries must make one move at a time, which needs a node of the network in between.

**Test.** `backup_from_before_the_halt_is_completed_from_a_pinned_history`.
