# Transactions expired while a node caught up

**Found by** two independent testers (models), by reading, and confirmed by the test below.

**Cause.** The wait was counted only in pivot blocks. A transaction that a node accepted while it was 7,200 blocks behind had expired once the node caught up. It was then dropped if it followed a gap and the mempool was half full.
By reading, an old transaction was also dropped if the gap before it was only a row of the overflow table.

**Fix.** Expiry also takes 30 minutes on the node's clock, and needs a sender none of whose transactions, in memory or in that table, can take effect next.

**Cost.** Nothing expires in the first 30 minutes after a start. Eviction by rank still bounds the memory.

**Test.** `catching_up_expires_no_transaction`. Two older tests passed 7,300 blocks on a stopped clock, which is this fault's trigger; they now advance it by half a second per block.
