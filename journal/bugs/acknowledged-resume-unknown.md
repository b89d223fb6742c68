# An acknowledged `resume_stake` got 1004

**Found by** an independent tester (a model), and [first left open](displaced-evidence-has-a-state.md). It showed when another transaction ended the suspension first. Evidence got the same answer while its key had no stake.

**Cause.** Nothing recorded a `resume_stake` that had lost its effect. The query for displaced evidence had no state for a missing stake.

**Fix.** Every displaced transaction has a record, and every record has a state. A `resume_stake` is `failed` once the final state neither has that suspension nor can get it, and the client queue keeps it until then.
Evidence against a key without stake is `pending`: it takes effect if the key is locked again, so `failed` would not be permanent.

**Cost.** One row per displaced `resume_stake`, under a new key in an existing table. Evidence against a released stake stays `pending` without end.

**Tests.** `acknowledged_resume_has_a_state_after_an_equivalent_one_is_final` and `acknowledged_evidence_is_pending_while_its_key_has_no_stake`.
