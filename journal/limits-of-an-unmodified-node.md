# Which known issues beside Litecoin are really the node's

Several known issues were argued to be inherent or upstream. A model that had not written those arguments tried to refute each. Figures are measured on processes on regtest, on a shared machine, unless labelled otherwise. This replaces the last claim about large blocks in `driver-against-litecoin-source.md`.

## A block above 16 MiB: refuted, mostly

**The argument** was that the HTTP server refuses a body above 32 MiB. But a valid block can have 26 MB, so one such block would have split all enforcing nodes from the public chain for good.

The RPC is not the only way in. Litecoin Core 0.21.5.6 takes peer messages of 32 MB, where 0.21.2 takes 4 MB. The driver now sends such a block on a peer connection of its own. A peer gets no verdict, so `submitheader` before and after shows a bad header or an invalid mark, and `nTx` of `getblockheader` shows that the block is stored.

A build of the tag v0.21.5.6 stored a message of 26,000,000 bytes and made it the tip. That was a small block with trailing zeros. A real one needs tens of thousands of MWEB inputs and a patched miner, and was not built.

**What stands.** A node drops an unrequested block with less work than its tip, and requests only blocks of a chain with at least that work. Announcing the descendants' headers would make it ask, but the driver gets blocks one batch at a time, and would have to become a serving peer. So a miner must now win a race from behind with such a block, instead of just finding one.

## Hangs of 0.21.2: stands

Only the node has the state that tells an altered MWEB input from the original, and pawl refuses that version on public networks. The attempt found a fault of pawl, though: it called the hung node `healthy`. It is now `degraded` after 20 s, and the test asserts that, and that nothing more becomes final.

## A node on a displaced branch after `-reindex` or a crash: stands

| Idea | Result |
|---|---|
| Give the node only certified blocks | That is the final-only node. Signers and miners need the others validated first. |
| Delete the dead branch | Only pruning deletes blocks, by whole files, and the node must serve old ones. |
| Flush before the invalidation counts | It narrows the window of a crash, and does nothing for `-reindex`. |
| `setban 0.0.0.0/0`, against other peers | It works: a dial from 127.0.0.2 was refused, and pawl's `noban` address was not. But with the manual's `bind` on loopback every other peer has pawl's address too. The ban also outlives pawl, so a node that returns to the public network would find no peer, and an operator without `noban` would lock pawl out. A firewall does the same without those effects. |

What matters is that nobody acts on that branch. The simulator's test holds the node there for seconds while certificates arrive, and asserts that the gateway grants no template and that no checkpoint is executed.
