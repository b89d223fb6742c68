# Sharing a full mempool

## Problem

Two findings had one cause: capacity went to whoever came first, and was never taken back.

- After an overload, a busy sender's distant nonces held the capacity for blocked transactions. Only the next few nonces were admitted in each of the client's retry cycles, so the
  distant ones were reached slower than new ones arrived ([throughput.md](throughput.md)).
- An account with one unit could hold all capacity with transfers of 0 (finding 7 of [audit-protocol.md](audit-protocol.md)).

`tests/ledger/congestion.rs` reproduces the first in a second: three ledgers with 600 transfers of capacity, 50 new Zipf transfers a block, 80 intervals without a block, and a client that
retries 400 a block in random order at random nodes. With the old rule the backlog went from 3,451 to 3,995 in the next 80 blocks.

## Options

| Option | Outcome |
|---|---|
| A window per sender in proportion to the free capacity, without eviction | Not built. With retries in random order, `n` busy senders shrink the free capacity by `e^-n` in one cycle, and the window with it. |
| Equal shares per sender | Not built. 10,000 Zipf senders would leave the busiest a window of about 50. |
| Evict the nonce farthest from its account's | The base of the choice. It finds the widest window that fits. Alone, it lets many accounts of one unit tie with a funded one. |
| Shares in proportion to the balance | Not built. Splitting an account gains nothing, but one rich account keeps out all others. |
| Distance divided by the square of the balance's bit count | Chosen. Weights run from 1 to 4,096, and a block holds 13,900 transfers. |
| Ready transactions always evict blocked ones | Not built. A ready flood would limit an honest sender that uses several nodes to one nonce per relay hop. Blocked ones keep a quarter against ready ones of a worse rank. |

Eviction needs a home for what a node has acknowledged. The overflow queue became a table by sender and nonce, so a tip reads only each sender's lowest row instead of rotating 1,024 rows
through the disk. `get_next_nonce` reads it too; otherwise a wallet would reuse the nonce of an evicted payment. The eviction index exists only while the mempool is more than half full.

## Each part alone

Blocks until the backlog of the test is mined:

| Variant | Blocks |
|---|---|
| Old rule | Not within 80; 3,995 left (one seed) |
| Eviction, without relaying what returns from the disk | Not within 80; 2,827 left (one seed). All peers evict the same nonce, and only its first node still has it. |
| Eviction and relay | 19, 19, 19 |
| The same, and a client's nonce behind a gap needs half of the last evicted rank | 28, 24, 26. Chosen. |

The last bound was meant to speed up the recovery, by acknowledging only what peers can keep. That guess was wrong: it is slower. It stays because without it a client that submits descending nonces
evicts one transaction to the disk with each, without limit.

## The default limit

Five processes, 2,000 transfers a second for 100 s, with 30,000 a second from second 10 to 20: 480,000 in all. The submitter gives up on a transfer after 60 s. One run each, on a machine
with a load average of 50 to 400 from other work, and the last two rows are from later commits, so only large differences count.

| Rule and limit | Accepted | Credited | Wait p99: whole run; from second 60 | Largest node |
|---|---|---|---|---|
| Old, 32 MiB | 337,965 | 277,613 | Infinite; infinite | 111 MiB |
| New, 32 MiB | 480,000 | 480,000 | 49 s; 5.0 s | 144 MiB |
| New, 64 MiB | 480,000 | 480,000 | 29 s; 2.9 s | 157 MiB |
| New, 256 MiB | 480,000 | 480,000 | 23 s; 3.1 s | 194 MiB |

64 MiB is the default. It holds 22 s at 6,000 a second or 20 minutes of the standard peak, and anyone with one unit can make every node hold the whole limit.

Four more runs are not in the table, because their hosts failed them. In one (new, 32 MiB) the disk was saturated: it accepted 465,000 and stopped finalizing. In three concurrent ones each node got 0.15 cores, and no
variant recovered: the old rule credited 152,000, the new one 140,000 at 32 MiB and 38,000 at 256 MiB. Admission does not know how much CPU is left, so under such a shortage a larger mempool takes time from finality.

At 6,000 Zipf transfers a second for 45 s on 8 nodes, all 270,000 were credited, with a p99 of 5.2 s.

## Cheap refusals

Every check that reads the state now runs before the Ed25519 check, and again after it. The first pass assumes that the earlier transactions of the submission are valid, so a run of nonces or a
payment that follows its funding is not refused. A peer's message is verified only up to its first invalid transaction.
