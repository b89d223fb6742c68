# The stored least delay fell without its option

Two independent testers (models) found it. A second instance overwrote the stored minimum with its own lower one, and the recovery of a version 1 chain dropped it. Deposits were then credited below it.

**Cause.** Each stream checked only the minimum that it had at its start, and its cursor replaced the stored one. The recovery ignored the delay that the nodes had reported.

**Fix.** Each transaction checks its checkpoints against the stored minimum, and stores the greater of both. The recovery reads the minimum through the same function.

**Cost.** None.

**Tests.** `an_instance_applies_the_minimum_that_another_has_stored`, `a_recovery_keeps_the_delay_that_the_nodes_reported`.
