# Pruning behind the nodes lost a credit

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

An independent tester (a model) found it. `--prune-addresses` after a restore omitted a committed credit, and credited its sweep.

**Cause.** The removal applied from the restored cursor.

**Failed attempt.** The service first credited up to the nodes' height with the stored addresses, and pruned then. Another independent tester (a model) showed four new faults:

- Crediting stopped for as long as addresses were added.
- The restored list, or `--all-addresses`, applied beyond the original pruning, and wrote wrong credits.
- With `--rescan`, every foreign transfer was credited.
- One node that overstated its height prevented the pruning.

Those take plain use, so the change was undone. [sweep-classification.md](../sweep-classification.md) has the fix.

**Test.** `pruning_skips_no_deposit_that_is_already_final`.
