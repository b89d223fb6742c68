# Acknowledged evidence became unknown

**Found by** an independent tester (a model).

**How it shows.** Two senders report one key, and one report becomes final. `pawl_getTransaction` then answers 1004 for the other. The stake is forfeited correctly.

**Cause.** The record of a displaced transaction is its sender and nonce, and evidence uses no nonce.

**Not fixed.** One design was considered and not built: a record that always means `pending`. On a pruned node it would also report a final transaction as pending for good, where the node now answers 1007. A correct `failed` needs the key in the record, which changes the store's format.

**Test.** `acknowledged_evidence_has_a_state_after_equivalent_evidence_is_final`, which passes since [a later fix](displaced-evidence-has-a-state.md).
