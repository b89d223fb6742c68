# Pruning and snapshots

The rules are W12 and N1 to N6. This file has the alternatives.

## Problem

A node kept 400 bytes per transfer for ever, and an empty one executed the chain from the genesis, a minute per day of history. A restart parsed the whole genesis.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What may a block refer to? | The members of a block's epoch have parents and references at most `reference_depth` heights below that block. A violation makes the merging block dead, as an oversized epoch does. | A limit by the referring block's own height: a chain of side blocks, each valid, reaches back any distance, and the merger would need all their ancestors. |
| How does the rule start on an older chain? | `reference_depth` heights after the handoff to version 3. A node that has not executed that handoff defers a block that would be stale. | At the handoff itself: blocks above its pivot exist before it is certified, so nodes would disagree on them. |
| How does a restored node get the window? | It is a state table, so the certified root covers it. | Headers from peers: nothing certifies that a list of them is complete. |
| Where does a server keep chunks? | In a table, by hash, written while it computes the root, for the last two roots. Unchanged chunks are stored once. | A pinned view of the store: a restart loses it, and it holds every replaced file for a term. |
| Who starts from a snapshot? | A node with a retention that has executed nothing. | Every empty node: an operator who chose no retention expects all history. A node that is behind: its history would have a gap, which `first_retained_height` cannot describe. |
| What does a pruned node say of an unknown hash? | Error 1007. | "Not found", "failed" or "nonce used": a wallet would pay again for a pruned success. |
| When does deleted data leave the disk? | A run counts the bytes that its tombstones hide, and a full merge starts once they outweigh the rest. | The size ratio alone: tombstones are small, so the oldest run was rarely merged and the disk kept growing. |
| How does a restart avoid the genesis? | The store keeps a summary of it. | Faster parsing: the file has 1 GB with 10 million accounts. |

A checkpoint of version 1 has no time. Reading its 0 as a time deleted all such history right after an upgrade, so it counts as having the first certified time.

## Found on the way

- The simulator found an underflow in the mempool's count of insertions, after an installation had replaced the state.
- Of 1,300 seeds with pruning, ten stalled: after an upgrade every snapshot was too early to use, and with short terms each new manifest counted as progress. In one, a node served a snapshot whose accumulator peaks it had just pruned, and stopped.
- The test of the descriptor limit found that evicted handshakes kept their sockets until their task next ran.

## Not built

Beside a Bitcoin-family node there are no snapshots.
