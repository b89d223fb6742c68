# A payment that was mined just before an invalidation was lost

**Found by** seed 106006949 of `pawl simulate --bitcoin` on 12c1ae6, in which a displaced deposit ended in no mempool.
One run of `wallet_payments_under_a_censor_become_final` also lost a payment that its wallet had not logged as refused. That did not recur in 97 runs, so this cause is not proven for it.

**Cause.** The enforcing node can mine between pawl's read of its tip and `invalidateblock`. pawl read a displaced branch from the older tip, and read nothing after a probe whose mark stayed.
The node returns no transaction to its mempool whose lock time is above the new tip, or whose block is more than 10 deep.

**Fix.** pawl remembers the possible roots of each active branch that it invalidates. After it has submitted the certified blocks, it lists the tips above those roots, and reads the blocks that the mirror lacks.

**A similar mistake.** The mempool reader counted a transaction as read if it was mined between the listing and the read. If a reorg returned it, it was not read before the next invalidation. Only transactions that the node returns now count.

**Cost.** One `getchaintips` call after each displacement, and after each probe that marked a block which is then off the pivot chain. Displaced transactions wait for that call.

**Tests.** `payment_that_is_mined_just_before_an_invalidation_becomes_final`, `payments_that_are_mined_just_before_a_probe_become_final` and `transaction_that_is_mined_during_a_read_is_read_after_a_reorg`.
