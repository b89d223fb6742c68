# The remedy for a wrongly listed sender credited its income

**Found by** an independent tester (a model), before any release had it. A customer's wallet was listed during downtime. The operator pruned it as the error advised, and that run credited the wallet's earlier income.

**Cause.** To [skip no deposit](pruning-skipped-final-deposits.md), a pending automatic rescan covered a pruned address. The stored data cannot distinguish a foreign address from an own one that is added and retired.

**Fix.** A pruning cancels that rescan again. A first attempt added `--external-senders` to the error's advice instead. A second tester showed that it still credited a second foreign wallet.

**Cost.** An own address that is pruned so early lacks its earlier deposits until it is listed again. A warning names it.

**Test.** `remedy_for_a_listed_foreign_sender_does_not_credit_its_earlier_income`.
