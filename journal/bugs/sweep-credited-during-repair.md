# A sweep was credited while its deposit's row was missing

**Found by** an independent tester (a model).

**How it showed.** An address was pruned before its sweep, and the row of its deposit was lost. With `--rescan`, the live stream credited the sweep, and the repair then restored the deposit.

**Cause.** The live stream concluded from incomplete tables that no row paid the sender. Restored rows were exempt from the check for a credited sweep.

**Fix.** While rows are known to be missing, the live stream treats every pruned sender as one that may have a row, and stops. A restored row whose recipient was ever pruned gets the check for a credited sweep, which covers the time before the loss is detected.
Pausing the live stream during a repair was rejected: a repair reads the whole chain, and may wait for a node.

**Cost.** During a repair, a new transfer from a pruned sender without any row also needs a decision. A batch that restores a row of a pruned address scans `pawl_credits` once. A repair also stops at a sweep that 0.3.0 credited, if it restores that deposit.

**Tests.** `sweep_from_a_pruned_address_is_an_error_while_its_deposit_is_missing` and `repair_stops_at_a_deposit_whose_sweep_was_credited_before_the_loss_was_detected`.
