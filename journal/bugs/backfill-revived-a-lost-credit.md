# A backfill made a lost credit valid again (N152)

**Found by** an independent tester (a model), in the fix of N111 before its release. The database had credited a checkpoint above the new network's anchor, and the operator gave that height to `--previous-chain`. The credit was correctly lost, and the next `register` made it valid again.

**Cause.** The backfill read that checkpoint from the halted network, and any checkpoint with the output counted as its new certification. The backfill also credited newly registered addresses from the discarded blocks.

**Fix.** Only the current network settles such a credit. The state keeps the anchor, and a scan takes no transfer from a halted network's checkpoint above it. It costs nothing.

**Rejected.** Refusing the height. The database knows only the block of its cursor, so it could not refuse a wrong height below that.

**Test.** `backfill_credits_nothing_from_above_the_anchor_of_a_halted_network`.
