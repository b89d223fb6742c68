# After a reorg, acknowledged payments were unknown and then paid

**Found by** an independent tester (a model). Two blocks with 30 chained withdrawals were replaced. The node restored 25, and the other 5 got 1004 for the whole delay before pawl paid them.

**Cause.** pawl dropped a retained transaction once it was in a pivot block, but took it back only once that block was dead.

**Fix.** A transaction is retained until it is final. It is not submitted while a pivot block has it, and is due at once when that block leaves the chain.

**Cost.** Entries last one confirmation delay longer. A mined one gives way to a new one, so clients get no more refusals. A node that never saw a transaction unmined still gives 1004 until its block is dead.

**Test.** `chained_payments_stay_pending_after_a_reorg`. The remaining case is `open_defect_payments_that_pawl_never_saw_unmined_are_pending_after_a_reorg`.
