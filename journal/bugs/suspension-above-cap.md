# Suspended stake exceeded its cap after an unlock

**Found by** an independent tester (a model).

**How it showed.** With 10% of the stake suspended, a key with 60% unlocked. The table then omitted 25% of what was left.

**Cause.** The cap limited new suspensions only. The simulator's checker allowed the same.

**Fix.** From protocol version 4, each handoff first cuts the suspended amounts to the cap. The checker allows no new excess in that version.
Seeds below 100,000,000 stay at version 3, since the chain id covers the version, and every recorded seed would otherwise become another run.

The first form of the fix also cut what a recovery had suspended. The lost signers then returned to the draw, and the recovered chain halted; the test of the recovery guide showed it. Stake that version 1 suspended would have done the same.
The second form spared any total that already exceeded the cap. An independent tester (a model) showed that it never cut an excess from version 3, and that a recovered chain halted once a large stake had joined and left.
Now a recovery's suspensions are identified exactly: they date from term 0, and their keys had no seat in it.
Cutting an excess from version 3 was built and undone: another tester (a model) showed that the upgrade then gave a lost key 133 seats, and halted a healthy chain.
Such an excess stays until its evidence period ends, as in 0.3.0: `open_defect_excess_suspension_from_version_3_is_cut`.

**Cost.** An absent key gets seats again when the cap shrinks. An existing network must approve version 4.

**Test.** `suspended_stake_shrinks_with_the_cap_from_version_4`, which also pins the result of version 3, `lost_key_stays_suspended_after_a_large_stake_has_joined_and_left` and `version_4_keeps_a_suspension_that_began_without_a_cap`.

## Version 5 cuts an inherited excess too

The cut that was undone halted a chain because it ignored who was still signing. Version 5 cuts an excess from an earlier version or a higher cap, but only until the suspended and absent keys hold a quarter of the table.
A review proposed the quorum's own limit of a third. That leaves no room for the draw's rounding, nor for one more signer that restarts.
The key that got 133 seats gets 75. What stays above the cap is stake whose return would endanger finality, and it still leaves with its evidence period.
`cut_leaves_either_the_cap_or_a_quarter_of_the_table_to_lost_keys` checks the exact amount in 2,000 random tables.

The first version counted every key that was neither suspended nor absent as signing. An independent tester (a model) halted a chain with that: a lost key whose suspension the cut has ended has no seat in the next term, so it cannot be absent, and the cut repeated.
With four lost keys of eight, they got 75 seats and then 120 (measured on processes, after an upgrade from version 1 and after a lower cap). The test had listed keys without seats as absent. Only credited members count now.
