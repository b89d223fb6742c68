# The ledger pays for a transfer once

## Problem

With a million accounts and the 180 s delay, a transfer cost 121 µs, of which storage took 71. The latest state spilled at 40,000 rows, so each transfer wrote and deleted three more rows.
Its accounts were read at admission, twice in selection, in the latest state and in the final state. Every block that repeated it stored and decoded it again.

## Method

`cargo bench -p pawl-chain --bench ledger -- steady 1200 120`: one thread, Zipf traffic among a million accounts, a node that mines every block, no network and no RPC.
Wall time at a load average of 40 to 90, one or two runs each, so differences under 20% mean nothing. Signatures took 14 to 21 µs and are left out.
Bytes are those of `write` calls, and vary with the store's merges.

| Version | µs per transfer | Bytes | Restart |
|---|---|---|---|
| Write-back tables on SQLite, less 16 µs for signatures | 112 | 3,800 | 0.2 s |
| The same on the store of sorted runs | 44 | 1,300 | 0.1 s |
| All changes below | 23, 25 | 800, 1,280 | 0.3, 0.5 s |
| Without the latest state in memory (6 MiB), which also loses the next | 40, 51 | 1,400, 1,640 | 0.3, 0.4 s |
| Without reusing its effects for a checkpoint | 34, 34 | 550, 560 | 0.4 s |
| Without the log of effects | 21, 21 | 460, 870 | 1.2, 1.6 s |
| Without the read cache of accounts | 22, 26 | 560, 570 | 0.3, 0.4 s |
| Without reading bodies from the recent ones | 21, 26 | 960, 980 | 0.2, 0.4 s |

The last two show no gain at this noise. The recent bodies are needed anyway, as the index of repeated transactions.
Selection, which now reads no account, went from 6.2 to 1.4 µs at 6,000 a second. The curve without overflow checks gave 15.0 and 17.2 µs per signature, against 16.4 and 19.3 in concurrent runs.

## Decisions

- **The latest state stays in memory until finality is overdue.** It takes 37 MiB at 1,200 transfers a second and 142 MiB at 6,000, against 22 MiB.
  At first a restart executed all of it again, which took 6.4 s at 6,000 a second. One sequential row per block brought that to 1.8 s; the old snapshot took 0.02 s.
- **Overdue blocks always move to the store.** They first kept 4 MiB, which a quiet chain took 90 minutes of a pause to fill, so heap and cost per block grew for that long.
- **A checkpoint takes the effects of the latest state** if that has executed the same blocks. Builds with debug assertions also execute them and compare.
- **Bodies share segments.** A row per transaction, by hash, would cost a random write and a reference count for each; it was not built. A segment is one row per block, in the old format,
  so stored bodies need no migration. A copy takes 4 bytes. With eight copies of each transfer the bytes were unchanged (760), and the time was 46 µs against 22.
  That is 3.4 µs per copy, for its lookups and for executing blocks again in the reorgs among siblings.
- **Admission checks the state before and after verification.** Blocks and other submissions arrive in between. Reserving the entry before verification would let a forged transaction
  evict or block a real one. The second check takes its account from memory.

## Wrong guesses

- What remains is mostly cache misses. Loading a block's index entries in a tight loop first gained nothing (6.6 µs against 6.9 in the update), nor did huge pages (7.0). Neither was committed.
- The benchmark's 38 µs is not the node's. On three processes at 6,000 a second and a load average of 53 (5e443d6, one run), an entry node used 95 µs and the exchange's node 55; 626f18d used 137 and 123 beside them.
  In a profile of an entry node with a 15 s delay, the kernel took 26 µs, much of it for switches between threads, the C library 13, much of it the allocator, signatures 19, and `pawl-chain` 18.

## The node around the ledger

Three processes, a million accounts, 6,000 transfers a second, a 5 s delay, 40 s of steady state, a load average of 34 to 59. The variants of one comparison ran side by side, once.
CPU µs per transfer:

| Comparison | Variant | Entry nodes | The exchange's node | Kept |
|---|---|---|---|---|
| Longest wait of a small group of client transactions | None | 109, 106 | 52 | |
| | 10 ms | 84, 82 | 51 | |
| | 20 ms | 75, 74 | 51 | Yes. Bytes fell from 1,170 to 920. |
| Allocator | glibc | 71, 70 | 47 | Yes |
| | mimalloc 2.0, preloaded | 71, 68 | 48 | No. It also kept 6 MiB of a genesis of 150,000 accounts. |
| Code generation | As is | 72, 75 | 50 | Yes |
| | `Batch::put` serializes into a slice | 72, 75 | 50 | No |
| | Also thin LTO | 71, 74 | 49 | No. Each link took 10 CPU-minutes. |

A group costs a sync and several thread wakeups. Its wait is 1 ms for each transaction of the previous group but the first, so a sequential client never waits, nor does a group of 128.
The price is for clients that keep between 2 and 127 transactions in flight: they get 1,000 to 6,000 a second.

The allocator was a wrong guess: replacing it gained nothing. Of an entry node's remaining 68 µs in `perf`, signatures take 18, the store 14 (reads 5, writes 3, syncs 3, background 3),
the RPC threads 8 and the update of the latest state 8. The rest is flat. Not tried: a cache of decompressed sender keys, which needs our own batch verifier.
