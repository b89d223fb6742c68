# A large mempool delayed enforcement and votes

**Found by** a model that measured a tester's lead, as a regression before its release. With 200,000 unmined transactions on three shared cores, a started pawl took 70 to 100 s to invalidate a fork, where 0.3.0 took 3 to 7 s. A block that was mined 12 s after the start became final after 41 s, in place of 0.6 s.

**Cause.** A session's first request and each invalidation waited for a read of 8 MiB, at one call per transaction. A listing took over 2 s, and the poll repeated it every 8 s. The backend dropped a poll's new hashes beyond 32,768.

**Fix.** That read takes at most 8,192 transactions, and none from a mempool above 65,536. Later reads skip what it has left. The poll's interval grows with the mempool, and it defers the hashes beyond 16,384. Above 8,192 transactions, the poll replaces the verbose listing after an invalidation.

**Cost.** The invalidation after a start now took 5 s, against 2 s for 0.3.0 in the same run, and finality 0.6 s for both. pawl used 41 MiB in place of 19. Beside such a mempool, an invalidation can evict a payment that pawl has not read, as in 0.3.0. That also broke an acknowledged payment with such a parent, until [its ancestors were retained](unread-parent-hid-an-acknowledged-payment.md). A lost announcement waits for a rarer poll: 104 s at 200,000 transactions.

**Tests.** `read_of_a_large_mempool_is_bounded_and_the_next_has_only_new_transactions`, `invalidation_waits_for_no_read_of_a_mempool_above_65536_transactions` and `polls_of_a_large_mempool_are_rarer_and_announce_each_hash_once`.
