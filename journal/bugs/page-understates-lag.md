# The page understated a stop of finality

> Partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md).

An independent tester (a model) found it. A node that restarted 45 s into a pause reported a block as "eligible for 8 s". With a suspended enforcing node, the lag was 0 s.

**Cause.** Both figures came from the pivot time of the oldest unfinalized block. A restart resets that time, and a node without its enforcing node has no new block.

**Fix.** The reason of a pause gives the newest checkpoint's age, which survives a restart. In a pause the page also estimates the lag from that age and the block's timestamp. The lag is `unknown` while the node is `syncing` or lacks its enforcing node, and the latter is shown as `disconnected`. The node detects a suspension in about 12 s.

`finality_lag_ms` and its metric omit a node's downtime (rule T3). In a later run with a restart 20 s into a pause, they were not reset. The alerts do not use them.

**Cost.** Beside a Bitcoin-family node, one more request per poll.

**Tests.** In `browser/node-page.test.js`: "keeps the length of the pause across a restart" and "shows no lag while the enforcing node is suspended".
