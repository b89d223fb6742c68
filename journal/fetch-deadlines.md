# One deadline per link

## Problem

Three reviews in a row halted finality with unstaked links ([second](second-protocol-review.md), [third](third-protocol-review.md), [fourth](fourth-protocol-review.md)). Each attack used a resource that links shared:
40 slots for offers, 8 for tips, a turn, a credit for first deliveries, or a timer that another link's request restarted. Each fix added a rule, and the next attack used that rule.

## Design

Nothing that a link needs for progress is shared. Rule S7 has the details.

| Was shared | Now |
|---|---|
| 40 slots for offers, with credit and a lottery; 8 for tips, with turns | None. They bounded memory and the cost of a pass. Links now share headers and bodies by hash, and a pass reads only the links that are due. |
| Six waits, each with its own exceptions | Every wait ends when the link is overdue. |
| The turn of the link that had delivered, and every fourth turn for untrusted links | An overdue link needs no turn. |
| A verification, which ended with its link | It belongs to the block, and its verdict is remembered. |

## What ends a wait

| Option | Why not, or result |
|---|---|
| A fixed time per request | The rate falls to one response per wait. At 10 s that was attacks P6 and P8. Not measured again. |
| A fixed time per offer, which nothing moves | Every link of a node that lags by that time downloads every body. With 16 links the useful rate is a sixteenth, so the node never recovers. Not built. |
| A wait that any delivery restarts | A peer delivers one small block per wait. Not built. |
| A wait that deliveries postpone in proportion to their size, at the link's own measured pace (chosen) | To keep a link waiting, its competitors must deliver the same data about half as fast as it would. Honest duplicates make its response slow, and so lengthen its next wait. |

`slow_downlink.rs` gives the time to download 44 MB from links that share a downlink, as a multiple of the time for one copy. Each figure is one deterministic run, cut off at 1,000 s.

| Links | Downlink | Earlier rules | One deadline | And no retransmission into a silent link |
|---|---|---|---|---|
| 8 | 0.2 MB/s | Cut off | Cut off | 1.18 |
| 8 | 1 MB/s | 4.54 | 1.05 | 1.05 |
| 16 | 0.5 MB/s | Cut off | Cut off | 1.43 |
| 16 | 2 MB/s | 2.54 | 1.10 | 1.10 |
| 100 | 1 MB/s | 4.54 | 1.06 | 1.06 |
| 100 | 5 MB/s | 2.09 | 1.18 | 1.18 |

So the earlier rules also collapsed without an attacker. What remained was the retransmission of a request whose response was still in transit: each copy delayed the next response, until all timed out.

## The earlier attacks

Each figure is one deterministic engine test, with a round trip of 100 ms.

| Test | No attacker | Earlier rules | One deadline |
|---|---|---|---|
| Sync of 2,400 s beside 10 members that stay silent and reconnect | 1.2 s | 40 s | 8.3 s |
| The same beside 99 | 1.2 s | 545 s | 8.3 s |
| Sync under load beside 99 members that withhold bodies | 5.6 s | Not recorded | 7.1 s |
| Stall after 33 MB of dead blocks, beside 20 links that withhold bodies | 3.1 s | Not recorded | 5.2 s |
| The same if they deliver each body just before the miner | 3.1 s | Not tested | 6.6 s |
| Snapshot sync beside 99 members that refuse slowly | 0.9 s | 25.5 s | 2.9 s |

## What failed

- **Charging S9 for invalid bodies.** Its sender reconnects, and an honest link that relays an attacker's dead blocks would be ignored for minutes. Not built; remembered verdicts make each verification cost work instead.
- **Deleting the credit starved a miner of transactions.** The credit had kept its relay slot. Any node without a slot had that defect, so a node now announces its pending transactions to each new subscriber.
- **A request owed its first 64 bodies.** A response can end after one, so links waited for a request that had become useless. A miner with a round trip of 8 s caught up 4 s later, and a deposit waited 99 s instead of 78 s.
  Asking for the oldest offer instead of the highest did not change that, and a first wait of twice the response time gave 98 s. That test's figure varies from 78 to 93 s between four seeds under the earlier rules.
- **The inbox took turns in the order of connection ids.** New links have ever higher ids, so a flood of them could keep the turn from returning. It is now a queue.
