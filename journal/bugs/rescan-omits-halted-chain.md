# A rescan omitted the start of a halted chain

> Replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md).

An independent tester (a model) found it. On a database that 0.2.0 had moved to a recovered chain, `--rescan --recovery-history` exited 0 without a deposit that preceded the first credit.

**Cause.** 0.2.0 did not store where the database had started, and the height of the first credit replaced it. A database without credits, or one that was moved again, was wrong in the same way.

**Fix.** The whole history is read if the address log starts at height 1, or if the first watched transfer has a row. Otherwise the service names that transfer and asks for `--history-start`.

**Cost.** Such a database may need the option once.

**Tests.** `a_rescan_covers_the_history_before_the_first_credit`, `a_rescan_asks_for_an_unknown_start_of_the_history`.
