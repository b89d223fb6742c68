# A repair stopped at a credit from an external sender

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

**Found by** an independent tester (a model).

**How it showed.** An outdated file listed an address of `--external-senders` again, and it was pruned again. Once both tables lacked rows, its earlier credit could only be repaired as internal.

**Cause.** The stop for a late transfer, which [an earlier fix](repair-credits-internal-transfer.md) added, also applied to a row of the first scan, whose table the log determines.

**Fix.** It no longer does. There is no cost.

**Test.** `credit_from_an_external_sender_that_was_listed_again_stays_a_credit`.
