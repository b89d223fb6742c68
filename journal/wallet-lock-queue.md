# Concurrent withdrawals took one nonce

Found by an independent tester (a model). About half of 100 concurrent commands failed through a node 100 ms away.

**Cause.** A command continued without the account's lock after 10 s in total, although the queue was advancing.

**Fix.** A holder updates the file's modification time when it takes the lock, and whenever a node defers its transaction. The 10 s count from the last update.

**Cost.** Commands wait, up to their `--timeout`, behind one that an overloaded node defers.

**Limit.** A suspended holder [needed a further fix](bugs/stalled-command-lost-its-nonce.md). Two nodes can each accept a transaction with one nonce, so `--wait=accepted` can succeed twice; that level promises only a node's disk.

**Test.** `concurrent_payments_are_all_made_although_their_queue_outlasts_the_lock_timeout`.
