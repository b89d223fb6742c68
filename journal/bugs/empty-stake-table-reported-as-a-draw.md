# The verifier reported a draw from an empty stake table

Found by an independent tester (a model). Both verifiers accepted an empty table, and `pawl verify` printed that the term's draw follows from it.

**Cause.** A table without stake draws no seat, so the comparison of seats was empty, and the report did not distinguish that case.

**Fix.** It now prints that the table has no stake and that no seat was checked. The acceptance is right and stays (rule F17): a trusted record commits to that table's hash. Both verifiers refuse an empty table that no record names. The TypeScript verifier prints no claim about a draw.

**Cost.** None.

**Tests.** The vectors `v3-empty-table` and `v3-uncommitted-empty-table`.
