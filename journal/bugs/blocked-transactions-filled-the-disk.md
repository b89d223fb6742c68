# Blocked transactions filled the disk

Suspected by an independent tester (a model), and reproduced on one node with default limits. One account sent 600,000 transfers behind a nonce gap, in five rounds of descending nonces. The node kept all, and its data grew by about 90 MiB a round. Other senders' transfers still became final.

**Cause.** Each round evicted the previous one to the overflow table, and a client's transaction [no longer expires](acknowledged-transaction-expired.md).

**Fix.** While the table has 191,739 rows or more, a client's blocked transaction gets 1012, unless it is among the next 16 nonces of a funded account. The same run then ends with 325,689 transfers. Ready transactions are not affected.

**Rejected.** Expiry loses acknowledged transactions. A refusal of every blocked transaction would let one account stop all others from sending nonces out of order.

**Cost and limits.** The stored transactions stay until their nonces are used, and the refusals last as long. Each funded account can add 16. Ready transactions that become blocked later, because another node's transaction spends their funds, are not bounded. An independent tester (a model) also stored 100,000 transfers behind an unaffordable one: below a pending nonce, readiness ignores the earlier debits. For this limit, such a transaction now counts as blocked unless the balance covers all pending debits and no stake transaction is pending; `full_overflow_table_refuses_transfers_behind_an_unaffordable_one` shows it.

**Test.** `flood_of_blocked_transfers_has_bounded_storage_and_spares_other_senders`.
