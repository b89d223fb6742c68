# Copies with invalid witnesses exhausted the capacity for clients

**Found by** an independent tester (a model), in the unreleased rule B20. After 130 large copies of one pending transaction, `pawl_sendTransaction` answered 1012 to a valid payment.

**Cause.** `sendrawtransaction` succeeds without validation if the mempool has the hash. pawl stored the client's bytes as a new entry.

**Fix.** pawl reads the node's copy, and stores that.

**Cost.** One `getrawtransaction` per call.

**Test.** `copies_with_invalid_witnesses_neither_use_capacity_nor_replace_a_payment`.
