# Comparisons with earlier builds that the manual had

The manual gives one current figure per measure, with its method. These comparisons stood beside those figures in release 0.4.0.

## The standard load on 32 cores

The builds alternated, and each run credited all 4,888 deposits. The scenario exits 1 for its missed targets.

| Measure | Target | 3785db55 | The `baseline` commit, 9e4660d |
|---|---|---|---|
| Wait, p99 | 4.5 s | **8.9; 12.7; 25.2 s** | 20.9; 13.0; 19.0 s |
| Pivot wait, p99 | 2 s | **8.3; 10.9; 24.2 s** | 19.5; 10.6; 17.5 s |
| CPU off peak, median signer | 12 ms/s | **23.0 to 25.2 ms/s** | 21.0 to 22.8 ms/s |
| CPU off peak, median other node | 4 ms/s | **7.3 to 8.1 ms/s** | 9.8 to 10.2 ms/s |
| Memory, largest node that does not sign | 32 MiB | 23.2 to 25.4 MiB | 26.1 to 26.9 MiB |

In the run with 25.2 s, the machine's cores waited 87 s for the hypervisor, against 2 to 14 s in the others. A build of 0.3.0 had 6.3 to 8.0 s on another machine of this size.

## A third of the committee fails at peak

The builds alternated on an otherwise idle machine, for three runs each.
In the first run of b94fd333, the machine's cores waited 99 s for the hypervisor, against at most 11 s in the others.

| Measure | Target | be7889df | b94fd333 |
|---|---|---|---|
| Wait, p99 | 4.5 s, and 5 s in the worst run | **11.2; 10.0; 10.9 s** | 11.8; 6.3; 5.7 s |
| The same during the kill | | 7.4; 6.6; 10.9 s | 6.1; 4.8; 4.4 s |
| The same during the malice | | 12.6; 10.8; 7.3 s | 9.5; 7.6; 6.1 s |
| CPU, median signer | 18 ms/s | **26.5 to 27.9 ms/s** | 25.6 to 26.4 ms/s |

## Crediting with 10 million addresses: the median and the slowest batch

| | SQLite | In b94fd333 | PostgreSQL | In b94fd333 |
|---|---:|---:|---:|---:|
| Credits a second | 29,000; 16,000 | 37,000; 31,000 | 31,000; 12,000 | 28,000; 26,000 |
| CPU time per credit, with the server's | 25 µs; 29 µs | 21 µs; 23 µs | 33 µs; 38 µs | 33 µs; 37 µs |
| Transfers a second, if 1% are credits | 237,000; 156,000 | 299,000; 242,000 | 338,000; 333,000 | 358,000; 339,000 |

## Readers

| Readers | Transfers/s | Lag: p50; p99 | Cores | Memory | Commit b94fd333 |
|---|---:|---|---:|---:|---|
| One subscription | 3,000 | 0.004; 0.016 s | 0.21 | 75 MiB | |
| 10,000 connections with 100,000 subscriptions of one address | 3,000 | 0.06; 0.12 s | 0.28 | 690 MiB | With 8,000 subscriptions, 86% of the deposits had not arrived 12 s after the load. |
| 10,000 long polls of `pawl_getDeposits`, with ten addresses each | 3,000 | 0.04; 0.12 s | 0.37 | 330 MiB | No such call |
| 500 long polls of `pawl_getCheckpoints` | 3,000 | 0.11; 0.48 s | 0.33 | 84 MiB | 2.3; 5.5 s, on 1.74 cores |
| 10,000 of those | 111 | 0.26; 0.63 s | 0.61 | 224 MiB | Above its limit |

## Signer faults on several machines

A build of 0.3.0 took 7.0 and 9.9 s in `signer-faults`, with 1,000 nodes on 5 machines.

## Campaigns of protocol version 4

| Command | Build | Seeds | Simulated hours | Deposits | Failed seeds |
|---|---|---|---|---|---|
| `pawl simulate` | 32d7b0c, protocol version 4 | 100,000 | 12,321 | 6,925,871 | 0 |
| `pawl simulate --bitcoin` | bb14945, protocol version 4 | 10,000 | 2,276 | 1,772,660 | 0 |
