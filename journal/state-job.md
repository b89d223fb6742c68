# The ledger and the mempool in a job

This builds the design of [voter-thread.md](voter-thread.md), and replaces its sections "Designed, not built" and "Batches in consensus".

Figures are measured on processes: the capacity benchmark's five nodes in four sites, with 36 s of skewed traffic, on 16 cores of a shared machine with a load average of 40 to 130.
Release builds without LTO, and one run each. Except in the first run, a sleep of 14 µs stood for each signature, since the real ones need 32 cores. [Performance](../docs/performance.md#throughput) has the runs on an idle machine.

## Problem

Offered 100,000 transfers a second, nodes accepted 88,000 and finalized 56,000, with the voter's thread 67 to 84% busy. A log of every limit, once a second, showed the order of events:

1. At 80,000 a second all was executed, but **half of the blocks were full**, with 1.4 copies of each transfer.
2. **A nearly full checkpoint made every signer read its bodies from the store,** to count the distinct transfers (W8). That was 10% of the thread, in steps of over 100 ms before a vote. A height took 1.1 to 1.5 s.
3. In the first burst the thread saturated, and a block stayed unacknowledged for 1 s. Rule S17 then limited the backlog to about 130,000, and clients were refused.
4. A refusal leaves a gap in a sender's nonces. The busy senders, most of the traffic, stayed blocked to the end of the run.

So the thread's mean load misled: it was saturated in the burst, and partly idle in the collapse that followed. **Wrong guess:** rule S19, which never limited a block.

## Invariant

One thread owns the ledger and the mempool at a time. A job has them, with an excerpt of the DAG that fails on what it lacks. Any other use waits for the job, or runs it if it has not started.
So no answer depends on when a job runs, and the voter, the inclusion monitor, the RPC and the adversary are unchanged. The simulator's random runs force jobs on three seeds of seven.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| How does gossip find a transaction meanwhile? | The mempool's two tables by hash are behind locks. A stale answer only costs a request or a verification. | A second index on the voter's thread, fed by a log of changes. It does the same work twice, half of it on that thread. |
| How does a job read the DAG? | A trait, which the DAG and the excerpt both implement. An update that is too large for an excerpt runs as before. | A plan per step, as first designed. A reorg would take two round trips, and the recovery would exist twice. |
| Do the monitor and the voter wait? | Yes. It costs 4% of their thread's time at 95,000 a second, 15 ms per wait. | Retrying later, which each caller would have to learn. |
| When is a node busy? | When the work's estimated cost exceeds a tenth of the time. | A cost per job: at a high rate most batches are small, and all would run inline. |
| Which thread? | One of its own, with huge pages for its arena. | Any thread of the pool, which spreads the tables over ten arenas. |

## Each step

| Step | Offered per second | Final per second | Voter's thread, µs per accepted transfer |
|---|---:|---:|---:|
| Before | 100,000 | 55,900 | 13.5 |
| Fingerprints for W8, narrower shards, prefetched gossip | 100,000 | 58,600 | 11.3 |
| The job | 100,000 | 88,400, of 90,100 offered in the window; p99 wait 7.9 s, no refusal | 6.1, and 4.8 in the job |
| Hashes apart from values in tables; blocks of 3 MiB | 150,000 | 81,200: about 110,000 until the mempool was full, then a collapse | Not separable |

- **Fingerprints.** The DAG keeps 8 bytes of a keyed hash per transfer of each large unfinalized body. The run had 34 heights instead of 26. Short ids would let a miner forge collisions, and whole hashes take four times the memory.
- **Shards.** With more ready transfers than a block holds, shards narrow to the miners' own ranges, and free space is filled from ranges that fall behind. Copies fell from about 1.4 to 1.2; they were not measured apart from the other changes.
- **Blocks of 3 MiB.** Ten blocks of 2 MiB a second hold 115,000 at 1.2 copies, which explains the wait of 7.9 s. A scenario with large checkpoints now gets the largest blocks. A new chain's default stays, since the inclusion rules' figures rest on it.
- **Frames** of 16 KiB are decoded on other threads, which was 13% of the voter's thread after the job. Evicted bodies are freed there too (8%), and announced ids are checked in batches (21% before, 13% after).
  With those, that thread took 5.3 µs in a run beside a full test suite. It includes 5% for blocks whose excerpt was too large, which happens with blocks of 3 MiB.

On an idle machine with 32 cores and real signatures, three runs each, alternating. fb9802b5 is the branch with all of these steps, and with jobs from 4,000 transfers a second.

| Build | Offered per second | Final per second | Wait, p99 | Voter's thread, cores |
|---|---:|---|---|---|
| b94fd333 | 100,000 | 36,002; 38,416; 42,624 | | |
| fb9802b5 | 100,000 | 90,781; 94,786; 90,572 | 6.4; 7.4; 6.7 s | 0.32 to 0.41 |
| fb9802b5 | 150,000 | 73,044; 85,281; 86,897 | | 0.28 to 0.44 |

At 100,000, a height took 0.63 s, and the second run ended with 23,437 transfers not final. At 150,000, nodes accepted 111,000 to 135,000 a second, and a height took 0.85 s. Half of the cores were idle.
The benchmark's window is offered 98,800 a second, so **the milestone of 100,000 is missed by 4 to 8%.** I take the difference for the backlog of the window's last bursts, since two runs ended with all transfers final. That is not traced.

## What failed

- **Admission before blocks.** My first slice admitted up to 4,096 transfers before it stored a block. The old order, blocks first and one batch at a time, is back for nodes that are not busy.
- **Jobs from 4,000 transfers a second.** In the simulator's 15-fold burst, on twelve nodes that share one core, waits were normal from second 58 with jobs and from second 51 without. Three seeds missed the test's limit.
  A job gains nothing without a spare core, and costs wakeups and the execution of every block. Jobs now start at about 20,000 a second. A node of that load on one core is not measured. I first blamed the narrower shards, which changed nothing there.
- **A whole body whenever most of it is missing.** A block that repeats one transfer 7,000 times then cost 1.9 MB instead of one transfer, and a signer trailed a flooded miner by 144 blocks. The rule counts distinct transactions.

## Catching up

A follower was paused for 60 s in `scenarios/capacity-catch-up.toml`, with 70,000 transfers offered a second. Afterwards it fell further behind, at a third of a core.
For each old block it asked for the layout, then for the transactions by short id, and only then for the body. Peers keep 400,000 transactions by short id, a few seconds' worth, so the second step delivered nothing, and the links' windows shrank.
It was five times as fast once its rate had been low for 30 s, which turns layouts off. Then gossip resumed, and with it the layouts. That fits the nodes that stayed behind in [engine-cost.md](engine-cost.md#sixteen-machines-and-the-node-that-stays-behind), whose logs are lost.

A body is now fetched whole if the node holds almost none of it, and most layouts are skipped until one is useful again.
The next run showed two further costs. A node that trails learns the headers from offers, so it verified the bodies that later certificates covered, and put them into its mempool. And each status executed the blocks that were about to be final. Both are gone.

| Build | Final per second | Current after |
|---|---:|---|
| With the job | 35,000, on a saturated machine | Never |
| With whole bodies | 45,000, on a saturated machine | 54 s |
| With both further changes | 70,000, all that was offered | 21 s |

The loads differ, so the rows do not isolate a change. The last run missed the scenario's p99 wait: 8.9 s against 5. No node panicked in these three pauses, which leaves that known issue unexplained.

## Distance from the roofline

The roofline without signatures is 0.9 µs on a machine about twice as fast. The job takes 4.8 µs, and saturates at about 125,000 a second.

| Part of the job | µs |
|---|---:|
| Admission after the signature | 1.3 |
| Admission before it | 1.2 |
| Execution, and returning undone blocks | 1.7 |
| Selection, and observing bodies | 0.5 |

Its profile is flat, and mostly waits for memory. **150,000 a second is missed.** It needs three things, none built:

- Admission on several threads, by sender. The eviction order, the reservations and the index by recipient span all senders.
- Heights of under 0.75 s, or larger checkpoints. At 131,072 per checkpoint, a height of 1 s allows 118,000 a second.
- No collapse when the mempool fills with blocked transfers. Jobs then took up to 430 ms, a third of it in the overflow table, and the voter waited for them.

## Batches

**On the wire: not retried.** Gossip's lookups are an eighth of the voter's thread, which is no longer the limit. [Batches](batches.md) would not change the job's work.

**In consensus: not built.** They would remove admission on all nodes but the entry node, and the selection: about 2.4 of the job's 4.8 µs. The profile thus supports the review's estimate of about 200,000 a second.
But the limit on checkpoints binds first, and partitioned admission would gain the same without a change of consensus. They would also replace the mempool, on which the attack figures rest.

## On an idle machine

32 cores, 100,000 offered a second, alternating with b94fd333. Each cell has three runs.

| Build | Final per second | b94fd333 beside it | Not final at the end, of 5,005,000 | Deferred by a refusal | Deepest reorg |
|---|---|---|---|---|---|
| fb9802b5, a draft of this design | 90,800; 94,800; 90,600 | 36,000; 38,400; 42,600 | 0; 23,437; 0 | None | 4 to 6 |
| 858302fa | 90,900; 88,200; 65,000 | 35,900; 31,000; 38,700 | 307,795; 380,551; 1,123,640 | 0; 34,347; 654,651 | 8 to 16 |

**The later build is worse.** [The cause](time-at-capacity.md#the-fall-after-fb9802b5) is none of the following guesses. It has the windows of nonces, the reservations, the generator's new retries and the new inclusion rules.
The slowest run had the most refusals, which points to the windows, but the first had none and still left a backlog. The two comparisons ran on different machines, and b94fd333 was also a tenth slower on the second.
