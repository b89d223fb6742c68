# An evicted transaction was not submitted again

**Found by** an independent tester (a model). An acknowledged payment that a full mempool evicted stayed unmined until a restart.

**Cause.** An accepted transaction was due only after a connection, a reorg or an invalidation. The node reports no eviction.

**Fix.** It is also due after a new tip, with the backoff of a refused one.

**Cost.** At most one `sendrawtransaction` per unmined transaction and block. Not measured.

**Test.** `evicted_payment_is_submitted_again`.
