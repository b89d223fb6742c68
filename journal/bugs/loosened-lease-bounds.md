# Two tests of leases had loosened bounds (K94)

**Found by** [the comparison of 0.4.0 with its predecessor](../release-0.4.0-regressions.md#tests-that-had-been-loosened).

| Bound | Was loosened to | Now | Measured in the simulator |
|---|---|---|---|
| Rounds in 20 s while a collector withholds from a third of the members | 60 | 55 again | 32 to 45 in the test's 8 seeds |
| Collectors after others have withheld in turn | 3 | 2 again | 1 in all 12 cases |

No code changed for this: the old bounds hold again since [the leases of 199 seats](../quorum-leases.md) or another change since 0.4.0. I did not find which.

The two bounds on storage and that on seed candidates stay as they are. That comparison shows that their old numbers contradict other tests, or belonged to an unreleased design.
