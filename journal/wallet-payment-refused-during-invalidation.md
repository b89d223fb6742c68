# A wallet's payment during an invalidation was never mined

**Found by** an independent tester (a model), whose load with random faults left one of about 670 payments uncredited.

**Cause.** The wallet of an enforcing node takes a payment's lock time from the tip. If pawl lowers the tip meanwhile, the mempool refuses the payment as `non-final`, but `sendtoaddress` returns its hash. Only the wallet has it, and retries after 12 to 36 hours.

**Fix.** After each invalidation, pawl reads the unconfirmed payments that the node's loaded wallets have made since it began, and retains them. Older ones are left alone, because their owner may have given them up.

**Cost.** One call per invalidation, and up to three per wallet. pawl cannot see `-walletbroadcast=0`, so the manual rules that setting out. If pawl is killed before the read, the payment waits for the wallet's own retry.

**Tests.** `payments_that_a_wallet_makes_during_an_invalidation_become_final`. The scenarios had missed this kind of fault because their payments have no lock time, so `wallet_payments_in_a_deep_fork_become_final` and `wallet_payments_under_a_censor_become_final` pay with `sendtoaddress`.
