# What the fixes since 0.3.0 cost under signer faults

The [run with a failing third of the committee](../docs/performance.md#a-third-of-the-committee-fails-at-peak), three times per commit, alternating on one virtual machine with 32 cores:

| Commit | Wait, p99 (s) | CPU of the median signer (ms/s) |
|---|---|---|
| f9e6360 | 6.4, 8.2, 21.6 | 24.8, 24.4, 23.7 |
| 917c3e4 | 5.7, 7.9, 6.6 | 26.0, 26.7, 26.2 |

The third run of f9e6360 failed its limit on the wait. The host was contended during it and the first. The waits show no difference, and signers use about 7% more CPU time.

## The three failures at 300 seats

One run each of 12c1ae6, built without link-time optimization, with 300 signers and 100 relays on 22 cores of a busy machine. Every deposit was credited.

| Scenario | Wait, p99 (s) | Expectations |
|---|---|---|
| `split-votes` | 27.6 | Met |
| `handoff-reorg` | 49.7 | Met |
| `deep-fork` | 7.4 | The restored node peaked at 42 MiB, against a target of 32 |

Most of that memory is the larger binary. With 30 signers and 42 relays, that build peaked at 42.1 MiB, f9e6360 at 29.9, and two later release builds at 33.5 and 30.6.
The list that orders functions was stale, and its script failed in the workspace. With a new list, one run peaked at 29.8 MiB.
