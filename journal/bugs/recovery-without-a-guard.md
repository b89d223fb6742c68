# Lost guards blocked a recovery (N122, N124)

**Found by** an independent tester (a model). In `guardless_survivor_blocks_recovery.py`, a recovery listed 40% of the stake without an export, never started, and could not be built again. In `all_guards_lost_prevents_recovery.py`, no signer had a guard to export.

**Cause.** A survivor was known only by the export of a usable guard. `genesis new` did not compare stakes with exports, and accepted only exports of the certificate's chain.

**Fix.** A missing or stale guard has an export, which counts no seat toward `PROVEN` and cannot be imported. `genesis new` refuses a recovery whose exports are no quorum, and two different exports of one key. `--replaces` names a recovery that got no certificate. See [the decision](../guard-renewal.md).

**Cost.** `export-guard` on an empty directory now succeeds, and says that the guard is missing. The import refuses that file.

**Tests.** `recovery_admits_a_lost_guard_and_is_replaced_if_it_gets_no_certificate` and `chain_is_recovered_after_the_loss_of_every_guard`.
