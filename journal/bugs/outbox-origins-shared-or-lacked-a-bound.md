# N85, K36: side blocks had no bound in the outbox, and clients could take the space of the wallet

**Found by** a reviewer (a model), by reading.

**Cause.** Each caller checked the capacity, and the one for the mirror's blocks did not. Clients and the final-only node shared one capacity, and so did connected and unvalidated blocks.

**Fix.** `Outbox::add_transaction` checks it. The final-only node and the blocks that were never connected have their own origins. What does not fit waits at its source, except for those blocks.

**Cost.** The outbox can take 1.5 GiB in place of 1 GiB. A client can still fill the space of other clients, because an acknowledged row is never evicted.

**Tests.** `each_origin_has_its_own_capacity_which_no_caller_can_exceed`, `clients_that_fill_the_outbox_leave_space_for_the_final_only_wallet`.
