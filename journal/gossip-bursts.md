# A burst is pushed, and only a sustained rate is announced (K49)

Replaces the threshold of [transaction-gossip.md](transaction-gossip.md), which had not been measured on processes.

## Problem

At the 111 transfers a second of `signer-faults`, every transaction should travel whole. [The counts](time-per-node.md) showed that a relay got 8.6 frames a second with short ids, requests and responses, and a signer 17.6.
A fifth of the traffic arrives in bursts, each with 2 s' worth in 0.25 s. One second with 256 transactions made the rate *high* for 3 s, on all nodes at once, about every 10 s. A link's own limit of 256 had the same effect.

So each burst added frames when the nodes had the most signatures to verify. A frame costs a node 100 to 200 µs with cold caches, and a duplicate transaction about 2 µs (estimated from the profile).

**Invariant.** A node announces only when the mean rate is high. A burst within that mean adds few frames.

## Design

The rate is a leaky bucket, which drains at 256 a second and holds 512. A link's limit has the same two values. A flood is still announced from its first tick.

| Option | Outcome |
|---|---|
| 512 a second, in bursts of 1,024 (718c7b63) | It gains more at 230 a second, and **fills slow links**, as a review (by a model) predicted. Reverted. |
| A bucket that starts empty | Two tests of `gossip.rs` had 1.16 copies for their limit of 1.15. It now starts full, which is the old behavior for a node that starts. |
| A window for pushes, so that fast links could push up to about 1,000 a second, where the CPU times break even by estimate | Not built. Pushes have no acknowledgement, so it needs a new wire version. |

**Wrong guess:** I calculated that five copies of 512 transfers a second fit a downlink of 600 kB/s. Nodes with more links than the mean get more copies.

## The cost on slow links

In the simulator: 12 nodes with downlinks of 600 kB/s, 18 s of traffic, one seed. Each cell has the copies per transfer, the longest queue and the p99 wait.

| Outbound links; transfers/s | Before | 256, in bursts of 512 (kept) | 512, in bursts of 1,024 |
|---|---|---|---|
| 4; 500 | 1.2; 0.09 s; 2.5 s | 1.6; 0.14 s; 2.4 s | 4.9; 5.3 s; 3.1 s |
| 8; 300 | 1.5; 0.08 s; 2.3 s | 5.4; 0.14 s; 2.2 s | 7.8; 0.14 s; 2.4 s |
| 8; 500 | 1.4; 0.36 s; 2.3 s | 2.4; 0.76 s; 2.5 s | 8.8; 4.5 s; **15.2 s** |
| 8; 100, and 1,000 more in 0.25 s every 6 s | 3.0; 0.42 s; 1.9 s | 4.6; 0.98 s; **3.4 s** | 9.4; 1.9 s; **7.2 s** |

So the kept design still costs 1.5 s in the last row.

## Results on processes

The two builds ran **at the same time** as separate networks on one machine with 32 cores, with the sites and traffic of `signer-faults`, no fault, a 10 s delay and 58 s of peak. Each row is one pair.
Both builds had counters and no link-time optimization, and that machine was about 40% slower than the one of [the table](time-per-node.md), so only the figures of one row compare. The bucket started empty.
Each cell has the figure before and after. CPU time is that of the median node, and the counts are means per node and second.

These rows have the limits of 718c7b63.

| Transfers/s; nodes; signers | Relay: ms/s | Frames in | kB sent | Signer: ms/s | Frames in | Block copies at a relay | Wait, p50 (s) | Wait, p99 (s) |
|---|---|---|---|---|---|---|---|---|
| 111; 350; 100 | 20.6; 19.2 | 25.8; 21.9 | 51; 56 | 40.3; 38.7 | 83; 73 | 7.3; 8.3 | 1.92; 1.87 | 4.1; 3.7 |
| The same, another seed | 21.6; 20.1 | 28.0; 22.5 | 49; 56 | 42.1; 40.6 | 86; 73 | 8.2; 8.7 | 1.99; 1.93 | 3.2; 4.1 |
| 230; 250; 70 | 34.3; 28.5 | 43.2; 25.5 | 81; 123 | 58.3; 48.8 | 123; 82 | 8.4; 9.3 | 2.12; 1.83 | 3.4; 3.7 |

The new build happened to mine 6 to 14% more blocks in all three pairs, which costs CPU time and shortens the wait. The p99 of so short a run is its longest gap between blocks.

**The kept limits** ran in the same way on a third machine, which the two networks saturated. That caps the signers' CPU time, and explains the waits. The bucket started empty here too.

| Transfers/s; seed | Relay: ms/s | Frames in | kB sent | Signer: ms/s | Frames in | Wait, p50 (s) | Wait, p99 (s) |
|---|---|---|---|---|---|---|---|
| 111; 1 | 22.4; 21.2 | 30.3; 21.8 | 72; 94 | 36.7; 35.8 | 91; 82 | 9.5; 8.9 | 15.2; 13.5 |
| 111; 2 | 21.4; 20.5 | 28.6; 23.6 | 71; 95 | 37.7; 37.5 | 115; 103 | 9.5; 9.2 | 19.3; 19.3 |
| 111; 3 | 21.2; 19.7 | 24.6; 18.4 | 63; 83 | 39.4; 37.7 | 88; 79 | 7.2; 6.7 | 13.4; 13.7 |
| 230; 1 | 33.6; 29.9 | 39.1; 22.7 | 78; 149 | 49.5; 47.8 | 118; 84 | 10.2; 10.6 | 21.1; 20.4 |
| 230; 2 | 33.3; 32.3 | 39.5; 29.5 | 87; 160 | 49.7; 48.7 | 116; 95 | 7.7; 7.9 | 17.5; 14.7 |

So at 111 a second a relay saves 4 to 7% of its CPU time and 17 to 28% of its frames, and sends 30% more bytes. A signer saves 1 to 4%. No change of the p99 wait is detectable.

## Tests

`bursts_at_a_low_mean_rate_add_few_frames`, in the simulator: 600 transfers in 250 ms raised a node's frames from 44.7 to 62.9 a second before, and may now add a tenth at most.
`pushed_copies_do_not_fill_a_slow_downlink` has a p99 wait of 9.7 s with the limits of 718c7b63, against its limit of 5 s. `transaction_rate.rs` has the bucket's cases.
