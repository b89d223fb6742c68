# One account took the mempool's capacity for stake transactions

**Found by** an independent tester (a model).

**How it showed.** After a transfer with a high nonce, one account had 512 top-ups of amount 0 pending. Other senders' `lock_stake` and `submit_evidence` got 1012.

**Cause.** Admission ignored a sender's pending transactions for any nonce below its highest, so each top-up counted as ready. Only blocked transactions are limited to half of the capacity.

**Fix.** A lock is ready only if it has the sender's next nonce, or the sender has no other stake transaction pending. One account then gets at most one of the upper 256 entries. It takes 256 accounts with the minimum stake each to fill them.

Below a pending nonce, admission still ignores the sender's earlier amounts. Such a transfer waits until it is funded, and keeps its rank.

**Cost.** None measured.

**Test.** `top_ups_below_a_pending_nonce_leave_capacity_for_other_senders`.
