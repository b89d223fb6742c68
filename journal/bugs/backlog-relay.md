# A backlog leaves at the rate of new transfers

## Problem

A node that does not mine relayed an acknowledged backlog at 170 transfers a second: 512 every 3 s. Gossip was also capped at 22,500 a second by its quota, and at 1,024 per peer and round trip.

## Decisions

- **Announce the whole backlog.** Short ids cost 8 bytes, and the receiver pulls at its own pace, so the sender needs no rate. 20,000 transfers were final 1.5 s after finality resumed; new ones took 2.3 s.
- **Up to 16 full requests per peer,** within a window of 0.4 s of the node's capacity. A switch from 8 requests to one at saturation came first, and cut a saturated node's intake to a round trip per request.
- **New transfers cost no quota** while the node is unsaturated. Invalid, known and refused ones are charged as before.
- **The first hop is pushed.** Four of twelve simulated nodes that announced and withheld gave a p99 of 13.2 s, because their own clients' transfers left only in their blocks. Pushing also to silent peers raised the copies from under 1.3 to 1.38 when a third lost power, so those get ids.
- **A checkpoint counts distinct transactions.** Counting those that take effect would need execution before the limit is known. Bodies are read only when their lengths and then their stored segments exceed the limit, and 16 times the limit bounds that work.
  With 3.2 s of block lag and 2.5 s of vote lag, the p99 wait fell from 48 to 61 s to 21.6, 23.5 and 31.0 s. Reading the bodies was itself a long step: with the count of segments, six seeds gave 17.5 to 23.0 s.
  The final code gave 18.7, 21.8, 26.3, 26.9, 27.8 and 29.8 s, so it misses the target of 22 s. A build from half an hour earlier gave 19.0 to 22.3 s on a third machine; whether code or machine differs is not known.
  With a third of the cores both take 41 to 50 s. With little traffic the wait is 18 to 20 s.

Not done: a tree with repair. At 111 transfers a second a deposit still takes about 1 s to reach the miners of 1,000 nodes.
