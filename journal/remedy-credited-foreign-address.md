# The remedy for a wrongly listed sender credited its income

**Found by** an independent tester (a model), before any release had it. A customer's wallet was listed during downtime. The operator pruned it as the error advised, and that run credited the wallet's earlier income.

**Cause.** [A pruning no longer cancels an automatic rescan](pruning-skipped-final-deposits.md) unless `--external-senders` names the address. The error and the manual's table still omitted that option.

**Fix.** Both include it. The stored data cannot distinguish this address from an own one that is added and retired, so a pruning without the option still credits its earlier deposits.

**Test.** `remedy_for_a_listed_foreign_sender_does_not_credit_its_earlier_income`.
