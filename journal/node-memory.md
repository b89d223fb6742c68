# A node's memory

[Performance](../docs/performance.md#memory-and-disk-over-time) has the figures. This file has what was tried.

## The 32 MiB of a node that does not sign

The first build of 0.3.0 missed the target by 2 MiB. Code pages grew from 16.6 MiB in 0.2.0 to about 23 MiB. All nodes on a machine share them, so a node's proportional share among 340 was 8.6 MiB.

| Attempt; three nodes each | Peak heap, MiB |
|---|---|
| None | 8.3 to 9.3 |
| A trim threshold of 128 KiB | 7.9 to 8.0 |
| A memtable floor of 384 KiB | 7.7 to 7.8 |
| Both | 7.3 to 7.6 |
| One allocator arena | 7.2 to 7.3 |

Each saves about 1 MiB; only a lower memtable floor, of 512 KiB, was adopted. Unmapping the start-up code with `madvise` lowers the resident size by 4.8 MiB and frees nothing, so it was rejected.

The pages of the binary are the larger part. A node's functions shared pages with those of the simulator, the runner and the wallet, so the linker now puts them together (acdc83d).
I meant to remove that again, since it takes a generated file and a tracer, unless a target failed without it. One does. These are single runs with 34 or 35 nodes on a busy machine; both binaries were copied with `cp`.

| Peak, MiB | Unordered | Ordered |
|---|---|---|
| `deep-fork`: the median node that does not sign | 31.6 | 20.3 |
| `hour`: the largest node that does not sign, whose limit is 32 | 32.2 | 21.1 |
| `deep-fork`: the restored node, whose limit is 32 | 39.2 | 30.1 |

The saving is in shared pages, so a machine with many nodes gains it once.

## Growth over hours

At 500 transfers a second, a signer's heap rose by 3 MiB in the second hour, and a relay's by less than 1 MiB. At the end the allocator held 19 to 22 MiB that were not in use, on every node.

A run at 30 blocks a second tested for a leak per block. Its signers had 7.5 and 7.8 MiB in use after 200 s, and 7.6 and 6.9 MiB after 712 s, while their heaps grew from 12 to 15 MiB. So that growth was fragmentation.
That run had only about 700 checkpoints. One with about 30 checkpoints a second for 12 minutes had 6 to 8 MiB in use from its second minute to its last. The growth had three causes, and none was a leak:

| Cause | Fix |
|---|---|
| The block cache filled with the blocks of merged runs. | A merge evicts them (78cf9ea). |
| The account cache kept every account that was ever read, up to its limit. | A generation also ends after 5 minutes (78cf9ea). |
| Each thread's allocator arena stayed at its own peak. | A node that is not busy returns free pages every minute (b88505f). |

The three were measured only together. In two hours at 500 transfers a second, a signer's heap had grown from 48.1 to 51.4 MiB between the second half hour and the fourth; it now grows from 42.5 to 43.7 MiB, and not at all with a retention.
 `memory_growth.rs` now fails if a signer keeps one hash per checkpoint.
