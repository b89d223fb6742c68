# Evidence against a reorged lock stayed `pending`

Found by an independent tester (a model). A node acknowledged evidence against a key whose lock was only mined. A reorg removed the lock, which became final later. The evidence was then `pending` without end, although no node had it.

**Cause.** The client queue deleted evidence whose key had no stake in the final state, as if that could not change.

**Fix.** Only a final forfeiture deletes it, as rule L15 says.

**Cost.** Evidence against a key that never has stake again stays in the client queue, at about 1 KB each.

**Test.** `acknowledged_evidence_is_mined_after_its_reorged_lock_becomes_final`.
