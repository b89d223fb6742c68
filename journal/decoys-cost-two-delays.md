# Decoys could delay a deposit by two delays

An independent tester (a model) found it by rerunning a test that cf3adc0 had replaced. It is shown only in a unit test.
The manual allows a first attack 1.3 delays. A signer preferred no honest block to a decoy until the deposit had been late for nearly two.

## Cause

A transaction that only the censor's own funding can consume keeps a lateness of `D` (rule I2). It had weight until the deposit's lateness reached `2D` (rule I8).

## Fix

Once a certain transaction is the latest, and late by `D`, uncertain ones have no overdue weight, whatever their number and age. The old rule reached that state at `2D`, so the rules differ only between the two.
Ages, the depth of a fork, the test for a full block and the tie-break are unchanged.

**Cost.** An honest uncertain transaction, such as a stake transaction, also lacks that weight for as long as a certain one is that late.

**Tests.** `decoys_delay_a_deposit_by_no_more_than_a_first_attack` and `deposit_outweighs_a_decoy_after_one_delay`.

## One delay remains open

Nothing confines decoys to a window's first attack, so they can still delay a later deposit by `D`: `open_defect_decoys_delay_no_deposit_after_the_first_attack`. These were rejected by reading:

- **A threshold below `D`.** An honest block may take `3D/4` to return, so some certain transaction would always be that late, and uncertain ones would never have weight.
- **A lower cap in rule I2.** That cap also bounds the depth at which a signer accepts an honest block, so it would trade a delay for a halt.
- **No weight for a transaction that has reached the cap.** The censor would keep a supply just below it.
