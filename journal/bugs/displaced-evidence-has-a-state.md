# Acknowledged evidence got 1004

Found by an independent tester (a model), and first [left open](equivalent-evidence-unknown.md). It showed when another report against the same key took effect first.

**Cause.** The record of a displaced transaction was its sender and nonce, and evidence uses no nonce. The client queue also deleted it before the other report was final.

**Fix.** Displaced evidence gets a record with the accused key. It is `failed` once the final state has forfeited that stake, and `pending` before. The client queue keeps it until then. A pruned node answers 1007 in place of `failed`, as for any transaction.

**Cost.** One row per displaced report, under a new key in an existing table, so no migration.

**Limit.** Evidence against a stake that is released first, and a `resume_stake` that has lost its effect, got 1004 until a [later fix](acknowledged-resume-unknown.md).

**Test.** `acknowledged_evidence_has_a_state_after_equivalent_evidence_is_final`.
