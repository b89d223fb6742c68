# Decoys can delay a deposit by two delays

An independent tester (a model) found it by rerunning a test that cf3adc0 had replaced. It is open, and shown only in a unit test.
The manual allows a first attack 1.3 delays. A signer prefers no honest block to a decoy until the deposit has been late for nearly two.

## Cause

A transaction that only the censor's own funding can consume keeps a lateness of `D` (rule I2). It has weight until the deposit's lateness reaches `2D` (rule I8).

## A fix was built and not kept

In 8de7683, uncertain transactions lost their overdue weight once a certain one was the latest, and late by `D`. In the unit test the deposit then won after 185 s. The simulator's tests and 3,000 new seeds passed.

It was not run beside signers of 0.3.0. By reading, with many decoys those reject the block that a new proposer selects between `D` and `2D`, so a mixed committee would fail rounds. Decoys would also still cost each later deposit one delay.

## A lower cap

A cap of `D/2` would meet the manual. By reading, the same cap bounds the depth at which a signer accepts an honest block, also for a deposit that depends on another unfinalized transfer.
An honest block may take `3D/4` to return, so that cap would trade a delay for a halt. A cap of `3D/4` still costs 1.5 delays.

`open_defect_decoys_delay_a_deposit_by_no_more_than_a_first_attack` shows it.
