# An MWEB payment's backoff restores a cancelled payment

**Found by** an independent tester (a model). An acknowledged peg-in was unmined for 70 s. 2 s after a block, pawl invalidated a fork with a conflicting payment and submitted that payment. It became final and the peg-in got 1004, in 2 of 2 runs. 0.3.0 fails too. Runs without the MWEB part or the 70 s pass.

**Cause**, from reading. `is_in_mempool` is false for an entry with an MWEB part, so it keeps its backoff after a loss of the mempool. `scan_entries` submits the dead block's entry after 1 s, and does not check `has_unrestored_conflict`.

**Still open.** No fix was tried. The tester suggests that check in the scan, or resetting a client's backoff at a loss of the mempool.

**Test.** None. The reproduction takes over a minute, and the invalidation must fall early in a backoff interval.
