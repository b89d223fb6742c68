# A connection renewal lost MWEB payments

**Found by** an independent tester (a model), as a regression of [the expiring connections](templates-while-pawl-hangs.md) before their release. Beside a node without `whitelist=noban`, up to 7 of 20 MWEB payments reached no miner.

**Cause.** Such a node sends its queued announcements at random intervals of about 5 s, and discards the queue when pawl closes a replaced connection. A template reveals other transactions later, but omits MWEB.

**Fix.** pawl lists the enforcing node's mempool every 8 s, and treats the hashes that the previous listing lacked as announced. A longer overlap of the connections would only make the loss rarer, because the interval has no bound.

**Cost.** One `getrawmempool` call every 8 s, and one hash in memory per mempool entry. Neither was measured.

**Test.** `payment_whose_announcement_stays_queued_reaches_the_miner`.
