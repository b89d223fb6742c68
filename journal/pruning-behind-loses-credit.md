# Pruning behind the nodes lost a credit

An independent tester (a model) found it. `--prune-addresses` after a restore omitted a committed credit, and credited its sweep.

**Cause.** The removal applied from the restored cursor.

**Fix.** The service first credits up to the nodes' height with the stored addresses, and prunes then.

**Cost.** The option waits for a current node, and has no effect if the service stops earlier.

**Test.** `pruning_skips_no_deposit_that_is_already_final`.
