# A full mempool gave out the nonce of an acknowledged transaction

**Found by** an independent tester (a model), by reading, and confirmed by the tests below.

**Cause.** The search for `next_nonce` went from memory to the overflow table and back only once, so it could end on a row of the table. Admission did not read the table, so a second payment with that nonce displaced the first.

**Fix.** One search covers both. A client's transaction replaces a row of the table only if it could replace that transaction in memory.

**Cost.** While the table has rows, admitting a client's transaction can take one read of the store. A map of the rows' highest nonces spares most of those reads, except after a start with rows, until the table has been empty.

**Tests.** `next_nonce_follows_transactions_that_alternate_between_memory_and_the_overflow_table` and `evicted_transfer_is_not_replaced`.
