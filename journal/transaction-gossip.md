# Transaction gossip: push at a low rate, announce and request at a high one

> Partly replaced by [A burst is pushed, and only a sustained rate is announced](gossip-bursts.md).

## Problem

Every transaction was pushed on every link. Concurrent blocks each fetched the same missing transactions from a different peer, and a node that missed one block fetched whole bodies.

## Options

Measured in the simulator with `gossip_figures`: four sites up to 100 ms apart, 2 blocks/s, one seed. "Push" is the earlier gossip, selected by an infinite `max_transaction_push_rate`.
Copies and bytes are per node and transfer; the bytes include all other messages.

| Nodes; links | Transfers/s | Mode | Copies | Bytes | Frames per node and second | Wait p50; p99 (s) |
|---|---:|---|---:|---:|---:|---|
| 60; 16 | 1,200 | Push | 9.89 | 1,573 | 101 | 1.20; 2.52 |
| | | Announce | 1.00 | 306 | 136 | 1.82; 3.09 |
| 60; 6 | 1,200 | Push | 3.73 | 585 | 41 | 1.26; 2.41 |
| | | Announce | 1.00 | 208 | 81 | 1.99; 3.26 |
| 200; 6 | 300 | Push | 3.90 | 649 | 28 | 1.29; 2.59 |
| | | Announce | 1.00 | 233 | 68 | 2.07; 3.21 |
| 200; 6 | 11 | Push | 3.88 | 1,005 | 19 | 1.42; 3.41 |
| | | Announce | 1.00 | 609 | 31 | 1.59; 3.53 |

Announcing costs frames and 0.6 to 0.9 s of the wait under load. So a node pushes below 256 transactions a second, which is more than twice the deposits' peak, and announces above.
The threshold is an estimate of where the duplicates' decoding costs as much as the requests' frames. It was not measured on processes, and at six links it may be too low.

A spanning tree with repair was not built. Blocks take the shortest paths and would overtake the transactions on a tree, so each block would need the requests anyway.

## Blocks

Gossip, announced blocks and epochs share one table of outstanding requests, and a body in verification can be found by short id. On 12 saturated processes at 20 blocks/s,
a node received about as many transactions as the entry nodes admitted. A fork below the checkpoint is still refused by one locator: a pool with 209 full blocks served no body.

## Links that withhold a transaction in turns

A review kept a deposit from a miner for over 60 s without stake: each new link announced its short id, was asked first, and never answered. A link's own deferral now ends after 3 s, and a new link is asked last.

The same could be done by sending the deposit after an invalid transaction, since the rest of that batch was dropped while other copies were ignored. The batch is now verified to its end, except for pairings.
That makes a forged batch 4.4 times as expensive as a valid one. Requesting the dropped rest from every link was considered, but a new link could win each race again.

Forged batches then showed two more ways to stop a miner's requests: pushed batches held all 16 slots, and a silent link kept the pause for downloads on. Requests now have 16 slots of their own, and the pause is gone.
