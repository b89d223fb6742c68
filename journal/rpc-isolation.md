# Clients that cannot delay votes or each other

Figures are measured on processes, release builds, on a 32-core machine at a load average of 32 to 95. "Before" is 626f18d and "after" is 3296574, which also has
another chain store. Latencies at that load are noisy.

## Problem

Sockets, JSON and every read ran on the thread that votes, limited by count: nine queries a turn. A proof decoded and hashed its whole checkpoint, so nine of them
took about half a second. Requests were outside the memory budget.

## Design

- The event loop creates a view: the status and a store snapshot. All waiting calls share one, made after they arrived, so freshness holds and the loop's cost does not grow with clients.
  Reusing a view for later calls would save a wakeup, but a suspended process would then answer from an expired lease.
- Workers read and serialize. A hierarchical fair queue charges their time by address, method and connection. The method level matters behind a proxy, where one address
  opens a connection per call. A call keeps its permit from the read until its result is serialized and charged; otherwise thousands of finished reads could wait outside every budget.
- The mempool and latest state are in no snapshot. Lookups in them stay on the loop, in at most an eighth of its time. `pawl_getUnfinalizedTransfers` is the only scan among them, and one is queued at a time.
- Verified receipt lists of 1,024 or more entries are cached with their trees for 5 s.
- Lower priority for workers was planned and not built: the target was met without it, and it would delay deposit feeds on a crowded machine.

## Checkpoint rate

Four signers, 100 transfers a second. Two signers have one core each, and 192 connections to each request without pause for 12 s. The checkpoint has 46,000 to 60,000 receipts.
The rate without clients is 1.33 a second, so one checkpoint is 6%. The last column is another client's `pawl_getCertificate` from the same address.

| Flood | Checkpoint rate | Calls a second, per signer | Event loop, ms of CPU a second | Other client, slowest call |
|---|---|---|---|---|
| Proofs, before, three runs | 6%, 38%, 6% | 16 to 37 | 963 to 999 | 8 s or more |
| Proofs, after, three alternating runs | 100% each | 5,077 to 8,636 | 78 to 94 | 64 ms |
| `pawl_getReceipts`, after, one run as below | 100% | 206 to 231 | 56 | 23 ms |
| `pawl_getDag` | 100% | 248 to 287 | 59 | 17 ms |
| `pawl_getStatus` | 100% | 11,500 | 68 | 38 ms |
| `pawl_getAccount` | 94% | 8,017 to 9,336 | 123 | 82 ms |
| `pawl_getUnfinalizedTransfers`, nearly empty mempool | 100% | 4,953 to 6,280 | 149 | 25 ms |

Threads and cache were not measured separately. `pawl_getDag` uses no cache, and shows that the threads alone keep the rate.

## jsonrpsee's server was replaced

Its WebSocket loop allocates a frame's stated length before any middleware runs, answers malformed requests outside all middleware, and parses on the connection's thread.
Charging that from outside would have needed a second frame parser on the socket. The server now uses hyper and soketto directly, with its own JSON-RPC framing, and each buffer owns its
reservation. The earlier design is at 626f18d and in `rpc-server.md`.

| Peak resident memory, one run each | Before | After |
|---|---|---|
| 600 unfinished HTTP bodies of 1 MiB | 810 MiB | 102 MiB |
| 600 unfinished headers of 400 kB | 222 MiB | 26 MiB |
| 500 WebSocket frame headers that state 1 MiB | 528 MiB | 74 MiB |
| 500 unfinished WebSocket frames | 528 MiB | 77 MiB |
| 500 clients that never read | 702 MiB | 249 MiB |
| 100 clients with `id`s of 1 MiB that never read | 307 MiB | 174 MiB |

Closing the connection that holds the most would let 48 stalled uploads of 1 MiB evict every honest request of that size. Bytes are therefore weighted by time without progress.

## Deposits are scanned by certificate

Scanning the receipt table cannot notice a missing row. The scan now reads every certificate and checks each list against `receipts_root`. That costs time for empty checkpoints,
so a cursor advances over each 64 of them.

## JSON without trees

`pawl verify` built a `serde_json::Value` to find repeated fields: 2.7 GiB for 30 MiB. It now compares keyed hashes of values in one pass and parses slices of the text:
261 MiB and 11 s of CPU for 255 MiB. Serde's `flatten` and `untagged` buffer a tree too, which affected deposits, blocks and the `id` of a response in the client.
