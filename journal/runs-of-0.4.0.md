# 10,000 nodes, and 500 machines

## Questions that 32 cores cannot answer

On 32 cores, 2,000 nodes take 28 cores at peak ([large-runs.md](large-runs.md)). Their p99 wait of 6.4 s, against a floor of 3.5 s, then measures the machine as much as the protocol, and 10,000 nodes do not fit at all.

| Run | Question | Smallest size that answers it |
|---|---|---|
| `site-outage` | Is the p99 wait at most 10 s when 500 of 2,000 nodes fail and restart at peak, on machines that are not saturated? | 8 machines with 8 cores |
| The brief's three failures, and `signer-faults`, with the brief's 2,000 nodes | 1,000 nodes saturate 24 cores during the malice. Is the wait of 8 to 21 s there the protocol's or the machine's, and do the failures pass at full size? | 8 machines with 8 cores for each |
| `ten-thousand` | Do waits, traffic and memory hold with five times the nodes, also with 95 seats dead and through the deep fork? Where does the time go? | 32 machines with 8 cores, at the 14 ms/s of a node at peak plus the tunnels |
| A rehearsal of the next | Do ten nodes fit one core, and do the commands, power losses and the partition work as written? | 20 machines with one core |
| `thousand-machines` | Do those figures hold when no two signers share a machine, and every link crosses a network? | 1,000 machines with one core, once |

At most 500 machines were available, so the last run has 500 with two cores and 20 nodes each. No two signers share a machine there either, and 499 of 500 links cross the network.

Two questions remained after those runs:

| Run | Question | Size |
|---|---|---|
| `site-outage` again | On 8 machines, all 500 restarts fell on two, which also held seats of the quorum. Is the p99 wait at most 10 s when they are spread? | 75 machines with 2 cores |
| `throughput` | With a machine each, one of 16 nodes stayed behind at 25,000 transfers a second, before the fetch queue. Do all keep up now? If so, also at 50,000? 16 such nodes need about 30 cores and 110 GB of disk. | 17 machines with 4 cores, as then |

## Results

Each is one run on processes. In this table, every deposit was credited once, no host was lost, and no promise checker reported a violation. Waits are the p99 beyond the delay, and bold misses the scenario's limit.
[time-at-full-size.md](time-at-full-size.md) has the table of the largest run.

| Run | Machines; cores each | Commit | Waits | Other misses |
|---|---|---|---|---|
| `site-outage` | 8; 8 | 0dde0570 | 8.9 s in all; **13.7 s** when certified in the outage | |
| `site-outage`, with the restarts spread | 75; 2 | 3785db55 | 7.1 s in all; **13.5 s** when certified in the outage | |
| `split-votes`, 2,000 nodes | 8; 8 | 0dde0570 | 7.5 s; 27.9 s while votes lag too | |
| `handoff-reorg`, 2,000 nodes | 8; 8 | 0dde0570 | 69 s, which has no limit: the pool mines in private and displaces 30 blocks, four times | |
| `deep-fork`, 2,000 nodes | 8; 8 | 0dde0570 | 7.3 s | The restored node had **35.1 MiB**, with the stale order of functions. |
| `signer-faults`, 2,000 nodes | 8; 8 | 0dde0570 | **36 s** with 99 seats dead; **39 s** with 99 malicious | |
| `ten-thousand` | 45; 8 | 0dde0570, with a new order of functions | Calm 3.3 s; **8.9 s** with 95 seats dead; fork 7.1 s | Slowest refusal **2.5 s**; memory growth **14 MiB** |
| The rehearsal, 320 nodes with 20 signers | 32; 1 | 9732aecb | 3.0; 3.1; 8.4 s | Only the count of power losses, which needs the full size |
| `thousand-machines` | 500; 2 | 3785db55 | Calm 4.2 s; 4.4 s with 95 seats dead; **10.3 s** in the fork; 3.4 s in the power loss; 5.3 s with 99 malicious seats; 38.7 s across a partition of 35 s | Slowest refusal **1.09 s** |

### Causes

- **Slow machines under a bare quorum.** The hypervisor took 40 to 68% of the time of one or two machines in each group of eight, for minutes. With 250 nodes each, those had 1 to 12% idle time.
  In `signer-faults` exactly 201 seats are left, so every vote waited for the slowest signer of the slowest machine. In one height, 90% of the Prepare votes were signed after 0.8 s, and the quorum formed after 7.4 s.
  `ten-thousand` had the same at 205 seats: 90% after 0.2 to 0.6 s, and the quorum after 1 to 3 s. With one signer per machine and idle time on each, the same fault cost nothing at p99 (4.2 s), and 99 malicious seats cost 1 s.
  So the 8 to 39 s of `signer-faults` are those of saturated machines. That does not excuse them: b94fd333 does better on such a machine, which is a known issue. The malice ran off peak here.
- **`site-outage` on 8 machines** had four sites, so the failed site's 424 relays were all on two machines. Their restart left those 1 to 2% idle for 30 s, and they also held a quarter of the other seats. Two heights took 12 and 11 s.
  **Spreading the restarts did not help,** against my guess. Seven nodes that verify 120 s of peak traffic saturate two cores for 20 s: the median machine had 2% idle time, and the largest signer got 46 ms/s where it had used 120. One height took 12 s, and none in the outage itself over 3 s.
  Both layouts put the failed site's nodes on the machines of the other sites' signers, and the runner has no other. When 2,000 nodes restarted on machines of their own after the power loss, off peak, the p99 wait was 3.4 s.
  A restarted relay reached 61 MiB, and one signer 242 MiB, which was not traced. What would help on shared machines is a cheaper catch-up.
- **10.3 s in the fork** is the miners' gap. While the pool withholds, 0.6 blocks a second are public, and the time to the next pivot block alone had a p99 of 8.3 s. In `ten-thousand` it was 4.7 s. A window of 60 s has about 36 blocks, so its p99 is its longest gap, and the limit of 10 s fails by chance in some runs. It was not changed.
- **The refusal of 2.5 s** was on the slowest machine. The one of 1.09 s was not traced. The 14 MiB of growth are probably a signer on a slow machine: four of the six largest processes were on two of those.
- After the partition of 35 s, signers proposed to start defense, as version 5 specifies for a split of over 30 s.

### Sixteen machines

`throughput.toml` on commit 3785db55, with 4 cores per node and 8 for the clients. The runner added the sites' latency.

| Offered | Result |
|---|---|
| 25,000 a second for 10 minutes, as committed | It passes: all 15,060,000 transfers were final, with a p99 wait of 5.0 s, and every node kept up. A node used 45 µs per transfer and up to 2.5 GiB. |
| 50,000 for 5 minutes | **It fails.** 44,900 a second became final while traffic arrived, and 3.5 of 15 million were not final at the end, among them 7,156 of 30,000 deposits, which the checker of P6 reports. No gap between checkpoints exceeded 2.8 s. |

At 50,000, the nodes accepted everything for 140 s, and then about 35,000 a second, before any checkpoint existed. From 320 to 380 s they accepted under 10,000 a second, and the last transfer at about 430 s, too late for its delay.
A node used only 2 of its 4 cores. The cause is not traced. It began at about 7 million unfinalized transfers, which the benchmark with its delay of 8 s never has: **that benchmark overstates the capacity under the default delay.** No rate in between was run.

### Mistakes

- The report gave 9.97 s for the slowest refusal of `ten-thousand`. That host's clock put the refusal 4 ms before the replay that caused it, so it counted from the one before. The report now allows for the clock error; 2.5 s is recomputed from the records.
- I first read the 3 to 7 s by which most nodes report finality as slow gossip. It is their deferred sync.
- The dry run on 500 machines got its `--start-at` from each machine's clock. Hosts with other settings do not answer each other, so half of them could not verify their clocks. The run repeats the check, and all passed it.
- The order of functions was first traced at a load of 1,500, where the scenarios hardly reached a checkpoint, and that trace was discarded. With the new order the largest relay has 28 MiB.
