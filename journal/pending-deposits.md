# Pending deposits are a view over a cache

## Problem

An exchange shows a deposit before it credits it. An independent tester (a model) found that `pawl_getUnfinalizedTransfers` takes one address per call, which is 27 minutes for a million, and that beside Litecoin it returned nothing for a deposit in the mempool.

## Invariants

1. No snapshot of the database has a key both in `pawl_pending_deposits` and in a table of transfers.
2. The crediting transaction reads and writes nothing for pending deposits, and no failure of theirs stops it.
3. Once a node stands still, the view equals its unfinalized transfers to deposit addresses, and those that it has shown and now denies.

`tests/service/pending.rs` checks them with two instances, random moves between the states and a late registration, while a reader joins the view with `pawl_credits` every 5 ms. It fails without the view's condition.

## Decisions

None of the rejected options was built, so their costs are argued.

| Question | Chosen | Rejected |
|---|---|---|
| How a credit ends a pending row | A view with `NOT EXISTS`. The invariant then holds for any order of writes, for two instances and after a restore. | A `DELETE` in the crediting transaction. The writer of pending rows would need the crediting lock, or it could insert a row just after that deletion. |
| What the node keeps | Nothing. A client lists hashes and blocks, and reads the transfers of the new ones. The event loop copies one page, in the share of time that lookups have. | A log with a cursor. Each mempool would need a hook at each insertion and removal, on the path of every transaction, also on nodes that no exchange reads. |
| Where addresses are matched | In the service, by one lookup in the registry's index for each new transfer | On the node, which would need the exchange's addresses |
| What drops a deposit | `pawl_getTransaction`: it has failed, or no node has it | Its absence from a listing. Pages are not atomic, and an immature coinbase is in no unfinalized block. |
| Litecoin's mempool | The backend's cache of it | `getrawmempool` for each call, which locks the mempool and delays blocks. The price is that a replaced transaction stays `seen` until the next listing, 8 s later in a small mempool. |
| Transfers that cannot take effect, on the built-in chain | Omitted, both blocked ones and those that a block has without effect | Listed. Anyone could show a customer any amount from an empty account. |

The option is off by default, because a node then sends a transfer up to three times: as pending, as mined and as final.

## What failed

The first version, in commit 9cdf60ad, read the whole table in each round, looked up each key in both tables of transfers, and wrote each row whose expected time had moved. With the test network's short delay that was every `seen` row.
I had designed against the number of addresses, and guessed that a cost per pending row would be small.

| Measured on processes, SQLite, 2 cores of an overloaded machine | Pending | Until all are listed | Until a further one is, median |
|---|---:|---:|---:|
| Whole table in each round | 50,000 | 16.1 s | 17.9 s |
| A copy in memory, new credits by id, and at most 1,000 changes of time a round | 40,000 | 4.2 s | 0.37 s |

The three changes were measured together. The roofline is the pause of 0.25 s between rounds, which an idle service meets at 2,000 and at 10 million addresses: 0.28 s and 0.32 s.
A round still compares all pending deposits in memory, so with 40,000 it takes up to a quarter of a core, which the pause of three rounds' duration bounds.

## Does it delay crediting?

SQLite has one writer, so it must, by a transaction of 100 rows without a sync. Four services read one node of the built-in chain at 2,000 credits a second, with 10,000 to 14,000 pending deposits. From a checkpoint's certified time to its first row, over 52 checkpoints of one run:

| | Median | Slowest |
|---|---:|---:|
| SQLite, without and with the option | 31 ms, 31 ms | 62 ms, 61 ms |
| PostgreSQL, the same | 32 ms, 33 ms | 64 ms, 64 ms |

Not measured: a node near its capacity, where the added responses may cost it throughput.
