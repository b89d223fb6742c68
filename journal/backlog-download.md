# A node that fell behind a busy chain never caught up

> Replaced by [One queue of missing data](fetch-queue.md).

The runs in [engine-cost.md](engine-cost.md#sixteen-machines-and-the-node-that-stays-behind) first showed it. An independent tester (a model) repeated it on two nodes with a round trip of 1.5 s and 8,000 transfers a second:
after a stop of 20 s, the follower's lag grew from 28 to 88 checkpoints in 90 s.

## Cause

A download had one outstanding request, and a response ends after 1 MiB. Only a link whose fastest response took 5 s was asked ahead.
A peer that delivered slowly, but often enough, also kept the other links deferred.

## Fix

Each trusted link and relay peer that has a download, also a deferred one, is asked for the bodies beyond that download's next response. No two of them are asked for the same body.
A link's window starts at 512 KiB, doubles with each timely response up to 6 MiB, and halves with each late or useless one. The sizes of the bodies are estimated from the stored blocks before them.

At first no download waited for such a request, so its own request repeated bodies in transit: 1.21 to 1.39 copies of each byte. An independent tester (a model) showed that a node behind a link of 1.3 MB/s then stayed behind, where 0.3.0 caught up.
Now a download waits for its own link's request for as long as for its own, and for another link's until it is overdue. So a peer can prolong only the download from itself. The messages are those of 0.3.0.

Two attempts were not kept:

- "Request bodies ahead of a download that trails a busy chain" asked for four single bodies while 4,000 transactions a second entered the mempool. By reading, that misses a node that is 16 checkpoints behind, which takes no gossip, and small blocks.
- Estimating the sizes from each link's own responses left a deferred link without an estimate. Beside a slow member the rate stayed at 1.18 MiB per round trip.

## Result and cost

`busy_backlog.rs` downloads 36 MB. The figures include the first requests.

| Case | MiB per round trip, before | After | Copies of a byte |
|---|---:|---:|---:|
| Bodies of 45 kB, 1.5 s | 1.0 | 3.78 | 1.00 |
| Bodies of 1.1 MB, 200 ms | 1.0 | 3.37 | 1.00 |
| Beside a member that delivers slowly | 1.18 | 3.46 | 1.00 |

The tester's follower caught up in 35 to 50 s in four runs, one of them from a signer that ran 0.3.0.

Requests ahead use no short ids. A node that catches up also caches about 16 MiB.
A link still carries at most 7 MiB per round trip, because a peer closes a link whose send queue exceeds 16 MiB. The run on 16 machines was not repeated.

## Requests ahead repeat pending transactions

An independent tester (a model) then ran both versions behind equal links of 1.3 MB/s and 20 ms, at 6,300 transfers a second. After 100 s, 6 of 10 new followers were behind, and 0 of 11 with 0.3.0.
A request ahead brings whole bodies, also where relay has delivered their transactions. In an engine test, the node received 3.1 MB for blocks that need 0.92 MB.

While a node fetches by short ids, it now asks no link ahead whose round trip is below 100 ms. Such a link then delivers one response at a time, as in 0.3.0.
`backlog_from_a_link_with_low_latency_repeats_no_pending_transaction` shows it.

The runs on processes prove no gain, because their load is close to the link's capacity. In four runs on a busy machine, 4 of 8 followers without such requests were behind, 3 of 6 with them, and 4 of 6 with 0.3.0.

Another attempt measured each link's bandwidth in place of the fixed 100 ms. Each measurement repeated about 1 MB, and 3 of 4 followers stayed behind, so it was not kept.
Longer round trips remain open: `open_defect_backlog_from_a_link_with_200_ms_repeats_no_pending_transaction`.
