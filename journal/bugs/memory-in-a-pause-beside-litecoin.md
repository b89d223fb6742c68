# Memory grows during a finality pause beside Litecoin

> Partly replaced by [Which known issues beside Litecoin are really the node's](../limits-of-an-unmodified-node.md).

**Found by** a model, by reading. It is still open.

**Cause.** The mirror keeps the record of every unfinalized block in memory, at about 350 bytes each. That is 200 kB a day with 150 s blocks, and 60 MB at 2 blocks a second.

**Designs.**

- A limit on the mirror's blocks would stop the relay between miners, and mining must continue in a pause.
- Smaller records would pass the test, but memory would still grow.
- Reading records from the store would fix it. That needs a stored index by height, timers that a probe or restart can suspend without a write per block, and error handling at about 70 lookups, which include those that decide votes.

**Attempt, not merged.** A prototype of 56 lines evicted the records of pivot blocks more than 256 below the tip, and read them from the store on demand. The growth fell to 30 bytes per block, which passes the test. It was not tested further, and has these faults by reading:

- The pivot chain's hashes stay in memory, so memory still grows.
- A start loads and rewrites every record, so its peak is unchanged.
- A failed store read is a panic in the lookups that decide votes, and every unknown hash from a peer costs a store read.

A complete fix was judged a greater risk than the growth.

**Test.** `open_defect_memory_does_not_grow_in_a_finality_pause`, which is expected to fail.
