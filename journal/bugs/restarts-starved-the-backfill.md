# Restarts and additions starved the backfill (K16)

**Found by** reading the code. With a registration and a restart after each commit, the test never got beyond the first term.

**Cause.** A pass was fair only within one process. After a start it began at the lowest unscanned checkpoint, which each addition resets.

**Fix.** The state has the position at which the backfill has stopped. A pass starts there and wraps around, as the first model of the design did.

**Cost.** None.

**Test.** `restarts_and_additions_do_not_starve_the_backfill`.
