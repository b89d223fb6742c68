# Suspended stake exceeded its cap after an unlock

**Found by** an independent tester (a model).

**How it showed.** With 10% of the stake suspended, a key with 60% unlocked. The table then omitted 25% of what was left.

**Cause.** The cap limited new suspensions only. The simulator's checker allowed the same.

**Fix.** From protocol version 4, each handoff first cuts the suspended amounts to the cap. The checker allows no new excess in that version.
Seeds below 100,000,000 stay at version 3, since the chain id covers the version, and every recorded seed would otherwise become another run.

The first form of the fix also cut what a recovery had suspended. The lost signers then returned to the draw, and the recovered chain halted; the test of the recovery guide showed it. Stake that version 1 suspended would have done the same.
A stake does not record why it is suspended, so the cut now applies only if the suspended amounts were within the cap of the previous table.

**Cost.** An absent key gets seats again when the cap shrinks. An existing network must approve version 4.

**Test.** `suspended_stake_shrinks_with_the_cap_from_version_4`, which also pins the result of version 3, and `version_4_keeps_a_suspension_that_began_without_a_cap`.
