# After a conflict, a new database took the wrong registry, or none (N262)

**Found by** an independent tester (a model). With two databases in one journal directory, both successors took the last registry. If an instance on another host started first, the successor took none.

**Cause.** Only the database's very first start looked for a stopped predecessor, and it chose the newest.

**Fix.** The rule of other journals applies: the import is automatic only for a new database with one candidate. At the first start with any journal, every other registry of the last conflict that the log lacks awaits `accept-journal` or `forget-journals`, and crediting waits.

**What remains.** Until an instance with that directory starts, the successor does not know of its predecessor.

**Test.** `successor_of_a_conflict_takes_no_registry_by_a_guess_and_misses_none`.
