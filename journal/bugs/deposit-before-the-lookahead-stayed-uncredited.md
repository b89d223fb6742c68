# A deposit stayed uncredited after its address was watched (N23, N118, K2)

**Found by** an independent tester (a model). Index 10,100 was paid, and then index 200, which made the service watch the first. Its later deposits were credited, and its first one never.

**Cause.** A payment that extended the lookahead reopened only the checkpoints from its own.

**Fix.** [Each registered index is looked for in every checkpoint](../descriptor-reserve.md).

**Cost.** Up to half as many addresses again, at most a million, and a backfill each time that they are used up. `reconcile` and `export` exit with status 75 during it. The first start scans every checkpoint once if the database has a descriptor. An index that the lookahead never reaches stays a limit.

**Test.** `each_payment_to_a_watched_index_has_its_credit_on_sqlite` (seeds 4 and 5 of 8 failed before), `upgrade_looks_for_the_registered_addresses_in_every_checkpoint` and `most_deposits_cause_no_backfill_and_none_precedes_an_unused_descriptor`.
