# Relay: push against announce, and batch delay against wait

## Problem

A node that does not sign may use 6 ms of CPU a second. On 100 processes at 11 deposits/s (overloaded machine) it used 9.5 ms/s, with 39 wakeups
and about 45 socket writes a second: 31% kernel, about 25% BLS, 9% Ed25519, and the rest spread thinly over code that runs with cold caches after each wakeup.
Most frames carried a single transaction: at 11 a second, a 100 ms batch is hardly a batch.

## Options

Measured in the simulator (`relay_figures`: 500 nodes, 4 sites up to 100 ms apart one way, 11.1 deposits/s, 300 s, one seed, 1 s checkpoint interval). "Pushed links" is how many links get a frame
when the batch timer fires; the other queues wait for the next block, certificate or heartbeat on their link.

| Outbound links | Batch delay (ms) | Pushed links | Frames per node and second | Wait p50 (s) | p99 (s) |
|---|---|---|---|---|---|
| 4 | 0 | all | 89.7 | 0.98 | 2.88 |
| 4 | 100 | all (baseline) | 46.6 | 1.11 | 2.98 |
| 4 | 400 | all | 32.9 | 1.22 | 3.11 |
| 4 | 100 | 2 | 28.7 | 1.28 | 3.11 |
| 4 | 200 | 2 | 27.3 | 1.33 | 3.14 |
| 4 | 200 | 1 | 25.6 | 1.37 | 3.14 |
| 4 | 200 | 0 | 24.1 | 1.45 | 3.15 |
| 3 | 100 | 2 | 21.5 | 1.34 | 3.05 |
| 3 | 200 | 2 (chosen) | 20.2 | 1.39 | 3.13 |
| 3 | 400 | 2 | 19.1 | 1.45 | 3.25 |

Alone, pushing to two links saves 38% of the frames, the longer delay 5% more, and one outbound link fewer 26% more. Together they cost 0.28 s at p50 and 0.15 s at p99.
The p99 barely moves because it is the tail of the exponential wait for a block (2.3 s), during which a transaction has time to spread.

Wrong guess: I expected a longer delay alone to be enough. At 400 ms it still sends 32.9 frames, and is slower than pushing to two links.

Pushing to no link is nearly as good while blocks flow, but then a transaction moves only with heartbeats during a gap between blocks, which is when it matters. Two links cost 3 frames a second.

The floor is blocks and certificates: each crosses nearly every link, because the two ends usually learn of it within one link delay of each other.
An announcement of an average block is about 170 bytes, so announcing a hash and pulling the header would send the same number of frames and add a round trip.
