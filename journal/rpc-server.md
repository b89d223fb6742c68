# The RPC server

> Partly replaced by [Clients that cannot delay votes or each other](rpc-isolation.md).

Figures are from `cargo bench -p pawl-rpc --bench queries`: a real engine on SQLite, with the client on the node's thread. They were
taken on a 32-core machine at a load average of 85 to 170, so they are pessimistic and noisy.

## Reaching the engine

The event loop owns the engine. Connections send it closures over `Queries` through a bounded queue, and transactions through a second one.
A turn serves at most 9 queries and about 1,024 transactions, so clients cannot starve votes. A lock around the engine was not tried: the
outputs of a submission must be drained by the loop anyway. An idle server has no timer.

## Grouping sends

A send is acknowledged after a sync, so the rate is the group size over the sync time. The guess was that concurrent calls would group
by themselves. They did only partly: the loop woke after the first few connections had been read.

| 12,000 single sends on 128 connections | Syncs | Per second, three alternating runs |
|---|---|---|
| Serve as soon as one submission arrives | 389 | 5,088, 3,211, 2,348 |
| Yield to the runtime once before serving (chosen) | 94 | 7,431, 5,590, 5,005 |
| `pawl_sendTransactions`, 500 a call (six runs) | one a call | 16,539 to 39,468 |

jsonrpsee runs the calls of a batch one after another, which would cost one sync each. A middleware runs a batch concurrently if it holds
only sends; 500 then share one sync. Other batches stay sequential, since 1,000 concurrent pages could hold a gigabyte.

## Cursors

A cursor names the last receipt that was examined: height, count, and prefixes of the chain id and of that checkpoint's hash. Naming the node's newest
checkpoint instead would make a node that is one empty checkpoint behind refuse it for no reason. The checkpoint prefix catches a test network that was
recreated from the same genesis, and the other side of a conflict.

## Filters

An empty page must mean caught up, so a filtered call cannot stop at a work limit and return nothing.

- An index by recipient would bound the work, at one more random write per receipt on every node, for a call that the verified stream never makes. Not built.
- Chosen: scan 4,096 receipts per turn of the loop until there is a match or the ledger ends. After 10 s the call fails with its own code and a cursor.
  The first budget, 16,384, was guessed to cost 2 ms a turn and cost 6 (p99 11.9 ms).

## Subscriptions

A subscription is a reader of the store that a change of finality wakes. It has no queue, so there is no overflow policy and no seam between history and live data.

## Connections

jsonrpsee's `max_connections` counts running requests and WebSockets, not idle HTTP connections. The server therefore has its own accept loop. Refusing
at the limit was the first version; idle connections could then lock out `/healthy` for ever, so now the least recently used one is closed.

## Known cost

A checkpoint's receipts are one stored value. A page, and a proof, cost time in proportion to their whole checkpoint: a proof takes 0.1 ms among 11 receipts and
4 ms among 6,000. A checkpoint holds at most 131,072 (`journal/bugs/epoch-limit.md`), where each such call blocks the loop for about 0.1 s (extrapolated).
Storing receipts in chunks with their subtree roots would remove that.

## Store size

One run each, with 6,000 receipts per checkpoint and the first scan budget. The large run had a load average of 95 to 275, the small one about 85.

| p50 / p99 | 60,000 deposits | 10 million deposits |
|---|---|---|
| `pawl_getStatus`, `pawl_getAccount`, `pawl_getCertificate`, `pawl_getTransaction` | p99 below 0.2 ms | p99 below 0.5 ms |
| `pawl_getDepositProof` | 4.3 / 8.7 ms | 8.5 / 18.2 ms |
| `pawl_getDeposits`, 1,000 a page | 5.4 / 6.4 ms | 11.9 / 19.9 ms |
| `pawl_getDeposits`, one address in 251 | 6.3 / 11.9 ms | 17.2 / 32.2 ms |
| A filter without a match, from genesis | 21 ms | incomplete after 10 s |
| `pawl_sendTransactions` | 28,952 a second | 9,567 a second |

Proofs and pages missed the target of 10 ms at p99 in the large run. Both runs read the same amount per call, so load or a cold cache may explain the
difference; that has not been separated. With 11 receipts per checkpoint and 10,000 deposits, every method's p99 was below 8 ms.

## Unsent responses

jsonrpsee 0.26.2 limits a WebSocket to 32 queued messages and 32 running calls, whatever their size, and has no hook for a completed write. One semaphore per service builder counts
WebSockets and running HTTP requests together, so there are now two builders.

| Option | Outcome |
|---|---|
| Reserve 16 MiB before each call | Eight long polls would fill a budget of 128 MiB. |
| Subtract the bytes that the socket has written | A client could read all but the end of a response, which stays allocated, or cancel its charges with pongs. |
| Charge each message, and release it when one flush covers its length | Chosen. At the limit the connection that holds the most is closed, as for peer links. |

A batch is charged call by call, since a long poll at its end holds the earlier results. HTTP/2, which jsonrpsee accepted without TLS, flushes parts of several responses, and is
refused. Not charged: requests, and the errors that jsonrpsee answers before any middleware runs, which repeat the request's `id`.

Peak resident memory of one node process (test profile, one run each). Each client sends 64 batches of 400 `rpc.discover` calls, 22 KB each, and reads nothing.

| Version | 4 clients | 100 clients | 500 clients |
|---|---|---|---|
| No budget | 1,214 MiB, and it stays | Not run | Not run |
| The budget | 231 MiB | 1,256 MiB | 1,440 MiB |
| A batch also yields after each call | Not run | 828 MiB | Not run |
| A batch is also charged 1 KiB per entry | 184 MiB | 347 MiB | 719 MiB |

The budget alone passed its tests and still missed its purpose. A closed connection's tasks waited behind thousands of batches that never yielded, and a parsed
batch is about ten times its text. The remainder was not profiled; the text of 32 running requests per client accounts for up to 340 MiB of the last figure.
