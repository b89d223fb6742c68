# After a reorg, acknowledged payments were unknown and then paid

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). Two blocks with 30 chained withdrawals were replaced. The node restored 25, and the other 5 got 1004 for the whole delay before pawl paid them.

**Cause.** pawl dropped a retained transaction once it was in a pivot block, but took it back only once that block was dead.

**Fix.** A transaction is retained until it is final. It is not submitted while a pivot block has it, and is due at once when that block leaves the chain.

**Cost.** Entries last one confirmation delay longer. A mined one gives way to a new one, so clients get no more refusals.

**Test.** `chained_payments_stay_pending_after_a_reorg`.

## A node that never saw the payment unmined

That fix left 1004 on such a node until the old block was dead. A model found three more cases by reading.

**Cause.** The lookup searched only the retained transactions, and took any missing output as a mined conflict.

**Fix.** Only the lookup has changed, and pawl submits the same transactions as before. Retaining a block's transactions at the reorg would miss a side block that was never on the pivot chain.

| Case | Answer | Test |
|---|---|---|
| The payment is only in a side block | `pending`, unless a pivot block conflicts with it | `payments_that_pawl_never_saw_unmined_are_pending_after_a_reorg`, `mweb_payment_of_a_side_block_is_pending`, `coinbase_and_double_spent_payments_of_a_side_block_are_not_found` |
| An acknowledged payment's parent is only in a side block | The same | `acknowledged_child_of_a_payment_in_a_side_block_is_pending` |
| The enforcing node has lost the block with an acknowledged payment's input | 1001 | `acknowledged_payment_is_not_unknown_while_the_node_lacks_its_parent_block` |
| pawl has invalidated a branch, and has yet to read it | 1001 | `payment_of_an_invalidated_branch_is_not_unknown_before_its_block_is_read` |

**Cost.** Such a lookup decodes side blocks on the event loop, and takes no further one after 2 MiB. Conflicts beyond that limit, or inside MWEB, are not detected, so the payment stays `pending` until its block is dead. A double-spent payment gets 1001 if the tip changes during the lookup.

**What 1004 still allows.** Another node may have the payment, and a conflict that is mined but not final can be reorged. Only a final conflict cancels a payment.
