# The content of a known transaction was "not found"

**Found by** an independent tester (a model): in 13 of about 143,500 calls, `pawl_getTransactionContent` gave 1004 for a final transfer that was being pruned. Reading the method showed three more cases.

| The transaction | Cause | Answer now |
|---|---|---|
| Is final, and is pruned during the call | Each block is read from a new view, and the retention was checked only in the first. | 1007 |
| Is mined, and its block is discarded during the call | The same | Its state is looked up again. |
| Is final on a halted chain | The method did not read the recovered history. | 1014 |
| Is pending in the overflow table | The method read only memory. | Its content |

**Cost.** One more read for a transaction that is not in memory.

**Tests.** `content_of_a_final_transaction_whose_block_is_pruned_is_not_reported_unknown`, `content_of_a_transaction_of_a_halted_chain_is_not_reported_unknown` and `pending_transaction_has_content_while_a_mined_one_uses_its_nonce`. The second row has no test.
