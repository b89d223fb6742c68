# In a conflict, the backfill credited another history than the cursor's (N114)

**Found by** an independent tester (a model). The service failed over to a node of the other side of a conflict, and an address was added. The backfill credited that side's deposits: 511 units for a balance of 11. The recovery found the cursor on its history, and so reported no lost credit.

**Cause.** A checkpoint of an earlier term needs a history proof. Within the cursor's term a certificate sufficed, and both sides have those.

**Invariant.** Every row is of an ancestor of the cursor. Before a batch of that term is committed, `CursorAncestry` follows the parent hashes from the cursor down to it. Another hash there is a conflict. If no node has the link, the backfill waits.

**Cost.** One pass over the term's certificates for each pass of the backfill, without signature checks. Holding the batches until the stream reaches the cursor would need no download, but a whole term's receipts in memory.

**Test.** `backfill_credits_nothing_of_another_history_in_the_term_of_the_cursor`.
