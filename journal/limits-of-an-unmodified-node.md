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

## Either of two conflicting payments can be mined: stands

The committee could lock the first one that it sees, as Dash does. But it would then have to refuse a valid block that has the other, so anyone could orphan a stock miner's block with two transactions, and P5 says that miners order blocks. A rule among pawl's nodes, such as "the newest wins", binds no stock miner either. What pawl can promise is the outcome: the test has two nodes acknowledge one each, mines either, and expects one `final` and one `failed` that names it.

## Memory in a pause: not inherent, and kept

This replaces the verdict of `memory-in-a-pause-beside-litecoin.md`, whose designs still apply. The records could be read from the store, at the price of a fallible disk read in about 70 lookups, which include those that decide votes. The gain is 200 kB a day on Litecoin (extrapolated). Beside it, litecoind's own anonymous memory grew by 1,143 bytes per empty block over 10,000 blocks, which includes its database's write buffer.

The stated figure was wrong, though. It had been measured without transactions. With five deposits per block, the simulator showed 2,659 bytes per block, because every retained transaction had an entry in memory until it was final. The outbox removed those entries, and the same run then stayed below 400 bytes. The test now has deposits, and asserts that bound.

## Litecoin Core 0.21.5.6

A build of that tag passed the contract test and the tests of node faults, large blocks and the altered MWEB input, once each. The test suite still uses Debian's 0.21.2, so it does not reach the acceptance of a block above 16 MiB.
