# A twice recovered chain denied a final transfer

**Found by** an independent tester (a model). After two recoveries by release 0.2.0, a node said that a final transfer of the first chain "had no effect". A null cursor and a new database omitted it.

**Cause.** That release wrote only the last halted chain into `history.jsonl`. Its first link was taken for that of the first chain, but a chain id does not show whether its genesis continues another.

**Fix.** A history whose first link has no tree counts as complete only beside `first-genesis.json`, a genesis without `recovery` that hashes to that link's chain id. Otherwise a node still reports the transactions that it has,
and answers 1014 for any other and for a null cursor. A new database is refused. With the file, a node imports the history again, so an operator can prepend the earlier recoveries' files.

A comparison of the genesis nonces with the number of receipts would need no file. It was rejected: one stake transaction makes it undecidable, and `pawl deposits` has no genesis.

**Cost.** A chain that release 0.2.0 recovered once needs the file too. If release 0.3.0 or later has recovered a chain from an incomplete history, its id commits to that history, and its nodes answer 1014 for good.

**Test.** `history_of_release_0_2_0_is_complete_only_with_the_first_genesis`, on files that release 0.2.0 wrote.
