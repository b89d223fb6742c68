# Blocked transactions filled the disk

Suspected by an independent tester (a model), and reproduced on one node with default limits. One account sent 600,000 transfers behind a nonce gap, in five rounds of descending nonces. The node kept all, and its data grew by about 90 MiB a round. Other senders' transfers still became final.

**Cause.** Each round evicted the previous one to the overflow table, and a client's transaction [no longer expires](acknowledged-transaction-expired.md).

**Fix.** While the table has 191,739 rows or more, a client's blocked transaction gets 1012, unless it is among the next 16 nonces of a funded account. The same run then ends with 325,689 transfers. Ready transactions are not affected.

**Rejected.** Expiry loses acknowledged transactions. A refusal of every blocked transaction would let one account stop all others from sending nonces out of order.

**Cost and limits.** The stored transactions stay until their nonces are used, and the refusals last as long. Each funded account can add 16. Ready transactions that become blocked later, because another node's transaction spends their funds, are not bounded. An independent tester (a model) also stored 100,000 transfers behind an unaffordable one: below a pending nonce, readiness ignores the earlier debits. For this limit, such a transaction now counts as blocked unless the balance covers all pending debits and no stake transaction is pending; `full_overflow_table_refuses_transfers_behind_an_unaffordable_one` shows it.

**Test.** `flood_of_blocked_transfers_has_bounded_storage_and_spares_other_senders`.

## Second round: ready transactions count too

The limit above missed ready transfers that a block strands later, and one account could use it up. Any rule that exempts ready transactions has the first fault, since a conflicting transfer from another node can strand all but the next one. So the limit no longer asks whether a transaction is ready. Rule L14 has the three tiers.

| Option | Why not |
|---|---|
| Drop the transfers of an account without funds | Anyone can fund it again, so they are acknowledged and have not failed. |
| A limit on the nonce distance alone | It needs no counts, but a node that lags refuses valid transfers, and a far nonce is documented as valid. |
| A share of the free space per account | Each account takes a fixed fraction, so about 17 accounts exhaust it. |
| 16 per funded account, without a ceiling | Accounts are free, so the disk stays unbounded. |
| Count all rows of the table | A miner's skipped transactions would limit clients for an hour. |

**Cost.** One sender has at most 143,805 pending transactions at a node by default. A share of a quarter refused an honest burst that fits in memory, and failed two tests of fairness. An attacker with about 36,000 accounts or 600,000 executed transfers can still reach the ceiling of one node, which then takes only each sender's next nonce. A hard bound that loses nothing cannot avoid that.

A second hole was found by reading: a transaction that a peer had sent first was stored without any check when a client repeated it.

**Tests.** `transfers_that_become_blocked_have_bounded_storage`, `stranded_transfers_of_any_number_of_accounts_are_bounded_and_never_lost`, `one_account_leaves_the_storage_for_blocked_transfers_to_the_others`. Two older tests filled the table from one account, which is no longer possible.

## Third round: two accounts limited everyone

Two accounts filled the shared rows with transfers behind a gap. A new sender then got 1012 beyond 16 transfers, also on an idle node. That weakened two promises.

Three properties exclude each other: a bounded disk, no loss of an acknowledged transfer, and acknowledging any number of ready ones. Accounts are free, and a conflicting transfer strands all of a sender's ready ones.
So the aim is that the cheap attack, a gap, gains nothing, and that the other needs many accounts and hurts in proportion to them.

**Fix.** One allowance per sender replaces the three tiers. It halves with each fixed number of rows, so `k` accounts lower it to about `c / k`, where a share of the free space falls exponentially in `k`.
It has the weight of the rank, so cheap accounts cannot close it for a funded one. For ready transfers it starts to fall only beyond the rows that blocked ones can reach.
The rule that a client's nonce behind a gap needs half of the last evicted rank is deleted, since the allowance bounds the same disk.

| Option | Why not |
|---|---|
| Expire blocked transfers when the table is full | It loses acknowledged transfers, and the attacker refills the table each hour. |
| A transfer without funds uses its nonce, in version 5 | Nothing without a gap could be stranded. But a miner could cancel any payment that follows its funding, by swapping the two. |
| Beyond the allowance, relay the transfer and answer only once it is mined | The only option that keeps all three, by giving up a prompt answer. The calls of one group share an answer, so an attacker would delay the others, and it fails while no block is mined. Not built. |

**Cost.** Twelve accounts that each strand 59 transfers now take 4.6 units of rows, where they took 2.7. The ceiling of 8 units is the same.

**Tests.** `blocked_transfers_of_any_number_of_accounts_leave_the_storage_to_ready_ones`, `transfers_that_double_spends_have_stranded_leave_the_storage_to_ready_ones`.
They replace the test of the window that grew with a sender's used nonces.
