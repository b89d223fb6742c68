# Limits on what a peer can use, and the wait before a refusal

## Frames before `Hello`

The transport does not know `Hello`, but an acceptor sends nothing before it. So the small limit ends with the first frame sent, and the engine's interface to its hosts does not change.
Peers that have sent `Hello` can still hold partial frames. When the 32 inbound relay links fill the budget, the largest buffer is at least 4 MiB, so it is one of theirs. Members and up to 512 other staked keys have more links, and could still crowd out large frames until [the oldest buffer was closed instead](shared-limits.md).

## The request quota

| Option | Outcome |
|---|---|
| One bucket that admits or ignores each request | A greedy peer takes every refill, and honest peers cannot fetch a block's transactions. |
| A fixed share per link | A node that syncs from a signer with 300 links would get 0.15% of its time. |
| Admission per link as before, with the charge multiplied by the number of busy links while the shared bucket is exhausted (chosen) | With one busy link the arithmetic is the old one, so sync from one peer has the same quota. The links are counted only while the bucket is exhausted. |

A new link inherits the shared debt. Under attack an honest new link therefore waits a few seconds for its first response; established ones do not.

## Addresses

An allow list would need a setting in every private cluster. The configured addresses already show which kinds of network a node is on, so S10 derives the list from them.
A node on a private network can still be made to open a TLS handshake to any private address.

## The wait before a refusal

The refusal of a deep fork takes one round trip, yet took up to 2.0 s. Reading the path showed three waits, each of which now has a test in `forks.rs` that fails on the earlier code:

| Wait | Cost | Now |
|---|---|---|
| The attacker also relays honest blocks, and each peer has one fetch. Blocks to rebuild went first. | One round trip for the fetch in progress, and one for each such block that was queued | An offer more than 32 heights above the tip goes first and replaces that fetch. |
| A download that waited for another peer's bodies deferred all header requests. | 400 ms, repeatedly | It defers a distant offer only if it is distant itself. |
| Consecutive announcements were asked about newest first, and a refusal did not reach the parent. | One round trip each | One answer refuses the offered parent chain. |

Kept: a fetch that awaits bodies is not replaced, and a node that lacks certified blocks fetches those first (S6). The full-size scenario was not repeated, so how much of the 2.0 s these waits caused is unknown.
