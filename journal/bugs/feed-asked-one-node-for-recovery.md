# One node could hide a recovery from the TypeScript feed

> Replaced by [A new feed hashes the genesis to the chain id](../chain-id-preimage.md).

Found by an independent tester (a model). A feed without a cursor omitted the halted chain's deposits if its first node denied the recovery.

**Cause.** The absence of a recovery link has no proof, and only the delivering node was asked.

**Fix.** The first batch waits until every node has answered or failed. A node that failed is asked every second until it answers, and a link from any node ends the feed.

**Cost.** A node that hangs delays a new feed's first batch by one request timeout, 12 s by default.

**Limit.** If no honest node answers before the caller stores a cursor and restarts, the recovery stays hidden.

**Test.** "a node that denies the recovery does not hide it".
