# A wallet's payment during an invalidation was never mined

**Found by** an independent tester (a model), whose load with random faults left one of about 670 payments uncredited.

**Cause.** The wallet of an enforcing node takes a payment's lock time from the tip. If pawl lowers the tip meanwhile, the mempool refuses the payment as `non-final`, but `sendtoaddress` returns its hash. Only the wallet has it, and retries after 12 to 36 hours.

**Attempt, undone before its release.** After each invalidation, pawl retained the unconfirmed payments that the node's wallets had made since it began.
A second tester (a model) showed that pawl then paid what a wallet with `walletbroadcast=0` had withheld. The manual of 0.3.0 allows that setting.

**Why it is open.** A refused payment and a withheld one are both unconfirmed, not abandoned and absent from the mempool, and pawl cannot see the setting. A payment cannot be undone, while a delayed one can be sent again, so pawl reads no wallet.

**Tests.** `open_defect_payments_that_a_wallet_makes_during_an_invalidation_become_final`. The scenarios had missed this kind of fault because their payments have no lock time, so `wallet_payments_in_a_deep_fork_become_final` and `wallet_payments_under_a_censor_become_final` pay with `sendtoaddress`.
