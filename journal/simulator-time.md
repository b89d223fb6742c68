# Time for computation in the simulator

> Partly replaced by [One simulator host for both chains](one-simulator-host.md).

## Problem

Twelve processes on one core did not recover from a burst of 6 s, and 200,000 seeds had shown nothing of it: computation took no simulated time, and a sync only
delayed the frames after it. Once syncs, verifications and signatures became jobs, a host that completes them at once would also have hidden every
completion that is taken for granted.

## Model

A call of the engine runs at once, and the node is then busy for its cost divided by its share of a core. Inputs queue meanwhile. Measured CPU time would be more exact,
but a seed would not replay, so the costs are constants:

| Work | Cost | Source |
|---|---|---|
| A call; a frame at each end; a byte of it | 15 µs; 10 µs; 10 ns | Estimates. Decoding and hashing took 2.6 µs per transfer in a profile of 626f18d. |
| A new transaction; one from a client | 10 µs; 8 µs more | That profile's mempool and RPC shares |
| A store read; a write; a byte | 2 µs; 5 µs; 4 ns | Estimates from its 28 µs of storage per transfer |
| A BLS verification; a signature | 1.25 ms; 0.4 ms | `agreement-speed.md`; an estimate |
| A verification job | The engine's own estimate | |

The sum is 86 µs per transfer at 400 a second, where processes of 626f18d took 116 to 181 µs on a loaded machine. Work on data in memory, such as a reorg, is not charged, so the model is optimistic.

A job has its effect halfway to its completion, so a crash falls before or after it. A sync covers only the batches before its request. Chain verification gets the time that the engine and the votes leave.

## The collapse

Measured in the simulator with `overload_figures 0.083 FACTOR`: 12 nodes, 20 blocks and 400 transfers a second, a burst from 8 to 14 s, traffic until 42 s. One seed each; the results are sensitive
to small changes. Before the burst the p99 wait is 1.5 to 2.0 s.

| Product at | Factor | p99 wait at 38 to 42 s | Longest checkpoint gap | Blocks per transfer |
|---|---|---|---|---|
| abd4bfc: syncs block the engine | 4; 6 | 31 s; 45 s | 20 s; 22 s | 5.1; 7.4 |
| 3bd980b: syncs are jobs | 4; 6 | 1.1 s; 16 s | 7.8 s; 21 s | 2.5; 5.2 |
| 5b1a6b0: a transfer is stored once | 6; 15 | 1.2 s; never | 12 s; 34 s | 2.7; 8.6 |
| dbdaae6: verifications are jobs | 6 | never | 29 s | 3.8 |
| f4a970e: a saturated node refuses clients | 6; 15 | 49 s; never | 7.8 s; 24 s | 1.8; 2.6 |

The first row ran a draft of the simulator without jobs, and the second that of 1865660. "Never" is not within 60 s after the traffic. The simulated clients repeat each refused transfer
separately, and keep sending later nonces.

## Cost

100 seeds took 54 s of CPU at 626f18d and 71 s at 0e744a5, which also has leases, side by side at a load average of about 50. The profile is still flat.

## What it changed in the checks

| Symptom | Cause | Change |
|---|---|---|
| Stalls in 19 of 2,000 seeds; the ones traced had twins | A signer discarded its repaired guard because members had just heard its stopped twin. | 5b1a6b0 repeated the repair. It was removed once such a report only suspended the signer. |
| Seed 2541: final without a certificate | The honest nodes stopped after a checkpoint's write and before its report, so none emitted the event. | The observer reads such certificates from the restarted node. |
| A planted vote before its sync's completion passed | It does harm only if a whole quorum loses the block within one sync. | `UnsyncedVote` checks the disk at every Prepare. Seed 30 showed that it must exempt one with a prepare quorum, which needs no blocks (rule A6). |
| The planted missing guard passed 15 minutes of search | It needs a proposer that loses its guard before any member has its proposal. | That is now a fault of its own. |
| By reasoning | A node can enter a term before it reports the previous one's end. | The fault budget follows executed heights. |

Slow nodes also lose power directly after an acceptance, a finality report, a signature or a restart.
