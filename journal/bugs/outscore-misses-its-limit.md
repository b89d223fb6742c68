# A censor's empty blocks narrowed the honest shards (N192)

**Found by** a CI run on 619cee82: in `outscore-small`, `windows.defended.excess_wait_s.p99` was 8.644 s, and the limit is 8 s. Release fac1b692 missed it in 2 of 64 runs.
The slowest deposits were submitted during the peak, and honest blocks kept arriving.

## Cause

It is the product, and not a gap in honest mining. In a model of the scenario in the simulator, five honest blocks in a row held 5 to 21 transfers each, while the late ones stayed excluded for 3 s.

Rule L16 shards the senders once bodies would otherwise carry over 512 transactions a second. It estimated that rate as the ready transactions times *all* blocks per second.
The censor mines 60 empty blocks a second, and its side chain makes them look concurrent. So at the peak each honest block took a small part of the senders, and the rest waited up to 4 s to be in every shard.

## Fix

The invariant is that only repeats which can occur justify a wait. An empty block repeats nothing, so the estimate counts only nonempty blocks, and the next one.

| Simulator, 40 seeds, p99 wait from 10 to 22 s | Mean | Worst |
|---|---|---|
| Before | 4.4 s | 6.9 s |
| After | 2.2 s | 3.0 s |

Both rows have the corrected consumer of the next section. The scenario and its limit are unchanged. A censor that puts a transaction into each block can still add those 4 s on a chain with more than 2 blocks a second, as L16 says.

## A wrong lead

The first model waited up to 10.7 s, and its consumer's node seemed to stall for 5 s at a time. A node without a key reports checkpoints only every 6 s unless a client queries it, and the simulator's consumer did not.
It now does. So earlier simulated waits with such a consumer, which include those of `SignerFaults`, were up to 6 s too long. The limits of those tests are unchanged, and have that much more slack.

**Test.** `empty_blocks_do_not_narrow_the_shard_of_an_honest_block`.
