# A deposit search ended early on a lagging node

**Found by** two independent testers (models). A `pawl_findDeposits` search that continued on a node two checkpoints behind ended after 100 of 250 deposits, without an error.

**Cause.** The node replaced a `height` above its own by its own, and dropped `end_index`.

**Fix.** Such a `height` gets 1002, or 1001 on a node that is not current. So does a `min_height` beyond the next checkpoint, which gave an empty result.

**The other methods** that take a height, term, cursor or index were read against a lagging, a pruning and a recovered node:

| Methods | Above the node's height | Pruned |
|---|---|---|
| Certificates, receipts, committees, stake tables, headers, history proofs | 1003 | 1007 |
| `pawl_getCheckpoints`, `pawl_getDeposits`, `pawl_subscribeDeposits` | 1002 | 1007 |
| `pawl_subscribeCertificates` | Waits | 1007 |
| `pawl_getBlock`, `pawl_getDag` | 1004 or no block, with the `checkpoint_height` for which that holds | 1007 |
| `pawl_getBalances` | -32602 | -32602 |

Only `pawl_getTransactionContent` had further faults; see [transaction-content-reported-unknown.md](transaction-content-reported-unknown.md).

**Cost.** A client that passed a huge `height` for "the newest" must omit it.

**Test.** `deposit_search_fails_on_a_node_that_is_behind_its_heights`. `deposit_search_goes_from_newer_to_older_checkpoints` asserted the old replacement for `u64::MAX`, and now passes the newest height.
