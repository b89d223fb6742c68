# Where a node's CPU time goes in `signer-faults` (K49)

## Questions that need 32 cores

The benchmark has 1,000 processes on 24 cores, and smaller networks have spare time and warm caches. What does each node spend its time on there, and what does a vote wait for?

## Method

Commit c41bc631 on processes, in one run on a machine with 32 cores. The build had frame pointers and no link-time optimization. A temporary patch counted each node's frames by their main message, its jobs, and the thread's CPU time of each wakeup.
`perf record -g -e cpu-clock` sampled 10 s of each window. The run had a p99 wait of 7.5 s and medians of 28.2 and 11.7 ms/s, as the release build has.

## The table

Mean ms/s per node: user; kernel. The bursts make windows differ, so that of the restart has a third fewer transfers.

| Cause | Relay: calm | Restart | Malice | Signer: calm | Restart | Restarted itself | Malice |
|---|---|---|---|---|---|---|---|
| BLS | 2.1; 0 | 1.4; 0 | 2.9; 0 | 7.7; 0.1 | 9.5; 0.2 | 7.5; 0.2 | 8.1; 0.1 |
| Ed25519 | 3.0; 0.2 | 2.1; 0 | 3.1; 0.1 | 3.2; 0.2 | 2.2; 0 | 5.1; 0.6 | 3.4; 0.1 |
| Mempool, blocks and execution | 2.2; 0 | 1.7; 0 | 2.2; 0 | 3.1; 0 | 2.3; 0 | 3.2; 0 | 3.1; 0 |
| Voter, leases and links | 0.7; 0 | 0.6; 0 | 0.7; 0 | 3.4; 0.1 | 5.6; 0.1 | 5.8; 0.1 | 3.5; 0.1 |
| Sending: encoding, TLS, TCP | 0.3; 0.7 | 0.3; 0.6 | 0.3; 0.6 | 0.7; 2.2 | 0.8; 2.7 | 0.8; 3.6 | 0.7; 1.9 |
| Receiving | 0.7; 0.2 | 0.6; 0.1 | 0.6; 0.2 | 1.3; 0.4 | 1.6; 0.6 | 1.7; 0.8 | 1.2; 0.5 |
| Handshakes | 0.1; 0 | 0.1; 0 | 0.1; 0 | 0.1; 0 | 2.3; 0.8 | 6.1; 1.5 | 0.1; 0 |
| Store and guard | 0.3; 0.7 | 0.3; 0.6 | 0.5; 0.9 | 0.4; 1.2 | 0.4; 0.9 | 0.6; 1.6 | 0.5; 1.0 |
| Allocator and page faults | 0.9; 0.2 | 0.9; 0.2 | 1.0; 0 | 1.6; 0.3 | 2.2; 0.2 | 2.0; 1.0 | 1.7; 0.1 |
| Event loop, wakeups and the rest | 2.0; 0.8 | 1.6; 0.7 | 1.9; 0.8 | 3.2; 1.3 | 3.3; 1.7 | 3.0; 1.8 | 2.7; 1.2 |
| The test network's wrapper, and the counters | 0.6; 0.2 | 0.4; 0.1 | 0.6; 0.2 | 1.2; 0.3 | 1.5; 0.4 | 1.6; 0.5 | 1.1; 0.3 |
| **Total** | **12.8; 2.9** | **10.1; 2.5** | **13.7; 2.9** | **25.8; 6.2** | **31.6; 7.6** | **37.5; 11.7** | **25.9; 5.2** |
| Idle cores, of 24 | 3.3 | 2.4 | 2.9 | | | | |

**The floor** is the cryptography that the protocol needs: 111 signatures at 18 µs, a pairing of 1.4 ms per checkpoint, and for a signer 3.5 pairings and 3.5 signatures of 0.4 ms. That is 3.4 ms/s for a relay and 8.3 for a signer, by calculation.

The counts, per node and second, over whole windows:

| | Relay: calm | Restart | Malice | Signer: calm | Restart | Malice |
|---|---|---|---|---|---|---|
| Voluntary context switches | 49 | 42 | 47 | 105 | 87 | 86 |
| Frames with a block | 6.8 | 8.1 | 9.4 | 9.1 | 13.4 | 13.5 |
| With a certificate | 3.8 | 1.4 | 1.6 | 7.4 | 2.9 | 3.3 |
| With only pushed transactions | 4.1 | 5.1 | 3.9 | 9.1 | 11.0 | 9.0 |
| With their ids, requests and responses | 8.6 | 3.7 | 7.4 | 17.6 | 6.1 | 16.0 |
| Of lease proofs | 1.5 | 1.6 | 1.6 | 9.3 | 28.1 | 10.9 |
| Among those, requests to sign (0.5 by design) | | | | 2.1 | 9.2 | 2.6 |
| Heartbeats | | | | 30 | 39 | 31 |
| Queries for pivot times | | | | 0 | 12.2 | 0 |
| Jobs of the guard; syncs of the store | 0; 0.5 | 0; 0.4 | 0; 0.4 | 5.1; 1.0 | 11.0; 0.4 | 4.5; 0.5 |
| Timers that send, mostly the delays between sites | 14 | 13 | 13 | 22 | 17 | 18 |

Two of these should be near zero: the requests for transactions ([gossip-bursts.md](gossip-bursts.md)), and the excess requests to sign a lease.

## After the change to gossip

The same method, with the limits of 718c7b63 and without the later changes to leases. **This machine was slower:** off peak the unchanged build took 6.3 ms/s for a relay, against 4.2 above, and the hypervisor took about a core.
So the table shows a machine past saturation, with fewer checkpoints, and does not compare with the first.

| Cause | Relay: calm | Restart | Malice | Signer: calm | Restart | Restarted itself | Malice |
|---|---|---|---|---|---|---|---|
| BLS | 1.3; 0 | 1.2; 0 | 2.5; 0 | 5.8; 0.1 | 7.1; 0.1 | 5.6; 0.1 | 8.7; 0.1 |
| Ed25519 | 3.7; 0.4 | 2.3; 0 | 3.5; 0.1 | 3.8; 0.4 | 2.4; 0.1 | 5.8; 0.9 | 3.7; 0.1 |
| Mempool, blocks and execution | 2.1; 0 | 2.0; 0 | 2.6; 0 | 2.6; 0.1 | 2.4; 0 | 3.4; 0 | 3.2; 0 |
| Voter, leases and links | 0.7; 0 | 0.7; 0 | 0.6; 0 | 3.7; 0.1 | 4.7; 0 | 5.1; 0 | 4.2; 0 |
| Sending, receiving and handshakes | 1.1; 1.0 | 1.3; 1.1 | 1.1; 0.7 | 2.2; 2.9 | 4.8; 3.8 | 8.9; 5.4 | 2.4; 2.7 |
| All else | 3.4; 2.9 | 3.8; 2.3 | 4.2; 2.4 | 5.2; 4.2 | 5.8; 2.9 | 6.6; 5.6 | 6.7; 2.8 |
| **Total** | **12.3; 4.3** | **11.3; 3.4** | **14.5; 3.2** | **23.3; 7.8** | **27.2; 6.9** | **35.4; 12.0** | **28.9; 5.7** |

The unchanged build ran next on that machine. Each figure is of one run:

| | c41bc631 | With the change |
|---|---|---|
| Requests and responses for transactions at calm peak, per second: relay; signer | 9.0; 14.1 | 0.9; 1.1 |
| Median relay; median signer, ms/s | 13.0; 29.8 | 12.2; 29.5 |
| Wait, p50; p99 | 5.4; 14.2 s | 4.9; 12.8 s |
| Wait in the calm window, p99 | 7.0 s | 15.4 s, with one height of four round changes |
| Cores that the hypervisor took | 0.8 | 1.3 |

The frames are gone, and the wait differs by less than the noise. The same benchmark took 7.5 s on one machine and 14.2 s on another, so only runs on one machine compare.

## The regression against b94fd333

In three alternating runs, b94fd333 had a p99 of 9.9, 6.1 and 8.0 s and c41bc631 of 6.5, 9.4 and 7.5 s. **So these runs detect no regression of the wait,** but their ranges overlap, and one run of each build missed the limit of 10 s during the malice. The CPU time differs: 25.6 against 27.9 ms/s for a signer, and 10.7 against 12.2 for a relay.
Signed lease proofs are new since b94fd333. By the counts they cost a calm signer about 3.5 ms/s and a relay about 1, which covers most or all of both differences. That is an attribution, and no bisection was run.

## What a vote waits for

With 3 idle cores, any burst fills the machine. 222 transfers cost 1,000 nodes about 10 core-seconds, and a certificate about 3.
A thread then gets its equal share of a core, so **a step takes the collector's CPU time divided by that share**. A collector handles 201 votes at 80 µs and sends about 300 frames at 30 µs, which takes about 1 s at 25 ms/s. The slowest heights have such steps, and no round change.

Another run, on a slower machine that was past saturation (p99 27 s), had the change to gossip and timed the hand-offs between threads. These are means in ms at calm peak, for the two halves of the signers:

| Wait | Default time slice | 0.7 ms |
|---|---|---|
| Until the guard's thread runs | 10 | 4 |
| The guard's signature and sync | 3 | 3 |
| Until the event loop takes the result | 41 | 39 |
| Until a thread for admission runs, at its lower priority | 70 | 14 |
| A Commit vote after the first of its site: median; p90 | 181; 628 | 163; 617 |

So the disk is not the cause, and the event loop's share of a core is.

## What failed

| Attempt | Result |
|---|---|
| A short time slice for signers, as in [restart-load.md](restart-load.md), now side by side at full size | No gain in the votes, and 2% more CPU time. It only reorders threads that are within their share. |
| `SCHED_BATCH` for all nodes | Void: the hypervisor took 4 to 7 of the cores. The p99 was 39 s. |

Control traffic grows past saturation. In the void run, a signer got 16 fork reports, 13 votes and 40 heartbeats a second at calm peak, against 0, 2 and 30.

## What stands in the way

| Target | Obstacle |
|---|---|
| 6 ms/s for a relay, and 10 at 230 transfers a second | Cryptography alone takes 5.3 ms/s at 111 a second, and so about 8.7 at 230. Half of Ed25519 is the decompression of two points. The rest is spread over about 50 wakeups, each with cold caches: a lone `Status` takes about 120 µs. |
| 15 ms/s for a signer | Cryptography takes 11.2, and the kernel 5.9 more. |
| A p99 of 4.5 s | The machine needs idle cores during bursts. With them, 350 nodes have a p99 of 3.2 to 4.1 s without a fault. |

2,000 nodes were not run: at 230 transfers a second they need more than 32 cores.

These remain, with their estimated gain in ms/s. None is built.

| Change | Relay | Signer | Why not |
|---|---|---|---|
| No periodic heartbeats | | 3.3 | The receiver computes their validity, so it needs a new wire version, and `can_stop` needs other evidence. |
| Two copies of each certificate, in place of 3.8 and 7.4 | 0.5 | 1.5 | They repair a selective collector and a dead member. |
| A cache of decompressed senders' keys | 0.4 | 0.4 | It needs our own batch equation for Ed25519, on which the validity of blocks would depend. |
| One combined pairing per evidence, during malice | 0.5 | 0.5 | Little gain |
| No pairing for the lease of a relay without clients | 0.3 | | The finalizer and the initial sync ask for it. A test network's samples would too. |

## The benchmark after these changes

Release builds alternated on an otherwise idle machine. In the first pair, the cores waited 888 and 357 s for the hypervisor, against at most 6 s in the others.

| | c41bc631 | b76bb583 |
|---|---|---|
| Wait, p99 (s) | 75.9; 7.0; 9.3 | 54.4; 7.0; 9.3 |
| Median signer (ms/s) | 30.5; 27.6; 27.6 | 28.7; 26.5; 26.7 |
| Median other node (ms/s) | 13.8; 11.9; 11.8 | 12.8; 11.1; 11.2 |

The wait is unchanged, and nodes use 4 to 6% less CPU time. Two runs of each build missed the scenario's limit of 10 s in a window.
