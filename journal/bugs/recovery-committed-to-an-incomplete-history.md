# A recovery committed to an incomplete history

**Found by** an independent tester (a model). A chain that release 0.2.0 had recovered twice was recovered again, without an error. The new chain's nodes answered 1014 for the first chain's payments, and exited if the history was completed afterward.

**Cause.** The new chain id commits to the history file, and `pawl genesis recover` did not check that this starts at the first chain.

**Fix.** It refuses a history of release 0.2.0 unless `first-genesis.json` shows that it is complete. An operator who has lost the files gives `--allow-incomplete-history`.
The option is not needed if the halted chain's id already commits to its history, because the recovery then loses nothing. A `first-genesis.json` that does not match is always refused, because it is copied to the output, where nodes would refuse it.

**Cost.** The next recovery of a chain that release 0.2.0 recovered only once needs the file or the option too.

**Test.** `recovery_commits_to_an_incomplete_history_only_on_request`, on files that release 0.2.0 wrote.
