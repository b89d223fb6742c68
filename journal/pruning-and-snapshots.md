# Pruning and snapshots

The rules are W12 and N1 to N7. This file has the alternatives.

## Problem

A node kept 400 bytes per transfer for ever, and an empty one executed the chain from the genesis, a minute per day of history. A restart parsed the whole genesis.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What may a block refer to? | The members of a block's epoch have parents and references at most `reference_depth` heights below that block. A violation makes the merging block dead, as an oversized epoch does. | A limit by the referring block's own height: a chain of side blocks, each valid, reaches back any distance, and the merger would need all their ancestors. |
| How does the rule start on an older chain? | `reference_depth` heights after the handoff to version 3. A node that has not executed that handoff defers a block that would be stale. | At the handoff itself: blocks above its pivot exist before it is certified, so nodes would disagree on them. |
| How does a restored node get the window? | It is a state table, so the certified root covers it. | Headers from peers: nothing certifies that a list of them is complete. |
| Where does a server keep chunks? | In a table, by hash, written while it computes the root, for the last two roots. Unchanged chunks are stored once. | A pinned view of the store: a restart loses it, and it holds every replaced file for a term. |
| Who starts from a snapshot? | A node with a retention that has never been current, or whose history is older than that retention. | Every empty node: an operator who chose no retention expects all history. Every node that is behind: `first_retained_height` cannot describe a gap, so it would delete history that its operator asked to keep. Only a node that has executed nothing, which was the first rule: an unstaked peer that sent checkpoint 1 first left it behind pruned peers for good. |
| What does a pruned node say of an unknown hash? | Error 1007. | "Not found", "failed" or "nonce used": a wallet would pay again for a pruned success. |
| When does deleted data leave the disk? | A run counts the bytes that its tombstones hide, and a full merge starts once they outweigh the rest. | The size ratio alone: tombstones are small, so the oldest run was rarely merged and the disk kept growing. |
| How does a restart avoid the genesis? | The store keeps a summary of it. | Faster parsing: the file has 1 GB with 10 million accounts. |

A checkpoint of version 1 has no time. Reading its 0 as a time deleted all such history right after an upgrade, so it counts as having the first certified time.

## Found on the way

- The simulator found an underflow in the mempool's count of insertions, after an installation had replaced the state.
- Of 1,300 seeds with pruning, ten stalled: after an upgrade every snapshot was too early to use, and with short terms each new manifest counted as progress. In one, a node served a snapshot whose accumulator peaks it had just pruned, and stopped.
- The test of the descriptor limit found that evicted handshakes kept their sockets until their task next ran.

## Real power loss

Four virtual machines ran eight nodes, a million accounts and 400 transfers a second for 12 minutes, with terms of 40 checkpoints. One machine kept all history and never failed. The other three each had a signer and a relay
with a retention of three terms. The relays and one signer were emptied whenever they had caught up, and links were limited to 1 MiB/s, so that most losses hit a download. A process on each machine recorded every reported height outside the
affected disk, and compared receipts, blocks and history proofs with those of the first machine.

| | First run | After the fixes below |
|---|---|---|
| Power losses; 13 times of all three machines at once | 71 | 71 |
| Snapshots installed | 56 | 61 |
| Installations that a restart repeated | 4 | 1 |
| Restarts during the download of a snapshot that was still the newest | 31 | 31 |
| Of those, resumed with the earlier chunks | 7 | 31 |
| Answers compared | 5,272 | 5,029 |
| Wrong answers, lost heights and exits | 0 | 0 |
| Transfers credited once, of 288,000, by a new database that lists the pruned nodes first | All | All |

- A kill kept the chunks and a power loss did not. They are large values, which do not fill the memtable, so nothing synced the log.
- A miner that waited for its snapshot extended the genesis, and a pruned node took a syncing peer's old tip for a fork. Both raised the alert for refused forks on every peer.
- Before it had caught up, the emptied signer released only Sign votes for first checkpoints of terms, which were already certified.

A third run tested rule N7. It restored an old copy of `data_directory` where the others emptied it, with 200,000 accounts and terms of 16 checkpoints. Through 92 power losses and 199 installations, 6,108 answers matched, and all 216,000 transfers
were credited once. Of 31 interrupted downloads, 29 resumed; the other two were restarted less than 3 s after they began. Peers logged refused forks, probably because a node on an old copy mines until it learns that it is behind.

## A retention on an old store

A retention of one day on 30 days of history deleted 2.5 million certificates in two minutes, during which the slowest status call took 0.1 s. Blocks follow at 2,048 per tick, so the 5 million take about 40 minutes (extrapolated).
The directory peaked at 1.4 times its size during a full merge. Blocks were not deleted while the node was behind, which a node that executes a long history always is.

## Not built

A node without a retention still executes all history, which took 17 minutes for 30 days. Fetching old receipts behind a snapshot would make it ready at once, but needs a second sync protocol.

Chunks are cut by row count, so one new account changes all later chunks, and each term writes the whole state again.

The simulator does not bound an outage of all unpruned nodes by the retention. In seed 8085213 one pruning signer certifies alone on a chain of version 1, and the others stall.

Beside a Bitcoin-family node there is neither a retention nor a snapshot.
