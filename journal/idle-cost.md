# The CPU time of an idle node

## Problem

Off peak, a node that does not sign should use 4 ms/s and a signer 12. Release 0.1.0 used 7.6 and 23. Both targets are still missed.

## Profile

`perf` on 200 processes, 30 of them signers, with site latency, after [the relay from the members](member-relay.md). The machine was busy, so every figure is about a fifth too high.

| Part, ms/s | Other node | Signer |
|---|---|---|
| BLS | 2.15 | 8.0 |
| Ed25519 | 0.42 | 0.5 |
| Kernel: sockets, sleep and wakeup | 0.85 | 3.7 |
| Kernel: disk | 0.13 | 1.1 |
| Tokio | 0.52 | 1.6 |
| All other code | 2.6 | 8.5 |
| Total | 6.7 | 23.4 |

No function outside BLS has more than 3%. Each wakeup starts with cold caches, so a pairing takes 1.9 ms instead of 1.0, and functions of ten instructions appear in the profile.
With 300 signers and only 100 other nodes, a signer still used 16.6 ms/s, 6.3 of them for BLS: agreement costs more than relay.

`strace` showed 41 calls of `epoll_wait` a second for 12 frames. About a third returned for nothing: Tokio's wheel wakes early for a timer beyond 64 ms, and again at a deadline that has since been postponed.
The test network's shaper adds a wakeup for most frames that a node sends.

## Attempts

Three networks of 200 nodes ran at once on 8 cores, one of them the control, for 60 s. Each cell has the results of three machines, for the median node. Commit 1cec511 has the variants.
Block counts differ by up to 30% between runs, and the median of 30 signers depends on who has drawn them, so a signer's changes under 10% are noise.

| Change, alone | Other node: CPU | Signer: CPU | Wait, p50 (s) | Kept |
|---|---|---|---|---|
| A `timerfd` in place of Tokio's timer | −6, −8, −8% | −5, −15, −14% | +0.03, −0.06, +0.09 | Yes |
| Transactions from a member are pushed only to subscribers | −7, −10, −7% | −13, +2, −1% | +0.15, +0.13, +0.01 | Yes |
| Members poll for a lease from an age of 1.7 s, not 0.9 s | −1, 0, +8% | +11, −5, −1% | −0.02, −0.24, −0.17 | Yes, for its frames |
| Members forward no certificate to members | +2, +10, +8% | +5, +13, +5% | −0.09, −0.17, −0.14 | No |
| `Status` every 6 s toward a peer without a subscription | +5, 0, −1% | −2, −6, +8% | −0.04, −0.01, 0 | No |
| A certificate waits for the link's next frame | −4, −2, −9% | −1, +1, −1% | +0.22, +0.24, +0.27 | No |
| `checkpoint_interval` of 1 s | −5, −10, −12% | −9, −16, −10% | +0.13, +0.17, +0.35 | No |
| `checkpoint_interval` of 1.5 s | −25, −21, −22% | −30, −24, −20% | +0.61, +0.40, +0.66 | No |
| The three that were kept, with the member relay, against release 0.2.0 | −33, −31, −25% | −25, −32, −18% | −0.12, +0.29, −0.02 | |
| The first six together, against release 0.2.0 | −38, −30, −33% | −27, −18, −25% | +0.36, +0.28, +0.02 | |

The simulator counts frames exactly, and repeats the block times of a seed. These are means over 4 seeds with 30 signers among 200 nodes. *Spread* is the time from a transaction's first hop to each node.

| Transactions | Other node: frames in | Other node: frames out | Signer: frames in | Signer: frames out | Spread, mean (s) | Spread, p99 (s) |
|---|---|---|---|---|---|---|
| Pushed on any link | 10.5 | 6.4 | 37.4 | 60.5 | 0.39 | 1.11 |
| From a member: pushed to subscribers, and to others with their next frame (chosen) | 9.3 | 4.7 | 34.8 | 60.8 | 0.41 | 1.22 |
| From a member: sent to subscribers only | 8.6 | 3.8 | 33.4 | 60.5 | 0.46 | 1.59 |
| As chosen, and members push to all their members | 8.4 | 4.3 | 40.4 | 63.8 | 0.41 | 1.42 |

So the chosen push costs 0.02 s. The processes' 0.1 s is within their noise: those three runs happened to mine 5 to 19% fewer blocks than their controls.
Without the repair on the other links, the p99 wait with a third of the nodes killed rose from 4.6 to 6.2 s.
The later poll removes 5 of a signer's 96 frames a second. The greatest age of a lease was 2.5 s.

Two later changes were measured side by side: three binaries in one network of 144 nodes, 24 of each role per binary, on a busy machine. Each cell has the median node of three runs, in ms/s.

| Build | Other node | Signer |
|---|---|---|
| Functions ordered by a profile, and our own AVX-512 pairing | 5.41, 5.22, 5.38 | 16.6, 16.0, 16.4 |
| Without the order | 6.04, 5.43, 5.97 | 17.7, 16.2, 16.8 |
| Without that pairing (kept) | 6.56, 6.20, 6.23 | 19.1, 18.4, 19.6 |

So the order saves 2 to 10%, and the pairing about 15%. The pairing was 450 lines of field arithmetic (8ba403c), and was reverted:
the processor would have chosen between two implementations, so one arithmetic bug could split the nodes on the validity of a certificate.

## Memory

Before [the functions were ordered](node-memory.md), in `standard.toml` with 67 nodes, the largest node that does not sign took 29.5 to 29.6 MiB in three runs, against 26.6 for release 0.2.0. Most of the growth is mapped code: the binary's text grew from 28 to 35 MB.
A copy of the same binary took 33.5 MiB, above the target of 32, since the kernel mapped more of that file. Off peak, a node's private memory is 3 MiB.
Unmapping the start-up code would lower the figure and free nothing, so it was not built.

## Why the targets are missed

A checkpoint costs a signer three pairings, three signatures and four syncs, and any other node one pairing. With cold caches, BLS alone takes half of each target at 1.13 checkpoints a second.
The rest is about 100 µs for each frame. Only fewer checkpoints or one copy of each block would close the gap, and each adds half a second or more to the wait, which comes first.
Not tried: summing the absent members' keys instead of the present ones.

Wrong guess: I expected the signers to gain most from the end of their 28 heartbeats a second. Serving 12 subscribers took most of that back.
