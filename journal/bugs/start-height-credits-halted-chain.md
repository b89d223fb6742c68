# `--start-height` did not skip the halted chain

An independent tester (a model) found it. A new database with `--start-height` and `--recovery-history` credited the halted chain again.

**Cause.** The check read the cursor's height, which is that of the record.

**Fix.** It reads the first height. Until the database reaches that height, a newer record also replaces its cursor, which ends a stall on pruned nodes. A first start with a record of a pruned term still stalls.

**Cost.** None.

**Test.** `a_start_height_skips_the_halted_chain`.
