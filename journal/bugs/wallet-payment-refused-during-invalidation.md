# A wallet's payment during an invalidation was never mined

> Replaced by [Only the wallet resubmits its payments](../wallet-resubmission.md).

**Found by** an independent tester (a model), whose load with random faults left one of about 670 payments uncredited.

**Cause.** The wallet of an enforcing node takes a payment's lock time from the tip. If pawl lowers the tip meanwhile, the mempool refuses the payment as `non-final`, but `sendtoaddress` returns its hash. Only the wallet has it, and retries after 12 to 36 hours.

**Attempt, undone before its release.** After each invalidation, pawl retained the unconfirmed payments that the node's wallets had made since it began.
A second tester (a model) showed that pawl then paid what a wallet with `walletbroadcast=0` had withheld. The manual of 0.3.0 allows that setting.

**Second attempt, not merged.** The wallet can submit its own payments again. On litecoind 0.21.2, `importmulti` with one script restored an evicted payment, but no abandoned one, and none with `walletbroadcast=0`. `rescanblockchain` and an empty import restored nothing.
pawl would have to write a script into every loaded wallet, and repeat that until the tip has passed each lock time. That would also restore a payment that its owner is about to abandon.

**Runs of the tester's load.** Six runs of 180 s, with seeds 3, 11, 13, 2701, 2702 and 2703, credited all of their 3,435 payments. Seeds 11 and 13 had failed before, and the fault is unchanged: a seed fixes the faults, but not the timing of payments and blocks.
On a later build, seeds 3, 2704 and 2706 passed. Seed 2705 missed 1 of 612 payments, for which the wallet had logged `cannot be broadcast immediately, non-final`.

**Why it is open.** A refused payment and a withheld one are both unconfirmed, not abandoned and absent from the mempool, and pawl cannot see the setting. A payment cannot be undone, while a delayed one can be sent again, so pawl reads no wallet.

**Tests.** `withheld_and_abandoned_wallet_payments_are_not_sent_after_an_invalidation` fails with the first attempt. The open defect is `open_defect_payments_that_a_wallet_makes_during_an_invalidation_become_final`. The scenarios had missed this kind of fault because their payments have no lock time, so `wallet_payments_in_a_deep_fork_become_final` and `wallet_payments_under_a_censor_become_final` pay with `sendtoaddress`.

**A changed test.** `wallet_payments_under_a_censor_become_final` met this defect in 12 of 97 runs, with six at a time on six cores. In each, the wallet had logged the refusal of the missing payment.
The test now passes a payment to `pawl_sendTransaction`, as the manual advises, but only if the wallet's log shows that the mempool refused it as `non-final` at its creation. Its limits, timing and workload are unchanged, and every payment must still become final. So it no longer detects this defect, which has its own test. An independent tester (a model) judged the new form less strict. The earlier one fails too rarely to be an expected failure.

**A related race.** A payment can enter the mempool between pawl's last listing and `invalidateblock`, which then evicts it without that log line. Unless [a block has it](block-mined-just-before-an-invalidation.md), only the wallet does. This follows from the code, and was not seen in those runs. The test applies no remedy to it.
