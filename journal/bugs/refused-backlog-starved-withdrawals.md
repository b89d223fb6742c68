# N66: a backlog of refused payments starved every new withdrawal

**Found by** an independent tester (a model), with 180,000 rows, and a reviewer (a model) by reading.

**Cause.** Every refused row was due each 8 s, and each selection started at the oldest.

**Fix.** First attempts precede retries, and all retries share 512 a second. An accepted retry is free, so a backlog drains at the node's speed once fees fall, and makes its children due. Retries are chosen by their wait divided by their age. With the reviewer's order, by due time, one refusal would put a new withdrawal behind the whole backlog for 6 minutes. A reorg no longer resets a row's history.

**Cost.** With 180,000 refused rows, an old one is retried about every 6 minutes. After a restart every row has one first attempt.

**Tests.** `refused_backlog_has_a_constant_retry_rate_and_delays_no_new_row`.
