# What the fixes since 0.3.0 cost under signer faults

The [run with a failing third of the committee](../docs/performance.md#a-third-of-the-committee-fails-at-peak), three times per commit, alternating on one virtual machine with 32 cores:

| Commit | Wait, p99 (s) | CPU of the median signer (ms/s) |
|---|---|---|
| f9e6360 | 6.4, 8.2, 21.6 | 24.8, 24.4, 23.7 |
| 917c3e4 | 5.7, 7.9, 6.6 | 26.0, 26.7, 26.2 |

The third run of f9e6360 failed its limit on the wait. The host was contended during it and the first. The waits show no difference, and signers use about 7% more CPU time.

## The three failures at 300 seats

One run each of a release build of 478252f, with 300 signers and 100 relays, on 32 cores that also ran builds and tests. Every deposit was credited, and no promise was broken.

| Scenario | Wait, p99 (s) | Targets |
|---|---|---|
| `split-votes` | 29.2 | With late votes the p99 was 30.9 s, against 30 |
| `handoff-reorg` | 63.8 | Met |
| `deep-fork` | 6.8 | Met |
| `quorum-loss` | 596.6, with the pause of 600 s | The backlog waited 11.0 s, against 10 |
| `signer-faults` | 9.7 | Met |

The memory target of `deep-fork`, 32 MiB, depends on the binary's size. With 30 signers and 42 relays, a build without link-time optimization peaked at 42.1 MiB, f9e6360 at 29.9, and two later release builds at 33.5 and 30.6.
The list that orders functions was stale, and its script failed in the workspace. With a new list, one run peaked at 29.8 MiB.
