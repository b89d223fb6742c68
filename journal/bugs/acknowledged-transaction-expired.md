# An acknowledged transaction expired

Found by reading: rule L15 contradicted the promise that a node loses nothing that it has accepted from a client. A half-full mempool dropped a client's transaction that a nonce gap or a low balance had blocked for an hour.

**Cause.** Expiry did not distinguish a client's transaction from a peer's, and also deleted it from the client queue.

**Fix.** A client's transaction has an arrival height that never expires. The client queue deletes only what is final or has failed. A transaction that returns from a discarded block is not known to be a client's and can still expire from memory, so the queue's rotation returns whatever the mempool lacks.

**Rejected.** If no transaction of a block expired, a miner could fill every node's overflow table for good.

**Cost.** A client's blocked transactions occupy its own node's memory or disk until their nonces are used. Eviction by rank still bounds the memory, but others that follow a gap can get 1012 for that long. No format changes.

**Tests.** `acknowledged_transfer_behind_a_nonce_gap_is_kept_until_it_is_final`, `blocked_transfers_do_not_expire_after_a_restart_or_a_reorg`. `blocked_transactions_expire_when_they_take_up_capacity` asserted the fault, and now sends as a peer.
