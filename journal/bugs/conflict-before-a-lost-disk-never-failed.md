# K24: on a new data directory, a payment with a final conflict never failed

**Found by** the developers of 0.4.0, who listed it as a known issue. The payment got errors 1004 and 1013.

**Cause.** Only rows were compared with final blocks, and a refused transaction never became one.

**Fix.** An index has the spender of every final input, and `pawl_sendTransaction` reads it before it asks the node. The record that this leaves is bounded, because any client can cause one: beyond 32 MiB the answer is still 1011, but no status is stored.

**Cost.** 64 bytes and the store's overhead for each final input. A client's MWEB part is unverified and could be forged for another's hash, so it proves nothing: a payment inside MWEB still gets 1013.

**Tests.** `payment_fails_by_a_conflict_that_was_final_before_a_lost_disk`, which was an expected failure.
