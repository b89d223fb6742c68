# A peer's request for transactions made the node and the voter's thread do unpriced work (N85, lead 2)

**Found by** a design review (a model), by reading. A peer could name one large transaction 64 times. The driver then read 51 MB of JSON on the engine's thread for a charge of 11 ms, and with `txindex` the response could exceed its limit and end the session.

**Cause.** `GetTransactions` passed the peer's hashes to the enforcing node, and was charged for the reply after that was cut to 1 MiB.

**Fix.** pawl reads only distinct hashes of its mempool that fit one reply, by the sizes of its copies, and charges 10 ns per byte before the read. That price is the review's estimate. A request without such a hash causes no call.

**Tried and reverted.** c130dd40 answered from the stored copies. `replacement_during_a_restart_of_the_miners_pawl_is_mined` then failed 4 of 4 runs. The likely cause, by reading: the hash and the copy of a replaced transaction stay until the next listing, so the peer got the original before its replacement. Only the node knows that it is gone.

**Cost.** A transaction without a copy counts as 400 kB, so a reply has at most two of those. The others come by relay or in a later round.

**Tests.** `requests_for_transactions_outside_the_mempool_cause_no_call_to_the_node` (608 calls before the fix, and 108 when idle), and `selection_has_distinct_known_hashes_up_to_the_capacity`.
