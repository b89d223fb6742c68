# Changes of the address list credited sweeps and skipped deposits

> Replaced by [Roles and one scan replace the crediting rule](crediting-roles.md).

**Found by** independent testers (models), each time in the patch for the previous case.

**How it showed.**

- An address that was listed after its sweep got a credit for the deposit, beside the sweep's.
- `--prune-addresses` on a restored database skipped final deposits, and credited their sweeps.
- A rescan credited the sweep of a pruned address on a halted chain, or before its last listing. The patch for that skipped real deposits.
- A failover after a new address and its sweep stopped every instance.

**Cause.** The table of a transfer depended only on the heights of additions and removals. A restore loses those heights, a rescan backdates them, and a recovery restarts them.
Live crediting, rescans, repairs and halted chains each had a rule of their own.

**Fix.** `classification.rs` has the one rule: a transfer is internal if its sender was watched at its checkpoint, or is the recipient of an earlier row.
The second condition holds for every sweep of credited coins, whatever happened to the list. Its converse guards rescans: the service stops before it writes a row whose recipient is the sender of a later credit.
So no credit follows a row that pays its sender.

The list now keeps every period of an address, and the cursor the log's rows of each halted chain. A pruning waits until the cursor reaches the nodes' height.
Unlike [the first attempt](bugs/pruning-behind-loses-credit.md) it runs within ordinary crediting, and the first checkpoint that is certified after the request ends the wait.

**Cost.** A transaction of a rescan that finds late rows scans `pawl_credits` once, because senders have no index. A payment from a pruned address that has a row was a credit in 0.3.0, and now needs a decision.
A start with `--prune-addresses` waits up to 10 s for a silent node.

**Tests.** `classification_model.rs` runs 32 seeded histories, and passed 200. It found that a repair misordered the rows of a halted chain of protocol version 1.
Also `deposit_and_its_sweep_are_not_both_credited_if_the_address_is_listed_late`, `sweep_is_internal_although_its_address_is_pruned` and `pruning_skips_no_deposit_that_is_already_final`.

## What no rule can decide

Each pair has the same database, file and chain.

| One history | The other | Answer |
|---|---|---|
| A wallet without a row was listed during downtime, and then paid. | It paid, was credited and then listed, and a restore lost both. | Stop and ask. |
| Such a wallet paid during downtime, and is pruned now. | It was pruned, paid and was credited, and a restore lost both. | Stop and ask. |
| An address was pruned before its sweep. | A customer's own address was listed by mistake, got rows and was pruned, and now deposits. | Stop and ask. [Recording it as internal](bugs/sweep-classification-regressions.md) changed credits of 0.3.0. |
| A restored database leaves `--all-addresses` again. | It leaves it for the first time, after downtime. | From the cursor. That skips no deposit to a listed address, and credits no withdrawal. |
| An address was added and pruned after the backup. | It was never the exchange's. | Its sweep is a credit, unless the operator lists it again. |

A copy of the log outside the database would decide some of them. It was rejected: the loss of a machine loses it too, and it would replay the mistake that a restore is meant to undo.
