# What the fixes since 0.3.0 cost under signer faults

The [run with a failing third of the committee](../docs/performance.md#a-third-of-the-committee-fails-at-peak), three times per commit, alternating on one virtual machine with 32 cores:

| Commit | Wait, p99 (s) | CPU of the median signer (ms/s) |
|---|---|---|
| f9e6360 | 6.4, 8.2, 21.6 | 24.8, 24.4, 23.7 |
| 917c3e4 | 5.7, 7.9, 6.6 | 26.0, 26.7, 26.2 |

The third run of f9e6360 failed its limit on the wait. The host was contended during it and the first. The waits show no difference, and signers use about 7% more CPU time.
