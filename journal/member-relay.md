# Relay from the members

## Problem

Blocks and certificates crossed nearly every link. Once two of each node's three peers were members ([peer-trust.md](peer-trust.md)), a member had about 14 relay links, and received ten copies of each.

## Options

Commit 27ba5c0 has the variants and the program that measured them.
Measured in the simulator: 45 signers among 300 nodes in four sites, 2 blocks and 11 deposits a second, a 3 s delay, means over 8 seeds. The waits are beyond the delay, over windows of 12 s without faults and 20 s around a fault, so compare rows and not absolute values.
"Killed" is a third of the nodes. "Withheld" is a third of the members that announce no block and send no certificate to other nodes.

| Relay | Frames per node and second | Block copies: signer | Block copies: other | Certificate copies: signer | Certificate copies: other | p99 (s) | p99, killed (s) | p99, withheld (s) |
|---|---|---|---|---|---|---|---|---|
| Flooding, random peers (before) | 20.8 | 3.5 | 4.6 | 3.7 | 5.0 | 5.03 | 5.27 | |
| Flooding, two members | 21.5 | 9.3 | 3.5 | 10.2 | 4.9 | 3.94 | 4.97 | 3.44 |
| Certificates to subscribers only | 18.6 | 9.3 | 3.5 | 4.3 | 2.6 | 3.99 | 4.86 | |
| And blocks from trusted links to subscribers only | 14.9 | 2.5 | 1.8 | 4.3 | 2.6 | 3.95 | 4.37 | |
| And both ends of a link between members subscribe (chosen) | 15.7 | 3.2 | 1.9 | 6.0 | 2.7 | 4.03 | 4.36 | 3.64 |
| And a subscription wherever something new arrived in the last 30 s | 19.2 | 6.3 | 3.0 | 7.2 | 3.9 | 3.87 | 4.28 | 3.55 |
| Members flood among themselves; the first sends a block to all members | 15.7 | 6.0 | 1.8 | 4.3 | 2.6 | 4.07 | 4.93 | |
| Members flood among themselves; one subscription per node | 12.9 | 4.3 | 1.0 | 2.9 | 1.0 | 5.02 | 5.19 | |

One copy per node costs a second at p99, so a node gets two. Subscribing both ends costs 0.8 frames, and keeps a member that nobody drew from being a dead end for blocks.
The adaptive subscription gains about 0.1 s for 3.5 frames, and was dropped. Repair is the `Status` every 2 s, and a subscription on every relay link once the lease is 3.5 s old.

Wrong guess: the first figures had a p99 of 8 s in every variant, and I bisected for a regression. The consumer's node did not sign and nobody queried it, so it synced its disk every 6 s (R2).

## On processes

`scenarios/relay-failure.toml` on 6 machines, alternating with release 0.2.0 (43bdc43). The new binary also had [the idle-cost changes](idle-cost.md), a faster agreement and link-time optimization.

| Run | Checkpoints in 30 s off peak | CPU off peak: signer (ms/s) | CPU off peak: other (ms/s) | p99 off peak (s) | p99 after the kill (s) | Longest gap between checkpoints after it (s) |
|---|---|---|---|---|---|---|
| Flooding | 25 | 30.7 | 9.5 | 9.4 | 6.3 | 2.6 |
| Members | 35 | 23.8 | 6.7 | 6.2 | 5.1 | 3.5 |
| Flooding | 30 | 31.0 | 8.9 | 5.3 | 5.0 | 2.3 |
| Members | 37 | 24.4 | 6.8 | 3.7 | 5.0 | 3.1 |
| Flooding | 29 | 29.5 | 8.1 | 5.5 | 6.5 | 1.8 |
| Members | 37 | 24.7 | 6.9 | 3.7 | 4.6 | 1.9 |

Medians and ranges of those runs:

| Measure | Flooding | Members |
|---|---|---|
| Wait before the peak, p99 | 5.5 s (5.3 to 9.4) | 3.7 s (3.7 to 6.2) |
| Wait after the kill, p99 | 6.3 s (5.0 to 6.5) | 5.0 s (4.6 to 5.1) |
| CPU off peak, median node that does not sign | 8.9 ms/s (8.1 to 9.5) | 6.8 ms/s (6.7 to 6.9) |
| CPU off peak, median signer | 30.7 ms/s (29.5 to 31.0) | 24.4 ms/s (23.8 to 24.7) |
| Sent after the kill, median node that does not sign | 60 KiB/s (53 to 64) | 23 KiB/s (18 to 24) |
| Sent after the kill, median signer | 92 KiB/s (74 to 103) | 213 KiB/s (193 to 225) |
| Memory, largest node that does not sign | 27.3 MiB (27.2 to 30.4) | 29.4 MiB (29.4 to 29.8) |

The cost is the members' upload, which more than doubles at peak. It is bounded by `max_inbound_peer_count`.

A second cost showed late: miners now depend on the members for their blocks. In the full-size `split-votes`, where only the signers receive blocks up to 5 s late, the p99 wait rose from 9.0 to 18.3 s, with 12 distinct tips instead of 7.
That run also had other changes.

In the simulator, with 30 signers among 100 nodes, the same lag and a 20 s delay, the relay explains a small part. Means over 8 seeds:

| A block from a trusted link goes to | Wait, p50 (s) | Wait, p99 (s) |
|---|---|---|
| Subscribers | 5.38 | 7.9 |
| Subscribers and untrusted links (chosen) | 5.03 | 7.6 |
| Every relay link | 5.03 | 7.3 |

The figures on processes above predate this change, which adds frames between nodes that do not sign.

### The cause of the `split-votes` regression

That change was not enough. Of a node's three links two went to members, and the third did so three times in ten. With 0.7 links per node among themselves, the other nodes formed only small trees,
so nearly every block reached a miner through a lagging member. Miners forked, and the pivot chain grew at half its rate. The simulator's case above did not show it.

One run each of 248 processes with 75 lagging signers, on 5 cores that builds also used. The count of pivot blocks does not depend on that load as the waits do.

| Outbound links | Pivot blocks | All blocks | Mean wait for a pivot block |
|---|---|---|---|
| 3 | 59 | 213 | 2.0 s |
| 3, and a bootstrap node that is no member counts as an untrusted link (not kept) | 58 | 188 | 2.0 s |
| 4, with that change | 108 | 214 | 1.2 s |

Four links are the default now. The last two rows ran side by side: the fourth link raised a signer's CPU time from 14.0 to 15.2 ms/s, and another node's from 4.3 to 5.3, with 14% more blocks.
Drawing the third link only among nodes that do not sign would connect them too, but by paths of about the square root of their number. It was not built.

1,000 nodes on 32 idle cores with a 30 s delay, three alternating runs; `docs/attacks.md` has the command. The new build had the short time slice of [restart-load.md](restart-load.md).

| Measure | 43bdc43 | Four links |
|---|---|---|
| Wait while blocks lag, p99 | 7.3, 8.0, 7.2 s | 8.2, 7.6, 7.3 s |
| Wait while votes lag too, p99 | 28.3, 27.2, 28.7 s | 25.1, 26.1, 25.3 s |
| Longest time without a checkpoint | 15.2, 14.3, 14.3 s | 12.8, 14.6, 14.0 s |
| CPU of a signer | 28.6, 25.9, 27.1 ms/s | 24.2, 23.0, 25.0 ms/s |
| CPU of another node | 7.1, 6.6, 6.8 ms/s | 5.6, 5.9, 6.1 ms/s |

With 1,000 other transfers a second, 20 signers and 20 other nodes on 5 cores of a busy machine, alternating, seeds 1 to 3. The earlier 31.6 and 40.0 s were of 100 signers and a 180 s delay, which was not run again.

| Measure | 43bdc43 | 4aaeb2c |
|---|---|---|
| Wait while blocks lag, p99 | 8.2, 12.2, 16.7 s | 10.4, 9.0, 8.9 s |
| Wait while votes lag too, p99 | 30.7, 31.6, 30.2 s | 28.4, 30.1, 26.1 s |

While votes lag, a height is four delays of 3.1 s, and the slowest deposit waits for two heights, the block lag and a block.

## Links between members

They have no periodic frame while checkpoints advance, except a ping after 120 s of silence, which needs no TCP keepalive and works in the simulator too. Rule G7 needs to know whether another process with a key is alive, so two links to one key are pinged after 10 s.
A survivor redials a dead member every 8 s instead of every 2 s, and the restarted side dials at once. Delaying the first dial of the higher key by 8 s, as a prototype did, would keep half of a restarted signer's links closed for that long.
