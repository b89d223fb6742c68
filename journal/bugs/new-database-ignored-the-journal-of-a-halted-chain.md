# After a recovery, a new database ignored the former journal (N284)

**Found by** an independent tester (a model). At the same path and with the same journal directory, no issued address got a row, and the service was ready.

**Cause.** Only a journal of the same chain counted as a possible predecessor's.

**Fix.** The chain identifies no exchange. A journal of the same location awaits a decision whatever its chain, and an upgrade also asks about those of halted chains.

**Rejected.** Asking about every journal of the directory: two databases may share one, and each would stop the other.

**Cost.** A new database for an unrelated network at a used path needs `forget-journals`, if the former one had commands.

**Test.** The last step of `new_database_credits_nothing_until_the_journal_of_its_predecessor_is_assigned`, which had expected no question.
