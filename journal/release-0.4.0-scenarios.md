# The failure scenarios before release 0.4.0

Unless stated, runs are on processes, with commit 0dde0570, 300 signers and the 180 s delay, once each. [attacks.md](../docs/attacks.md#results) has the runs with 2,000 nodes on 8 machines.
This entry has those on one machine, where they had 20 of 32 cores, beside builds and tests. Waits are p99, beyond the delay.

## `split-votes` under the rules of version 5

| Run | Blocks lag | Votes lag too | Longest gap | Defense |
|---|---|---|---|---|
| 0.3.0, 1,000 nodes, shortened | 7.6 s | 25.3 s | 14.0 s | |
| 2,000 nodes on 8 machines | 7.5 s | 27.9 s | 14.0 s | |
| 1,000 nodes; load 500 to 1,200 | Stopped at 426 s, with 11,518 of 12,333 deposits credited | | | None in the first 180 s |
| 333 nodes, beside `signer-faults`; load 170 to 540 | **41.3 s** | **49.6 s** | **31.7 s** | From 61 s on |

The rules of version 5 did not make the scenario worse: 2.6 s is the difference between one run and a median of three shortened ones.

**Fewer relays change this scenario.** With 30 of them, nine in ten of a miner's peers are lagging signers, so the miners probably hear each other late too. Reorgs reached 14 blocks, against 3, and 291 signers proposed defense, the first 31 s after the lag began.
That is the documented start of defense for a fork that splits the signers for the grace. The next pivot block then took 6.6 s on average, and the proposal 14.1 s. Every deposit was credited. I did not separate the topology from the load.

## `signer-faults` on too few cores

| Run | Cores that it got | Result |
|---|---|---|
| 1,000 nodes; load 500 to 2,250 | 12 to 20 | **A collapse:** 4 checkpoints in 560 s, when I stopped it |
| 333 nodes, beside `split-votes`; load 160 to 540 | Part of 20 | All 36,555 deposits credited. Waits of **26.4 s** in the kill and **21.6 s** in the malice |

- **Priorities did not work.** Linux's autogroups give each terminal session an equal share, so `nice -15` did not protect the run, and builds took 8 of its cores while the links formed.
  Simulator seeds under `SCHED_IDLE` in the run's own session still took 12 to 19% of the cores at a load of 500. Suspend such work instead.
- In the second run, single steps of agreement took 3 to 5 s, also at height 5, before any fault. So its misses measure the machine.
- **The collapse outlasted the other load.** From 390 s on the nodes had nearly all 20 cores, the clients got almost nothing accepted, and finality did not resume in 170 s. A signer was 118 pivot blocks behind a relay.
  The scenario's peak needs about 17 cores by the costs in [lease-collapse.md](lease-collapse.md), so little was left for catching up. Whether it would have recovered is not known.
  BLS had 2% of the nodes' time, so this was not the collapse of lease rounds. The kernel had 22%, the mempool and DAG 17%, the allocator 14%, Ed25519 8% and block sync 5%; no function had over 4%.

## Where the time goes during the malice

My profiles of the run above started a minute late, and missed the malice. So I ran a short form: 300 signers and 33 other nodes on 10 cores, a 20 s delay, peak traffic, no kill, and 35 s of malice.
Neither build has link-time optimization. The first two runs were simultaneous, on different cores. The other three ran in turn, during the pause of a `quorum-loss` run, at a load of 210 to 270.

| Build | Wait: calm; malice | Cores in use | In the malice: BLS; kernel; leases and heartbeats |
|---|---|---|---|
| b94fd333 | 4.5; 11.6 s | 9.2 | |
| 3d3aa086, with about 4 of its cores at first | **58; 49 s**, and 1,067 deposits open at the end | 8.3 | |
| 3d3aa086 | 5.1; 7.5 s | 8.8 | 21; 14; 3.0% |
| b94fd333 | 3.9; 5.7 s | 8.7 | 21; 14; 1.8% |
| 3d3aa086 | 6.7; **15.6 s** | 9.3 | 21; 15; 3.0% |

**I found no local cause, and fixed nothing.** The malice hardly changes the profile, and the two builds differ by about a point, in leases and heartbeats. With the cores 90% busy, one build's waits differ by a factor of two.
The newer build was slower in each comparison, which agrees with the known issue. The starved run is a second case of a backlog that did not clear; b94fd333 was not starved in the same way, so whether that is a regression is not known.

In the simulator, 100 signers with 2% of a core each wait 4.4 and 5.7 s in two seeds. With 33 silent ones that is 7.1 and 13.2 s, with bad shares 12.5 and 14.6 s, and with the scenario's mix 8.8 and 9.5 s.
So silence alone has most of the effect, probably because each quorum then needs the slowest honest signer. The test of the known issue uses that mix.

## The gossip test at its limit

`epoch_sync_does_not_fetch_known_transfers` allows 1.15 copies of each transfer. **It cannot fail intermittently:** five runs, in debug and release builds, gave 1.13579.
But 24 seeds give 1.127 to 1.183, and 13 of them exceed the limit. So any change that shifts its random stream fails it about half of the time.

The margin is not used by what it tests. Of the duplicates in two seeds, 0 and 38 of about 3,000 came with a block's body. The others were the entry node's push of a transfer, and a fetch of the same transfer that another peer had announced.
`node_receives_each_transfer_about_once` has the same limit, and 1.135 to 1.148. Both tests are unchanged.

## `quorum-loss`

With 33 other nodes, all 16,000 deposits were credited, no promise was violated and no defense started. It missed three limits: the first certificate came 11.2 s after the seats' return and 5.25 s after the partition, against 5 s, and the backlog waited 24.8 s, against 10.
The first three heights took 11.4, 6.8 and 4.8 s, two of them with round changes, while the 20 cores were saturated. A build of 0.3.0 had 3.5 s after the partition, and 16.2 s for the backlog in shortened runs.

## `signer-faults` on an idle machine

Commit be7889df had a p99 of 11.2, 10.0 and 10.9 s, alternating with b94fd333's 11.8, 6.3 and 5.7 s ([performance.md](../docs/performance.md#a-third-of-the-committee-fails-at-peak)). An earlier comparison gave 20.8, 7.9 and 8.0 s for c4576773, against 11.2, 6.9 and 6.0 s.
So this release is slower there in five of six pairs. Its signers use 3 to 6% more CPU time and its other nodes 7 to 9% more, on 24 cores that are nearly full. That may be the whole cause, and it is not shown.
The later commit 230b7132 lowers the priority of admission, which may help here, and was not timed on this benchmark.
