# A repair credits the earlier income of a pruned foreign address

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model). A customer's wallet was listed by mistake, and pruned before its automatic rescan. After the loss of an unrelated row, `--rescan` credited the wallet's earlier income, also with `--external-senders`.

**Cause.** A repair covers a pruned address before its addition, because its automatic rescan may have written rows there. The address log does not record that a pruning has cancelled that rescan.

**Open.** No fix was built. Skipping the addresses in `--external-senders` would not cover a foreign address that never pays, and would not restore the rows of a completed rescan.

**Test.** `open_defect_repair_does_not_credit_the_earlier_income_of_a_pruned_address`.
