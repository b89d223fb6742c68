# A relayed payment waits for its first node after a crash of the miner

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model). A follower acknowledged a payment and stopped. After a kill of the miner's pawl and litecoind, the payment stayed `pending` and unmined. Release 0.3.0 does not mine it either, and answers 1004.

**Cause.** After its own restart, pawl submits no stored transaction of a peer. It did so before, and [paid a cancelled payment](cancelled-payment-paid.md).

**Why it is open.** While the miner is down, the follower either acknowledges a replacement or does not, and then stops. The miner has the same disk and no peer in both histories, and a submission is right in only one. It waits for the follower, and reports `pending` because the payment can still be mined.

**Test.** `open_defect_relayed_payment_survives_a_kill_of_both_processes`.
