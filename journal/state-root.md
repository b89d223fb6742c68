# The state root

## Problem

Checksums find a changed row, but not a missing or extra one, and a snapshot needs a certified root. A tree that is updated with every transfer
costs time on the engine's thread. A root once per term can be computed from a store snapshot on another thread.

## Decisions

**When.** The state is frozen at the handoff, where the election state is smallest: the checkpoint, one stake table and an announcement. The root is certified
after the middle of the term. With terms of 2 checkpoints that still leaves one height for the job.

**Restarts.** A snapshot does not survive the process. The first two options were rejected by reasoning and not built.

| Option | Cost |
|---|---|
| Keep the frozen files of the store | A second manifest, and a model of it in every store implementation |
| Reverse the receipts | Stake transactions have none, and each backend would need its own code |
| **Undo rows while the job runs** | One read for each changed row, only until the root is complete |

Execution waits at 2 million undo rows, which bounds the memory of a restart.

**Leaves.** A leaf is a chunk of 4,096 rows and not an account, which hashes each byte once. The price is that a proof of one balance needs its whole chunk.

**Threads.** The job has its own queue. In the queue of transaction verification, each part would wait for the backlog, and the undo rows would grow with the load.

**Sync.** A node that already holds a term's last certificate skips that term's root, so a sync hashes the state once and not once per term.

## Measurements

On processes: debug build, 4 signers and 1 relay, 1 million accounts, 28 deposits/s for 45 s, delay 3 s, load average about 50 on 32 cores. One run each, at the same time.

| Term length | Roots | Wait p50 | Wait from the pivot block, p99 | Median signer CPU | Median signer memory |
|---|---|---|---|---|---|
| 100,000 | 0 | 0.74 s | 0.97 s | 56 ms/s | 50 MiB |
| 16 | 3 | 0.73 s | 0.80 s | 92 ms/s | 55 MiB |

So a root costs about 0.6 s of CPU per million accounts. The p99 of the whole wait, 9.5 and 10.4 s, says nothing here: traffic began while the nodes
were still loading the genesis, for 12.3 and 10.9 s.

## A wrong guess

The first attacker sent a false root to half of the members, as a variant of equivocation. A search of 100 s found no seed in which it exposed the planted bug
`state-root-not-validated`; half of the seats are no quorum. It now sends the false root to all.
