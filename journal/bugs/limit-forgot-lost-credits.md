# The credit limit forgot credits that a restore had lost (K14)

**Found by** the design of the limit, which listed it as a gap. After a restore, a newly registered address got an earlier deposit credited, although a lost credit, which the books still had, had used up the limit.

**Cause.** The counted checkpoints were only in the state, which a restore moves back. The exchange's books do not move back.

**Fix.** `admit_checkpoints`, the only writer of that list, also keeps it in the file beside the journal before the commit, and adds what the state lacks. An entry holds a checkpoint's total, so a credit that is written again counts once.

**Rejected.** Counting the whole limit as used after a loss, as after a raise of the count. The greatest id is recorded before the commit, so a kill looks like a loss, and would hold crediting for all confirmations.

**Cost.** Under a limit, one synced write for each checkpoint that changes the list. Each instance keeps only what it has seen, so the lost credits of another host count once that instance handles a checkpoint.

**N237.** A reviewer (a model) found that the list followed only an imported journal. A start now merges those of all related journals, as it does their greatest ids. So the unconfirmed credits of a test copy in the same journal directory count against the original until they are confirmed (N239). That copy looks like a later location of a restored database, and holding is the safe answer.

**N239 had a worse form,** which a developer (a model) found by reading. A counted checkpoint passed without a check, so the original credited whatever a copy with a greater limit had. An amount that only a journal has supplied now passes only while the sum is within the database's own limit.
A journal that the operator has given up with `forget-journals` no longer supplies any.

**The delay stays.** `limit_counts_the_lost_credits_of_another_location` has exactly the events of a test copy, and there the books have the credits. Ignoring a journal that was written while this database also advanced was rejected: a move with an overlap has that form too.

**Tests.** `copy_with_a_greater_limit_does_not_raise_that_of_the_original`, `limit_counts_credits_that_a_restore_has_lost` and `limit_counts_the_lost_credits_of_another_location`.
