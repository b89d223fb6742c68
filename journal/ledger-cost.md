# Memory and CPU of the ledger per transfer

## Problem

A node that does not sign reached 38 MiB under a censor, against a limit of 32, and grew by 8.2 MiB in a 10-minute pause, against 8. At the peak of the standard load, 2,000 nodes saturate 32 cores.

All figures are from a machine with a load average of 50 to 700 from other work.

## Heap per transfer

`cargo bench -p pawl-chain --bench ledger -- memory 111 180` counts requested bytes, so it repeats exactly. It has 19,980 Zipf transfers. The last column is from `memory 111 600`, which flushes the latest state.

| Change, in order | Pending | Unfinalized | Peak with flushes |
|---|---|---|---|
| Before | 496 B | 333 B | 19.4 MiB |
| A sorted deque per sender instead of a B-tree, whose smallest node has 11 entries; smaller entries for credits and recent transactions | 390 B | 328 B | |
| An index of 8 bytes per mined transaction into the undo records; a flush in batches of 1,024 rows | 390 B | 235 B | 11.3 MiB |
| Recent transactions expire at each tip, not only when another follows | 353 B | 235 B | 11.3 MiB |

A decoded transfer is 240 of the 353 bytes. Of the 235, the previous versions of accounts in the undo records are the largest part; they are a stored format and were left alone.

## The censor's peak

The first guess, that the mempool is the peak, was wrong: 10,000 pending transfers were 5 MiB of a growth of 12. `heaptrack` on a node of a censored network showed these at the peak:

| Holder | Size | Change |
|---|---|---|
| SQLite: the page cache, which repeated bodies fill, and copies of large values | 6.4 MiB | None |
| Mined transactions that were kept for block reconstruction long after their 40 blocks | 2.7 MiB | Expiry at each tip |
| The batch for the transaction index, at a term change or a stake transaction | 2.2 MiB | The index has its own replay height, and is written after the checkpoint, in parts |
| Encoded receipts in a vector that had doubled | 2.0 MiB | `Batch::put` allocates the exact size |
| In a second profile: each transaction twice, because a reorg returned it from the store while it was still recent | 2.3 MiB | The mempool shares the recent copy |

Stored bodies are also decoded one transaction at a time now. `scenarios/censor.toml` on 13 nodes, with a 90 s delay and 10,223 transfers at 111 a second; peak RSS of the non-signers, one run each.
About 18.5 MiB of it is mapped code. The later rows include unrelated commits.

| Version | Median | Maximum |
|---|---|---|
| Before | 36.4 MiB | 38.4 MiB |
| The first two changes of the first table, the flush after the checkpoint, and the account cache | 33.8 | 36.1 |
| Also expiry, the replay height, exact allocation and streamed bodies | 34.6 | 35.3 |
| Also the shared copy | 31.3 | 32.4 |
| Also a page cache of 1 MiB instead of 4, as an experiment | 28.8 | 29.4 |

The pause of `scenarios/quorum-loss.toml`, at its full length on 12 nodes, grew a node by 8.2 MiB before and by 5.1 MiB with the version of the third row. The largest non-signer fell from 35.5 to 32.6 MiB; its peak is in the catch-up.

## CPU

`perf` on 12 relays at 111 transfers a second with a 20 s delay, 28 s, one run each. The second also has unrelated commits. Samples per node and second, as milliseconds:

| Part | Before | After |
|---|---|---|
| The ledger, without signatures and store writes | 4.1 | 3.0 |
| Of that, store reads | 1.4 | 0.8 |
| The ledger's store writes | 1.4 | 1.3 |
| Ed25519, which was not changed | 6.5 | 5.9 |

So the gain is 19% to 27% of the ledger's own time, and about 3% of the node's. What remains is flat: cache misses in five hash tables, and the first read of each account.

`steady 111 300`, alternating, three runs: microseconds per transfer in select, update, execute and finalize. Its caches are warm, and the runs differ more than the changes do.

| Change, in order | Runs |
|---|---|
| Before | 12.8, 14.5, 13.3 |
| Sender queues as deques, which also hold the account, so that selection reads no store | 11.4, 10.9, 11.7 |
| The index of mined transactions | 10.3, 10.0, 7.3 |
| The final state is flushed after its checkpoint | 8.1, 10.0, 11.1. `finalize`, which delays the credit, fell from about 2.5 to 0.8. |
| A direct-mapped cache of final accounts | 8.4, 11.4, 11.9. No gain here; the evidence is the store reads above. |
| Hashing without an allocation | 12.0, 10.6, 9.6. No measurable gain. |
| Streamed bodies and the other changes for memory | 9.7, 9.1, 10.8 |

Not tried: a faster hasher than SipHash, which is 1% of the node, because peers choose the keys; and taking the final state from the undo records instead of executing again, which is 1.7% of the node and would make the certified result depend on the overlay.

## Disk

A deposit is stored as 151 bytes of body, 108 of receipt, and an index row of 45 whose key SQLite stores twice. No change of the ledger's rows was both compatible and cheap.
