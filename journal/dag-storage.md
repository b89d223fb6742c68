# The block DAG in bounded memory

## Problem

A three-day pause leaves 520,000 unfinalized blocks. Memory, the cost per block and the time to open must not grow with
them, also when a 70% miner chooses the shape. Any prefix of the unsynced batches must be a consistent DAG whose pivot
times are lower bounds.

## Design

- Records are keyed by arrival index, so all writes except the hash index are near the end of a table. Three write-back
  caches (1.9 MiB in total; 3.75 MiB for the figures below) sit in front of the store. There is no separate code path for old blocks, so a test with a
  cache of zero bytes exercises the same code as a pause does.
- A new block can change only the GHOST decision at which its branch leaves the pivot chain. Weights are kept only there;
  the weight of a pivot block is a suffix sum over pages of 64 heights.
- Liveness is derived from skew-binary jump pointers in logarithmic time. A checkpoint that kills an 86,400-block fork
  takes under 0.1 ms; deletion follows by reference count, 2,048 blocks per call.
- "Is x in the past of p" compares two heights if the pivot chain merged x above the fork. Otherwise each record lists up
  to 8 blocks whose epoch holds it, and the question becomes an ancestor query.
- Pivot time is `completed + (clock - since)`, so a clock tick touches no record. Every batch carries the clock.
- A reorg writes a batch per 1,024 changed records, marked as incomplete; `open` finishes it.

## Options rejected on paper, not built

| Option | Why not |
|---|---|
| Link-cut tree or dynamic heavy paths | Makes a reorg logarithmic, but splaying turns reads into store writes, and the ledger still reads every displaced body. |
| Hysteresis: a deep reorg needs a lead | A miner can hold two groups of signers on two balanced forks, so that no block is eligible for a quorum. |
| Marking dead forks at the checkpoint | Puts time linear in the fork on the finality path. |
| Refusing a block with an oversized epoch | Not objective: a node for which the parent is dead accepts it, and then accepts blocks that the others refuse. |
| References strictly oldest first | With more than 32 leaves and a censor that displaces each honest block, every template picks the same 32. |

## Departures from the starting design

- An oversized epoch makes a block dead, not invalid (W6).
- Deep reorgs are rate limited in time (W9). Unlike hysteresis, every node returns to the heaviest fork, and pivot time
  accumulates on both. In the `deep_reorgs` scenario a block cost 19.1 ms with an interval of 0.25 ms per block (one run),
  and 8.4 and 9.6 ms with 1 ms, which was kept.
- Templates choose references greedily by added blocks (W11).

## Measurements

`cargo bench -p pawl-chain --bench dag -- SCENARIO`: one process on SQLite, empty bodies, AMD EPYC with 32 cores at a load
average of about 25. Ranges are over three runs, or two for `deep_reorgs` and `many_mergers`. The resident size includes
the program and SQLite's 4 MiB cache.

| Scenario | Cost | Peak resident |
|---|---|---|
| `pause`, insert on day 1 / day 3 | 19-23 / 28-34 µs per block | 13.2 MiB |
| `pause`, open with 518,400 unfinalized blocks | 15-16 ms | |
| `pause`, catch-up in 253 checkpoints | 5.4-6.0 s | |
| `pause`, template / required block | 5-7 / 45-58 µs | |
| `sync`, 172,800 blocks and 86,400 checkpoints | 3.8-4.9 s | 11.4 MiB |
| `side_branch` of 86,400 blocks, insert | 24-31 µs per block | 12.0 MiB |
| `side_branch`, template / required block | 22-23 / 42-55 ms | |
| `children`, 20,000 of one parent | 17-20 µs per block | 12.7 MiB |
| `old_references` from a side branch | 55-65 µs per block | 11.6 MiB |
| `shallow_reorgs`, 200 to 400 deep, one per two blocks | 1.5-2.7 ms per block | 7.2 MiB |
| `deep_reorgs`, 50,000 deep | 8.4-9.6 ms per block; one reorg takes 1.7-1.8 s | 13.9 MiB |
| `many_mergers`, side branch of 50,000 blocks | 121-142 ms per block | 11.3 MiB |

## What remains slow

All three need a long fork, and so a long pause.

- `many_mergers`: once 8 forks have merged a block, a reference to it from a side branch walks that branch. An unbounded
  list only moves the cost to the number of mergers. The logarithmic solution is to keep the mergers, which form an
  antichain, sorted in depth-first order and to search them; it needs a search tree per block in the store.
- One deep reorg blocks the caller for about 17 µs per block of the two subtrees.
- Forks just under the 4,096-block threshold of W9 can alternate without limit, at an extrapolated 20-40 ms per reorg.

## Bugs found

- By the property test: a reorg used a copy of its target from before the weights were recomputed, which corrupted the side
  weights when a checkpoint lay inside a side branch.
- By the property test: a live block with a dead dependent did not count as a leaf, so a flood of dead blocks could hide it
  from templates.
- By review: recovery from an interrupted reorg did not resume GHOST at the truncated tip; and a deferred deep reorg also
  deferred shallow ones, which would have kept honest nodes apart after every natural fork.
