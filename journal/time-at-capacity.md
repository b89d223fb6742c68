# Where the time goes at the capacity

Figures are measured on processes: the [capacity benchmark](../docs/performance.md#throughput) on an otherwise idle machine with 32 virtual cores, in release builds without LTO.
Two builds alternated three times in each comparison, and each comparison had a machine of its own.

The commit "Trace the phases of sampled transfers and the time of each thread" has the instrumentation, and the next commit removes it. It logs one transfer in 512 at each step on each node, and each job.
Its `scripts/time_table.py` reads the threads' computing and waiting from `schedstat`, and samples their state for the disk. It misses threads that live for less than a second.

## The limit

| Bound | Count | Transfers per second |
|---|---|---:|
| **Blocks** | 10 a second of 3 MiB, at 151 bytes per transfer, without a repeat | **208,000** |
| CPU | 32 cores for five nodes, at the library's [20.5 µs](vector-verifier.md#measured) per signature on a busy machine and 0.9 µs for the rest | 299,000 |
| Checkpoints | 131,072 per height of four messages, of 75 ms each | 437,000 |

Nodes admit 110,000 to 130,000 a second and finalize about 110,000 until their mempools are full. That is 1.9 times the least time per transfer. **The target of 150,000 is missed.**
The least wait is about 0.6 s: 0.1 s each for gossip, the next block and its spread, and 0.3 s for a height. A burst of 200,000 adds 1.9 s at 100,000 a second.

## The table

Each column is the run with the median rate. *Before* is 0dde0570. The last column also has the larger jobs.

| | Before, 100,000 offered | After, 100,000 | After, 150,000 |
|---|---|---|---|
| Final per second | 76,800 | 91,700 | 102,300 |
| Not final at the end | 714,867 | 0 | 1,594,301 |

The phases are in seconds: the median, p90 and p99, then the mean of the 1% with the longest wait. They count only credited transfers, so they understate the first and the last column.

| Phase | Before, 100,000 | After, 100,000 | After, 150,000 |
|---|---|---|---|
| Due, until sent | 0.18, 4.15, 8.36; 2.29 | 0.04, 0.96, 2.16; 1.72 | 1.70, 6.96, 11.68; 6.32 |
| Admitted | 0.10, 0.53, 1.29; 0.27 | 0.09, 0.26, 0.60; 0.33 | 0.15, 0.43, 0.77; 0.41 |
| In a block | 2.04, 6.80, 10.43; **8.94** | 1.57, 2.51, 3.51; **3.33** | 2.07, 6.21, 11.73; **10.32** |
| That block at all nodes | 0.38, 0.89, 1.24; 0.50 | 0.13, 0.26, 0.60; 0.34 | 0.25, 0.60, 0.94; 0.40 |
| Executed for the last time | 0.31, 1.12, 3.10; 0.64 | 0.13, 0.49, 1.32; 0.49 | 0.23, 0.82, 1.48; 0.69 |
| Certified, beyond the delay | 0.95, 1.67, 2.15; 0.94 | 0.72, 1.06, 1.40; 0.10 | 0.86, 1.34, 2.08; 0.51 |
| Credited | 0.35, 0.45, 0.71; 0.25 | 0.26, 0.46, 0.78; 0.24 | 0.38, 0.56, 0.64; 0.17 |
| **Wait** | 6.46, 11.30, 13.48; 13.82 | 3.26, 4.90, 6.29; 6.54 | 7.14, 14.64, 18.01; 18.83 |

The threads of a signer are in percent of one core, as the mean of the four. Sending is computing here, on loopback.

| Thread | State | Before, 100,000 | After, 100,000 | After, 150,000 |
|---|---|---:|---:|---:|
| Engine | Computing | 52 | 38 | 49 |
| | Waiting for a core | 5 | 9 | 6 |
| | Waiting for the ledger's job, or running it | 10 | 2 | 4 |
| | The rest: waiting for an input | 33 | 51 | 41 |
| Ledger and mempool | Computing | 50 | 46 | 58 |
| | Waiting for a core | 5 | 7 | 5 |
| | In a job, waiting for a forked thread or a lock | 5 | 4 | 8 |
| | Waiting for the engine to take the result | 15 | 12 | 13 |
| | The rest: waiting for work | 25 | 31 | 16 |
| Signatures, frames and syncs | Computing | 183 | 205 | 215 |
| | Waiting for a core | 70 | 76 | 81 |
| | Disk | 3 | 3 | 3 |
| Store | Computing; disk | 3; 1 | 4; 2 | 3; 1 |
| RPC | Computing; waiting for a core | 8; 8 | 7; 7 | 8; 8 |

Neither the engine nor the ledger's thread was sampled on the disk for 1% of the time. At 150,000, the job's 71% are 34 for admission, 27 for execution, 5 for selection and 4 for observing bodies. Reorgs undid 42,000 of the 130,000 executions a second.

**Why the last were last.** They wait for others. At 100,000 they were due in seconds 45 and 46, after two bursts, and a third were from the two busiest of a million senders.
Such a sender's nonces enter at four nodes, so it advances with the slowest node's queue of clients, and its rank then puts it last in full blocks. At 150,000, the busiest sender had 68% of the slowest 1%.

## The fall after fb9802b5

[The job's entry](state-job.md#on-an-idle-machine) found 65,000 to 90,900 a second where a draft had 90,600 to 94,800.

**Wrong guess: the windows of nonces.** The draft is not in the history, but a34cd7e5 has its steps, and neither the windows nor the generator's retries. It falls too:

| 100,000 offered | Final per second | Not final at the end |
|---|---|---|
| a34cd7e5 | 64,900; 93,800; 90,200 | 1,226,707; 83; 377,128 |
| 0dde0570 | 70,300; 66,500; 91,000 | 1,146,324; 1,093,647; 338,657 |

So the network has two states, and a run enters the slow one by chance. That does not show that the draft had the fault; its three runs may have been lucky.

**A link's queue held 65,536 announced ids, and dropped the rest.** In a burst, a node trails its peers by more. It then lacks some nonces of every busy sender, so those senders are blocked in its mempool.
Blocks bring the missing transfers only after a round trip and their verification. They then spread in 0.6 s instead of 0.14, which deepens the reorgs, and gossip yields to them, which drops more ids.
In the next comparison, three runs of 0dde0570 dropped 10,000, 37,000 and 89,000 ids a second, and finalized 92,000, 76,800 and 75,700.

The first four changes were compared together, for lack of time on the idle machine. Each has a counter of its own.

| Change | Counter | Before | After |
|---|---|---|---|
| A link's queue holds 262,144 ids | Dropped ids per second | 10,000 to 89,000 | 0 |
| The excerpt's limit grows with the blocks | The engine follows blocks itself, % | 2 to 7 | 1 to 2 |
| A vote does not block the engine during a job | The engine waits for that, % | 7 to 8 | 0 |
| Fingerprints are prefetched | Storing blocks, % | 8 to 9 | 7 |
| All four | Final per second | 75,700; 92,000; 76,800 | 91,100; 91,700; 91,700 |
| | Not final at the end | 1,061,701; 0; 714,867 | 251,406; 0; 0 |
| | Deferred by a refusal | 478,757; 0; 439,987 | 0; 0; 0 |

The window's rate stays near 92,000 also when every transfer becomes final, because the bursts of seconds 44 and 45 are credited after it.

**Jobs of 32 batches instead of 8,** alone, at 150,000 offered: 106,200, 102,300 and 83,000 against 62,500, 88,800 and 75,900. The mempools filled later. I expected the wait for the engine to fall, and it did not.
This change is not measured at 100,000. Neither rate is measured with the [lower priority of admission](bugs/flood-starved-the-signers.md).

## What stands in the way

One signer in the run of 102,300, in thousands:

| Seconds | 10 | 15 | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|
| Admitted per second | 125 | 133 | 79 | 118 | 125 | 133 | 94 | 72 | 61 | 57 |
| Taking effect per second | 108 | 92 | 115 | 110 | 92 | 82 | 85 | 49 | 18 | 14 |
| Ready | 209 | 277 | 86 | 112 | 75 | 106 | 183 | 28 | 10 | 49 |
| Pending | 221 | 380 | 226 | 254 | 405 | **674** | 653 | 719 | 806 | 880 |
| Limit on the backlog | 1,416 | 1,298 | 841 | 976 | 1,051 | 1,059 | 1,065 | 865 | 556 | 1,004 |

1. **Past the capacity, blocked transfers fill the mempool.** The entry nodes' queues drift apart by seconds, and the faster nodes admit nonces behind the gaps. The mempool holds 670,000, and the limit on the backlog is mostly higher, so the windows of nonces seldom close.
   From then on nodes evict to the overflow table, and the rate falls to under half, in all six runs. A limit below the mempool's size is the next thing to try. It changes who is refused, so it needs the floods' seeds, and I did not try it.
2. **The ledger's thread saturates near 130,000 a second.** Its job and the wait for the engine take 84% at 104,000. Beyond that, admission must be [partitioned](state-job.md#distance-from-the-roofline).
3. **Blocks.** A third were full at 100,000, with 1.15 copies of a transfer, so they hold about 180,000. A miner's shard gets a block every 0.4 s on average, and at random.
4. **Heights** take 0.7 to 0.9 s at this load, so checkpoints hold 145,000 to 190,000 a second.

The engine's thread spent 17% of its time in the inclusion monitor, in a profile of four nodes at 70,000 a second. That was not changed.

## An upgrade under load

Four signers of b94fd333 took 8,000 skewed transfers a second for 45 s, with a delay of 4 s. From second 15, one was replaced by this release every 4 s, two of them after `SIGKILL`. The chain stayed at protocol version 4.
All 360,000 transfers were accepted, the slowest after 0.35 s, and each node's certificates have 360,000 receipts. That is one run, on processes.
