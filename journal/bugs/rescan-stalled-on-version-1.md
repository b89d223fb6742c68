# A rescan never started on a long chain of version 1 (N42)

**Found by** an independent tester (a model), on a chain of release 0.1.0 with over 14,000 checkpoints.

**Cause.** The backfill asked for one proof from the cursor to its first checkpoint. In version 1 that has every checkpoint in between, and a node sends 15 MiB at most.

**Fix.** No proof spans more than two terms. `fetch_earlier_cursor` steps back one handoff at a time, with two certificates and a record each. The backfill's timeout applies to each step, so the chain's length does not matter.

**Cost.** Three round trips per term. The steps rely on the signatures of earlier committees, as the stream of a version 1 history always has.

**Test.** `rescan_starts_on_a_long_chain_of_version_1`.
