# A signer that a recovery left out regained its stake (N123)

**Found by** an independent tester (a model), with `omitted_signer_regains_third.py`. The manual said to leave out the export of an untrusted signer. That signer started a node, had 100 seats a few terms later, and halted the chain by stopping.

**Cause.** Stake without an export is suspended, and its key can resume it (L10). Nothing else could remove it.

**Fix.** `pawl genesis recover --unlock KEY...` unlocks that stake, with or without an export. It then has no seat, and L8 refuses a new lock for its key until the evidence period has passed. The manual and the report name the option.

**Rejected.** Unlocking all omitted stake. A signer that was only unreachable would lose its seats for the evidence period, which breaks the promise that suspended stake resumes. No input tells the two apart, so the survivors must.

**Limit.** After the evidence period the owner has its coins and can stake them, as can the owners of the lost keys. The script, which only omits the export, still fails; its form with `--unlock` passes.

**Test.** `every_deposit_is_credited_once_after_half_of_the_signers_are_destroyed`.
