# A recovery cancelled the rescan for added addresses

**Found by** an independent tester (a model). An address was added while the halted chain's nodes were stopped. After the move, its earlier deposit had no row.

**Cause.** The move dropped the automatic rescan, with a warning.

**Fix.** The move reads that rescan's range from the history, for the added addresses that are still listed.

**Cost.** The move takes longer, and can stop for a decision as that rescan would.

**Test.** `recovery_completes_a_pending_automatic_rescan`.

A first fix rescanned every listed address, also before a repair. A second independent tester (a model) found three faults in it.

| Symptom | Fix | Test |
|---|---|---|
| An unrelated addition wrote old deposits of an address that 0.3.0 had added without a rescan, or stopped for their sweeps. | `Scan` selects the transfers of an automatic rescan, for the worker and the move. | `automatic_rescan_at_a_recovery_covers_only_the_added_addresses` |
| A pruned address got no row. | None: [a pruning cancels that rescan](pruning-skipped-final-deposits.md), as without a recovery. | `open_defect_automatic_rescan_at_a_recovery_covers_a_pruned_address` |
| With `--rescan`, a missing row was restored and still reported as missing. | The move leaves the added addresses to the repair, which counts its rows. | `repair_at_a_recovery_counts_its_rows_although_an_address_is_added` |

**Open, a regression of this fix.** A third tester (a model) listed a customer's wallet by mistake just before the move. The move credited that wallet's earlier income and recorded its deposit as internal, where it had stopped for a decision before (3 of 3 runs).
By reading, the rescan's row suppresses that decision. No fix was tried, and it has no test.
