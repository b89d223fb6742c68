# Readers share each checkpoint

Replaces the limits on connections and the subscriptions' own scans in [rpc-isolation.md](rpc-isolation.md).

## Problem

Each subscription read and verified every receipt itself, which limited subscribers times transfers a second to about 2 million per core. Each long poll serialized its own copy of a page.
Both tables of connections had 512 entries and no setting, and 600 long polls evicted each other. The target is 10,000 connections with 100,000 address subscriptions at 3,000 transfers a second, with a p99 lag of 1 s.

**Invariant.** A reader gets exactly the deposits of its filter after its cursor, in order, at any pace. It holds a position and no data. A seeded test compares readers that change between subscriptions, long polls and plain calls with the ledger.

## Design

| Option | Outcome |
|---|---|
| Push each checkpoint into a queue per subscriber | A slow one needs memory or loses items, and catching up needs a second path with a handover. |
| A shared cache, and every subscriber wakes for each checkpoint | 130,000 wakeups a second for 3,000 deposits (calculated). |
| **A shared cache, and an index from address to sleeping reader** | Built. A reader that is woken gets only a cursor, and reads from there like any other. |

- The first reader that needs a height loads it. A cache that only the scanner filled would be empty when 100,000 subscriptions move to a fresh node, each with a cursor 30 s old.
- A deposit is encoded at its first use, so one subscriber does not cost the encoding of all transfers. A call without `wait_ms` uses no cache, since it would load a whole checkpoint for one chunk.
- A page of `pawl_getCheckpoints` is written from shared buffers, and the memory limit counts each once. Otherwise 200 long polls on slow links would reach that limit at 3,000 transfers a second.
- A connection has two unsent notifications, and its other subscriptions wait without data. The kernel queues 64 KiB more, where its default is 4 MiB per socket.
- Work on the connections' thread takes a turn in the workers' fair queue, so that many subscriptions of one address do not delay another.

Three structures were linear in the connections for every call or accept, and so quadratic here: the fair queue, the table of connections and eviction by the memory limit. The first two now use ordered sets, and the third sorts once.

### Long polls needed a filter

`pawl_getCheckpoints` returns every receipt. For 10,000 callers at 3,000 transfers a second that is 8.7 GB/s, however cheap the encoding. So `pawl_getDeposits` got `wait_ms`.

### Cursors of quiet addresses

A subscription sent no empty page, so the cursor of an address that is seldom paid was hours old at a reconnect, and the node had to scan those hours for each such subscription. With `wait_ms` it sends empty pages.
That is not the default, because existing clients were promised that no page is empty. An index by recipient on disk would remove the scan, at a write per transfer on every node; it was not built.

### At the limit

One pool of descriptors serves WebSockets and long polls, since two of 10,000 do not fit common limits on open files. 512 more are reserved for other calls, such as health checks.
A new client displaces an old one only if that one's address holds more, or if it is an idle connection of the same address. Refusing without exception would let one address take everything.

**Wrong guess:** I first protected every connection for 5 s after a response. Refused WebSockets then kept the reserve, and `pawl status` got HTTP 429 just when the node was full. An existing test of descriptors found that. Now only readers and running calls are protected.

## Results

`docs/performance.md` has the table: on processes, one run each, on 16 reserved cores of a shared machine. Against b94fd333, which has link-time optimization where the new build had none:

| Load, at 3,000 transfers a second | b94fd333 | Now |
|---|---|---|
| Subscriptions of one address | 8,000 took 1.81 cores, and 11,423 of 13,285 deposits had not arrived at the end | 100,000 take 0.28 cores, with a p99 lag of 0.115 s |
| 500 long polls for checkpoints | p99 5.5 s, 1.74 cores | 0.48 s, 0.33 cores |

The node without readers takes 0.21 cores, so a delivered deposit costs about 25 µs. Its floor is one write to a socket, about 10 µs on loopback (estimated).
The cache, the index and the ordered sets were not measured separately: the long polls' gain is that of the shared encoding alone, since they use no index.

Memory was 6 KB per subscription with its share of a connection. Finished tasks of a WebSocket kept their whole future until its next message, so that future is now boxed.
After that, 100,000 subscriptions took 426 MiB, but in a development build and at 100 transfers a second, so the gain is not isolated.
With 1,000 further connections that subscribe to everything 16 times and never read, at 1,000 transfers a second on one core, the node peaked at 234 MiB and the others' p99 lag was 0.16 s.

Opening takes 115 µs per subscription, probably because each waits for views from the event loop. All connections share one thread, which was not the limit in any of these runs.
