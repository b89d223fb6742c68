# The finality lag counts blocks that a node lacks

An independent tester (a model) found that a signer which trailed a miner by a minute reported a lag near 0. The lag was the pivot time of the oldest stored block, which starts when the block is stored. No alert read it.

| Option | Why not |
|---|---|
| The time since a peer's `Status` named a higher tip | Any peer can name any height. |
| The age of the oldest missing header | With a delay of 180 s it is never late. Once the node has caught up it reads 0, while every deposit of the next delay is still a minute late. |
| The arrival of the header of the oldest unfinalized block, stored or not | Kept |

A withheld body counts only while the node has no block at all above the checkpoint, so it cannot hide or fake a lag on a chain that grows.
Beside a Bitcoin-family chain, pawl cannot check work. A missing block therefore counts only from a trusted link, and a stored one from any, since nobody can name a hash before it exists.

Measured on processes on a shared machine, with [flow control](flow-control.md) switched off: the signer understated the lag in 105 samples before, once as 0.6 s against the miner's 74 s, and in none of 102 after.
The times are in memory, so a restart still resets the lag ([page-understates-lag.md](bugs/page-understates-lag.md)).
