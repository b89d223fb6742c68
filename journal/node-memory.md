# A node's memory

[Performance](../docs/performance.md#memory-and-disk-over-time) has the figures. This file has what was tried.

## The 32 MiB of a node that does not sign

The target is missed by 2 MiB. Code pages grew from 16.6 MiB in 0.2.0 to about 23 MiB. All nodes on a machine share them, so a node's proportional share among 340 was 8.6 MiB.

| Attempt; three nodes each | Peak heap, MiB |
|---|---|
| None | 8.3 to 9.3 |
| A trim threshold of 128 KiB | 7.9 to 8.0 |
| A memtable floor of 384 KiB | 7.7 to 7.8 |
| Both | 7.3 to 7.6 |
| One allocator arena | 7.2 to 7.3 |

None was adopted: each saves about 1 MiB, and its cost at peak load was not measured. Unmapping the start-up code with `madvise` lowers the resident size by 4.8 MiB and frees nothing, so it was rejected too.

## Growth over hours

At 500 transfers a second, a signer's heap rose by 3 MiB in the second hour, and a relay's by less than 1 MiB. At the end the allocator held 19 to 22 MiB that were not in use, on every node.

A run at 30 blocks a second tested for a leak per block. Its signers had 7.5 and 7.8 MiB in use after 200 s, and 7.6 and 6.9 MiB after 712 s, while their heaps grew from 12 to 15 MiB. So that growth was fragmentation.
The run had only about 700 checkpoints, and does not exclude a leak of some 300 bytes per checkpoint in a signer. A longer run that samples the bytes in use would tell.
