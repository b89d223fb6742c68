# A recovery cancelled the rescan for added addresses

**Found by** an independent tester (a model). An address was added while the halted chain's nodes were stopped. After the move, its earlier deposit had no row.

**Cause.** The move dropped the automatic rescan, with a warning.

**Fix.** The move reads that rescan's range from the history, for the addresses that are listed.

**Cost.** The move takes longer, and can stop for a decision as that rescan would.

**Test.** `recovery_completes_a_pending_automatic_rescan`.
