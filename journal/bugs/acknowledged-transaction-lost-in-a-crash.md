# A crash lost a transaction that `pawl_sendTransaction` had acknowledged

**Found by** comparing the RPC reference, which stated it, with the promise that a kill loses nothing accepted from a client.

**Cause.** Beside a Bitcoin-family node, the only copy was in the node's mempool, which it writes to disk only when it stops cleanly.

**Fix.** The call returns once the transaction is among the retained ones (rule B20) and the store is synced. A client's transaction is evicted only if the node has refused it; without capacity the call fails.

**Cost.** One sync per call, which concurrent calls can share.

**Test.** `acknowledged_transaction_survives_a_kill_of_both_processes`.
