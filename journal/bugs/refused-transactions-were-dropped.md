# Transactions that the enforcing node refused were dropped

**Found by** two independent testers (models). Of 20 wallet payments in displaced blocks, 11 to 16 never became final, nor did a payment out of MWEB.
A border node's deposit never reached the miners if it came during a heavier fork, or while the enforcing node restarted.

**Cause.** pawl submitted each transaction once. A stock wallet sets the lock time to its tip's height, so a shorter certified branch refuses the payment as `non-final`.
Missing inputs and the limit of 25 unconfirmed ancestors had the same effect. The scenarios missed it, because their payments have no lock time.
Reading `invalidateblock` showed a third case: it lowers the tip to the fork, which evicts such payments from the mempool even if they were never mined. Defense does that on every node.

**Fix.** Rule B20 keeps a transaction on disk until it is mined. The reason for a refusal is not parsed: some node has accepted each retained transaction, and the backoff limits a permanently invalid one to about 100 attempts per run of the process.

With only that, the tester's load run still lost 3 of 634 payments. Its log shows an invalidation right after a start of the payer's pawl, to which the node had announced nothing. The driver now reads unseen transactions before each invalidation.
One that enters the mempool between that read and the invalidation can still be evicted unseen.
Of four later runs, two credited every payment, and two lacked one of about 670. Both times the payer's wallet had taken its lock time just before an invalidation, and logged "Transaction cannot be broadcast immediately, non-final".
Such a payment is in no mempool or block. pawl does not read wallets, since they also hold transactions that their owners have chosen not to send.

A block merges its MWEB transactions, so pawl cannot extract them. The node restores them from a cache, but only for the first 10 blocks of an invalidation, and announces none.
Invalidating 10 blocks at a time was not enough: the payment then stayed in that one mempool. The driver now also lists the restored transactions.
One that pawl never saw unmined is still lost if the node has restarted since, or if it is a peg-in whose lock time is above the fork.

**Cost.** A new table. One write and one deletion per relayed transaction. The unmined transactions are submitted again after each reorg or probe, at most once a second. Up to 128 MiB of disk and memory together.

**Tests.** `work_chain::retention`, with payments from the node's own wallet.
