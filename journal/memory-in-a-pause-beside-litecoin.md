# Memory grows during a finality pause beside Litecoin

**Found by** a model, by reading. It is still open, and no fix was built.

**Cause.** The mirror keeps the record of every unfinalized block in memory, at about 350 bytes each. That is 200 kB a day with 150 s blocks, and 60 MB at 2 blocks a second.

**Designs.**

- A limit on the mirror's blocks would stop the relay between miners, and mining must continue in a pause.
- Smaller records would pass the test, but memory would still grow.
- Reading records from the store would fix it. That needs a stored index by height, timers that a probe or restart can suspend without a write per block, and error handling at about 70 lookups, which include those that decide votes.

The last was judged a greater risk than the growth.

**Test.** `open_defect_memory_does_not_grow_in_a_finality_pause`, which is expected to fail.
