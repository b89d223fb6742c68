# A peer's request for transactions made the node and the voter's thread do unpriced work (N85, lead 2)

**Found by** a design review (a model), by reading. A peer could name one large transaction 64 times. The driver then read 51 MB of JSON on the engine's thread for a charge of 11 ms, and with `txindex` the response could exceed its limit and end the session.

**Cause.** `GetTransactions` was answered by a call to the enforcing node, and charged for the reply after that was cut to 1 MiB.

**Fix.** The answer comes from the stored copies of the mempool. It has each hash once, and no copy is read unless it fits the reply.

**Not changed.** A peer's request for old blocks still reads them from the node, which alone has them: two per call, one call at a time.

**Cost.** A transaction that pawl has yet to read from its node is omitted, and comes by relay or in the next round.

**Test.** `requests_for_transactions_cause_no_call_to_the_node`.
