# A saturated node gives each sender a window of nonces

This replaces the priority levels of [admission-signal.md](admission-signal.md), the trade-off on blocked transactions of [flow-control.md](flow-control.md), and "Overload is open" of [voter-thread.md](voter-thread.md).
The machine was shared, at a load average of 50 to 300.

## Problem

At three times the capacity, from senders that continue after a refusal, a third of the capacity became final. There were three causes.

| Cause | How I knew |
|---|---|
| The backlog counted only ready transfers. Once gaps had emptied it, every distant nonce was verified. | In the simulator, nodes accepted 3,618 a second, 1,213 became final, and 90,000 were pending. |
| At a high rate, the overload waits in the RPC server, where the engine does not see it. Timeouts there made the gaps. | A trace on processes: the queue delay was 1 to 15 ms, and the limit over 500,000, while calls timed out. |
| The load generator let each refusal of a new nonce postpone the retry of the lowest one. | By reading. Such a sender repeats about one transfer per hint, so no policy could have passed the scenario. |

The last is a change of the workload, so the old 33% compares with no figure below. The simulator's senders always retried properly.

## Invariant

A node that limits its backlog verifies a client's transaction only if its rank is among the best of that backlog, up to the limit. Eviction and mining already follow that order.

The rank grows with the nonce, so the rule never refuses a nonce while it admits a higher one, and a gap can always be filled. The threshold is max-min fair: a sender below it is never refused.
A blocked transaction counts while it is new, so one that stays for good takes no share.

| Option | Why not |
|---|---|
| Refuse everything behind a gap | By reasoning: a sender that spreads its nonces gains one per relay hop. |
| A window in proportion to the free backlog, without state | By calculation: each block frees a tenth, which is 100 times the share of one of 1,000 senders. |
| A controller on the window alone | By reasoning: the nodes' integrators diverge, and the fastest takes all. A rank that is read from the mempool is about equal on all nodes. |

## Steps in the simulator

Five nodes with a fifth of a core each hold 3,500 transfers a second. 200 senders offer 10,500 or 12,000 to random nodes. `flood_figures` prints these rows.

| Design | Seeds | Final per second | Light senders, p99, s |
|---|---|---|---|
| Before; with one entry node per sender; one sender alone | 1 | 1,902; 1,213; 145 | 18.6; 16.5; 10.0, with up to 5 s of the next note |
| The rank limit, which grows by the missing factor per 0.8 s | 1 | 2,714 | |
| Per 3 s | 3 | 2,814 to 2,870 | 3.7 to 4.2 |
| That, with the backlog limit smoothed over 4 s | 3 | 1,583 to 1,697 | 8.7 to 9.1 |
| Per 3 s, with 0.6 times the limit | 3 | 2,796 to 2,999 | 3.1 to 3.4 |
| Per 3 s, and windows shrink while a sixteenth of the limit awaits verification | 3 | 3,044 to 3,259 | 3.2 to 3.9 |
| Per 3 s, with three times the block limit instead | 3 | 3,191 to 3,345 | 4.4 to 5.4 |
| Per second, twice the block limit, and a quarter of the window from 1/32 of the limit | 3 | 3,174 to 3,430 | 3.8 to 4.2 |
| The same with 1/32 of the window from 1/64 | 3 | 3,470 to 3,674 | 4.4 to 7.9 |
| **Kept:** 1/16 of the window from 1/64, on later code | 3 | 3,562 to 3,680 | 4.0 to 4.2 |

- **Wrong guess: the right transfers would be enough.** The CPU was then 80% busy. A block opened all windows, their verification raised the queue delay, that shrank the blocks, and the node idled until the next large one. Smoothing the limit made it worse, and pacing the refill cured it.
- **Twice the block limit** is the deletion of the rule that halved frequent blocks. It had been kept for the waits in floods, which the windows now bound.
- **Slow growth broke the recovery from a burst,** whose clients retry each nonce by its own hint: normal waits from second 56.5, against 48 to 50 before. A hint by distance alone keeps the last nonces at 5 s. The lesser of that and the spaced hint gave 54.5, and growth per second 50.1 to 51.6 in four seeds. That is still 2 s worse than before.
- **A simulated consumer on a node that does not sign** showed waits of up to 5 s more, unless that node was queried. The figures use a signer.

## Refusals

The engine decides, and the RPC server only repeats a refusal with the longest hint, for one second. The [rejected design](rpc-under-overload.md) repeated every refusal until its hint ended, and so closed the nonces that were about to enter the window.
The server also paces answers with many refusals to 50,000 errors a second. By the earlier profile that is a tenth of a core. It slows only a client that bounds its open calls.

## Results

[Performance](../docs/performance.md#overload) has the kept design in the simulator. The roofline at 20 times the capacity is set by parsing: each of four entry nodes spends 2 µs on 17,500 transfers a second, 18% of its CPU. The result is 72%, against that 82%.
The simulator's senders have any number of open calls, so it does not model the pacing of refusals.

On processes: five nodes and the generator on 8 cores, a debug build, 1,000 senders, one run each. The rate is that of 24 s. I did not find the highest rate that holds, so the first row is the reference.

| Offered per second | Final per second | Light senders, p99, s |
|---|---|---|
| 36,000, from senders that obey hints | 28,000 | 7.3 |
| 100,000, from senders that continue | 27,300 | 7.5 |
| The same, while a signer is killed for 8 s | **17,200** | 8.1 |
| 40,000 from one sender, to random nodes | 39,900 | 4.6 |

In the first two rows the cores were about three quarters busy, so the limit may be too low. In the third, nodes accepted 727,000 transfers that were not final in time. My guess is that the killed node held nonces that it had not relayed, that the gaps outlasted the 4 s for which blocked transfers count, and that the windows then grew. No trace confirms it.
Windows shrink during a burst only below a limit of 65,536, since the RPC server's 8,192 unanswered transactions pace a faster node. That threshold is reasoned, not measured.

Two runs of 140 s had a retention of 15 s. The growth is that of the worst node, from second 20 to 80, then in two periods of 30 s:

| Load | Final per second | Light senders, p99, s | Memory, MiB | Disk, MiB |
|---|---|---|---|---|
| 8,000 a second, with bursts of 24,000 | All | 4.1 | 274; 45; 56 | 148; −18; 3 |
| A flood of 100,000 | 25,800 to 28,100 | 9.8 | 656; 211; 103 | 807; 203; 289 |

The disk is flat below the capacity. Neither run shows flat memory, and the flood's disk still grows. The runs are too short to tell filling caches from a leak.

A profile at 150,000 a second, before this change, showed the overflow table moving blocked rows in and out, for up to 430 ms per tip. A tip now restores at most 1,024 of them to a half full mempool. Its effect is not measured.
