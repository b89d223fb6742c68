# Suspended stake exceeded its cap after an unlock

**Found by** an independent tester (a model).

**How it showed.** With 10% of the stake suspended, a key with 60% unlocked. The table then omitted 25% of what was left.

**Cause.** The cap limited new suspensions only. The simulator's checker allowed the same.

**Fix.** From protocol version 4, each handoff first cuts the suspended amounts to the cap. The checker allows no excess in that version.
Seeds below 100,000,000 stay at version 3, since the chain id covers the version, and every recorded seed would otherwise become another run.

**Cost.** An absent key gets seats again when the cap shrinks. An existing network must approve version 4.

**Test.** `suspended_stake_shrinks_with_the_cap_from_version_4`, which also pins the result of version 3.
