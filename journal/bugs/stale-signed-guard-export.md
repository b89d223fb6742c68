# The signed export of a cancelled recovery proved a later one (N151)

**Found by** an independent tester (a model), with `stale_signed_export_proves_false_recovery.py`. A signer published a signed export, the outage ended, and it imported the export and resumed. In a later recovery someone replaced its new export by the old file. Beside a data directory that ended at the old height, the report said `PROVEN` and dropped a final deposit.

**Cause.** The signature covered only the record. "This key has signed nothing above height H" was true when it was signed, and could be replayed for ever.

**Fix.** A signature is for one attempt. `export-guard --recovery-time` signs the agreed time with the record, and `read_guard_export`, which both recoveries use, refuses a signature for any other `--time`. The option replaces `--sign`; no release had that or the signed format.

**Rejected.**

- Refusing to import a signed export. A cancelled recovery must be able to resume the old chain, and an unsigned export of the same guard would import anyway.
- Signing the recovery point. It follows from the exports, and the stale file has the stale point.
- Signing the clock. An agreed time may be a day old, so a resumed signer's old export could still be later than it.

**Cost.** The survivors agree on the time before they export, and repeat the exports if they change it.

**Limit.** Operators who resume and then agree on the very same time again are not protected. The manual and the report state that condition.

**Beside Litecoin.** The tester also noted that `genesis new --guard` took unsigned exports silently, and pins `signed` without verifying its evidence. An unsigned export is now reported as `UNSIGNED`. It is not refused, since the released procedure writes one, and `renew-guard` refuses an edited one for its owner. The evidence is still not verified. The command has no committee, and could not act on the result without one: dropping a claim may revert a credit, whereas a false claim only keeps a block that is on the active chain of each survivor's node.

**Tests.** `signed_export_of_a_cancelled_recovery_proves_no_later_one` and `recovery_reports_an_unsigned_export_and_refuses_one_for_another_time`.
