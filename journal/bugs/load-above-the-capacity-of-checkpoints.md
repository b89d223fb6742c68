# Nodes accepted more transfers than checkpoints can hold

A model found it while it searched for the cause of a backlog that [did not drain](../engine-cost.md) at 60,000 transfers a second.
In an engine test, checkpoints of 4,096 transactions finalize about 750 a second. Offered 2,000 a second for 150 s, the node refused none, finality lagged by 93 s, and 156,800 were not final 40 s later.

## Cause

Admission read only the node's queue delay and its mempool. A mined transaction left that backlog, although a height makes at most `max_checkpoint_transactions` final, and takes longer under load.

## An attempt that was undone

"Limit admission while full checkpoints fall behind" limited a node to three quarters of the checkpoints' rate while they were full and late. The engine test's lag then stayed below 44 s.
An independent tester (a model) ran it on processes:

| Case | With the limit | Without |
|---|---|---|
| A pause ends with one full checkpoint and one with about 70 receipts. The idle node is then offered 500 transfers a second. | 48 to 79% refused, in five of six runs | None refused |
| 500 a second, below the capacity, and a partition of 60 s | 2,918 and 6,465 refused | None refused |
| 2,000 a second at the default delay of 180 s | A lag of 122 s after 400 s, and growing | Not run |

Full and late checkpoints also follow every pause, and they describe the load of one confirmation delay ago. So the limit refused ordinary loads after an ordinary fault, and met an overload a delay too late.
The old bug loses nothing, and needs a sustained load above `max_checkpoint_transactions` per height.

## The fix: measure heights, and limit blocks

The capacity is `max_checkpoint_transactions` per duration of a height, and every height measures that duration, full or not. So the limit is known a delay before an overload reaches the checkpoints. One long height is a pause and is ignored. Rule S19 has the terms.

The limit applies to blocks, and only through the backlog to clients. The excess then waits in the mempool, where rank lets a light sender pass it, and not in the chain, where everyone waits.

| Option | Why not |
|---|---|
| A window of mined, unfinalized transactions (Little's law) | It refuses during every pause, and admits a burst of a whole delay. |
| A leaky bucket of admitted transactions | A peer's flood fills it and refuses all clients, while blocks still overfill the checkpoints. |
| A fixed size per block | Blocks are a Poisson process, so a load of 80% would queue for seconds. |

Engine tests, 150 s of load, checkpoints of 4,096, frames that take 1 s:

| Offered per second | Delay | Accepted per second | Longest lag | Before |
|---:|---:|---:|---:|---|
| 2,000 | 2 s | 953 | 19 s | All accepted; 93 s |
| 2,000 | 60 s | 692 | 12 s | Not run |
| 600 | 2 s | All | 24 s | All |
| 400, with a partition of 60 s | 2 s | All | 83 s | The first attempt refused thousands |

A miner that ignores the rule can still fill the checkpoints (K57). In `open_defect_miner_that_ignores_the_capacity_of_checkpoints_delays_no_deposit`, the longest wait after 100 s is 37 s, and 9 s with a limit that it does not reach.
A checkpoint covers a prefix of the ledger order (P5), so a later deposit waits for all of those transfers. A fix must make such blocks invalid or skip their excess, which changes what is executed and certified. It was not built.
