# The capacity on sixteen machines, and past it

This continues [time-at-capacity.md](time-at-capacity.md), for K52, K53 and K99.

## The question that 32 cores cannot answer

Sixteen nodes at 50,000 transfers a second need 36 cores, 66 GiB and 110 GB of disk, so one machine holds them only with a sleep in place of the signatures, a short delay and few accounts.
Which limit refuses clients on sixteen machines with 4 cores, 10 million accounts and the 180 s delay, while half of their cores are idle? And what do they hold once that is fixed? The smallest size is that of the scenario: 16 machines, and one for the clients.

## Method

Figures are measured on processes, on three clusters of that size, in release builds without LTO. Each is one run. A *short run* has `scenarios/throughput.toml` with a million accounts, a delay of 8 s, no fault and 40 or 50 s of traffic.
Those had temporary counters, and a switch for each change. The hypervisor took 3 to 17% of the mean machine's time and up to 52% of the worst one's, differently in each run.
**That noise exceeds most effects, so no change has a gain of its own that these runs prove.** The counters show the causes, and each change has a deterministic test.

## The limit

A node needs 32 µs per transfer at 75,000 a second, of which signatures take 14. Four cores thus allow 126,000 a second, and 280,000 with signatures alone. A machine that loses half of its time allows 63,000.
Blocks hold 208,000. Checkpoints hold 118,000 per height: 148,000 a second at 0.8 s, and 75,000 at the 1.6 s of the overload below.

## The table

The mean entry node, in ms per second, of 4,000. The first two columns are seconds 10 to 40 of short runs at 75,000. The others are from the long run below.

| | c41bc631 | After | Long, 50,000 | Long, 75,000 |
|---|---:|---:|---:|---:|
| Taking effect per second | 51,000 | 69,000 | 50,000 | 44,000 |
| Engine: computing; waiting for a core | 479; 144 | 469; 114 | 438; 91 | 525; 109 |
| Ledger and mempool: the same | 396; 120 | 404; 104 | 349; 79 | 453; 96 |
| Signatures for admission: the same | 919; 735 | 1,082; 581 | 773; 385 | 616; 418 |
| Signatures for blocks | | 37 | 63 | 249 |
| The whole node | 2,294 | 2,369 | 1,979 | 2,195 |
| Idle; waiting for the disk | 1,163; 10 | 1,330; 13 | 1,521; 19 | 1,398; 14 |
| Taken by the hypervisor | 382 | **93** | 296 | 233 |

The second column had quieter machines, so it does not measure the changes. The inclusion monitor's search took 1% of the engine's time and its wait for the job another 1%, so I left it.
A node received each id 5.8 times, and executed each transfer 1.6 times.

| The long run: deposits sent in seconds | Offered per second | Wait: median; p90; p99 | Not credited at second 760 |
|---|---|---|---|
| 0 to 145 | 50,000 | 3.9; 5.3; 7.1 s | 0 of 14,771 |
| 145 to 325, which fall due in the overload | 50,000 | 5.8; 17.5; 21.2 s | 0 of 18,383 |
| 330 to 540, by the 100 busiest senders | 75,000 | Infinite | 8,108 of 10,189 |
| The same, by the others | 75,000 | 12.3; 52.3 s; infinite | 277 of 10,242 |

**Why the last were last.** They waited for others. Machines were a third idle, and the busy senders' nonces were blocked behind those that had entered at a slow machine. [The bug's entry](bugs/slow-entry-node-blocked-every-sender.md) has that cause.

## Short runs at 75,000

| Variant | Taken from the worst machine | Taking effect per second: seconds 5 to 40; 30 to 40 | Blocked in seconds 30 to 40 | Kept |
|---|---:|---|---:|---|
| c41bc631, two runs | 49%; 30% | 53,000; 47,000 and 48,000; 26,000 | 468,000 and 574,000 | |
| A: a backlog limit of 400,000, blocked transfers count, own shard first | 43% | 42,000; 43,000 | 397,000 | Only the last part |
| A, and a slow node pushes its clients' transfers to two peers | 52% | 49,000; 35,000 | 394,000 | No: blocks took twice as long |
| A, a slow node relays nothing, and gossip yields only if most links have a queue | 52% | 49,000; 55,000 | 327,000 | No |
| A, and a slow node refuses all clients | 47% | 53,000; 55,000 | 251,000 | No: healthy nodes refused in bursts |
| B: A with 479,000, ids on arrival, verification without the event loop, and the generator's retry at another node | 28% | 55,000; 47,000 | 369,000 | Without that limit |
| B with the old generator | 8% | 67,000; 71,000 | 83,000 | |
| B with the narrower yield | 22% | 63,000; 55,000 | 137,000 | No |

- **Verification without the event loop.** A thread took its next batch only after the loop had seen the last one end. The loop's steps take tens of milliseconds at this rate.
- **Own shard first.** With a backlog, every transfer is overdue and in every shard, and the rank gave concurrent blocks the same ones: two blocks of 2,000 held 2,000 distinct transfers in the test.
  The preference ends after 30 s, since a reviewer (a model) showed that a censor's range would otherwise keep a smaller share for good.
- **The generator** now retries at another node. That is an easier workload than before, and its effect is not measured apart from the noise.
- **Wrong guess: a slower node is a better test.** With two nodes on one core each, at 60,000, every variant and c41bc631 took 49,000 to 52,000 a second. Such nodes refuse their clients. The harm comes from a node that almost keeps up.
- Requests alternate with responses since the second cluster, where they had waited 2 s behind them. The long run had strict priority for requests.

In the simulator, one seed of the floods gave the shares of the manual's table. Against 0.4.0, one sender that spreads its nonces leaves 60% (48 to 55), and 5,000 senders leave 90% (82 to 84).
At 20 times the capacity the share is unchanged, and **light senders wait 9.7 s instead of 4.7 to 5.0.** I did not find which change causes that.
With the limit of 70% and the counting of blocked transfers undone, and the limit of a congested node restored, they wait 5.7 s, and 5.1 s with an outage (7.9 before). The one sender then leaves 55%, and the 5,000 leave 89%. The manual has that seed.

## Five nodes at 150,000

The capacity benchmark, on an otherwise idle machine with 32 cores, in release builds that alternated. Each build has its own generator.

| | c41bc631 | ddf1b3a4 |
|---|---|---|
| Final per second | 66,000; 108,100; 98,800 | 87,900; 84,500; 86,500 |
| Accepted of 7.5 million, in millions | 5.1; 6.9; 6.5 | 6.2; 5.4; 6.2 |
| Not final at the end, in millions | 1.8; 1.4; 1.7 | 1.3; 1.4; 1.6 |
| Median wait, s | 19.0; 9.0; 9.6 | 7.7; 8.9; 12.1 |

**The changes gain nothing here.** The worst run is better, and the median is 12% lower, within the old range. The target of 150,000 is missed.
The lower limit on the backlog is the first suspect, since nodes accept less while their engines are under half busy. It also makes an unsaturated node answer 1012 from 70% of its mempool, which LIVE-7 does not allow. [It is undone](bugs/slow-entry-node-blocked-every-sender.md#undone-a-backlog-limit-within-the-mempool), with the counting of blocked transfers.

**That suspicion was wrong.** In a second alternating comparison, e1ee3461 with the limit finalized 79,300, 92,500 and 95,500 a second, and cf61f6a2 without it 91,200, 85,200 and 97,400. The rate does not differ.
Without the limit, nodes accept more than they finalize: 1.6 to 2.3 million transfers were not final at the end, against 1.3 to 1.4 million. The second build also has other fixes.

## What stands in the way

**75,000 a second is missed, and so is 90% of the capacity past it.** The long run offered 50,000 for 330 s and then 75,000 for 210 s. It finalized 44,000 a second of the latter, and 5.1 of 30.9 million accepted transfers were not final at its end.
No gap between checkpoints exceeded 4.6 s. The restarted signer proposed defense four times, and none started.

1. **The busiest senders stall.** The busiest one sends 8,700 a second, and advanced by 35,000 nonces in 230 s. After the traffic it gained 7 to 28 a second, with the same next nonce on the healthy nodes. So the client held most of its gaps.
   My untested guess is the generator: after three refusals a transfer is never redirected again, so each refusal by a trailing node suspends its sender for up to 5 s.
2. **The mempool still fills:** 680,000 were pending from 100 s into the overload. A sender that closes no gap for 4 s leaves the backlog, and its window opens. That rule protects others from parked transfers.
   The next thing to try is to count a sender's old blocked transfers against its own window alone.
3. **A quorum waits for slow signers.** Heights took 1.6 s instead of 0.8, which limits blocks to about 75,000 a second, and delayed the deposits of the earlier load by 15 s.

**Five nodes still fall past their capacity (K53).** One run on 32 cores offered 150,000 a second for 330 s, with a retention of 15 s and terms of 20 checkpoints, on a tmpfs.
They finalized 93,000 a second in seconds 16 to 26, 51,000 in seconds 36 to 56, and 40,600 over the run: about 40% of the capacity. Most cores were idle, and 1.2 million accepted transfers were not final at the end.
No machine was slow there, so the slow entry node is not the only cause of gaps. That run had no counters, and c41bc631 was not run for as long. Its nodes reached 2.3 GiB, and their disks stayed near 12 GB together from the third minute.

## Mistakes

- A run of the first cluster was refused for its duration, and I noticed only when that cluster's time was over.
- Ten million accounts need about 150 s before the start. My first try of the long run allowed 90 s, so the second had 9 minutes of traffic instead of 10.
