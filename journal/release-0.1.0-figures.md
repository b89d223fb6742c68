# Figures of release 0.1.0

These were measured on release 0.1.0 or its predecessors, with protocol version 1 and the SQLite store, and not repeated since.
With more than 16 nodes per core, that runner gave honest relays a lower priority. [Large runs](large-runs.md) has how they came about.

## Targets

A figure in bold misses its target.

| Measure | Target | Measured |
|---|---|---|
| Wait, p99, 2,000 nodes on 8 machines, for one hour with a peak | 5 s | 4.0 s |
| Wait, p99, 2,000 nodes on one 32-core machine: off peak; at peak | 5 s | 4.0 s; **5.3 s** |
| Wait, p99, 10,000 nodes on 999 machines: calm; at peak | 5 s | 4.8 s; **6.0 s** |
| Pivot wait, p99, 2,000 nodes: on 8 machines; on one | 2 s | 1.6 s; **4.6 s** |
| Eligible to certified, mean, 300 voters (virtual time) | Half of GRANDPA's with timers of 1 s and 2 s | 39% |
| CPU per signer and round | A third of that GRANDPA's | **79%** |
| CPU per signer and second | | 176% of it |
| A node that does not sign: CPU off peak | 6 ms/s | **7.6 ms/s** |
| A node that does not sign: memory | 32 MiB | 25 MiB |
| Certificate | 1 KiB; 1.5 ms | 688 bytes; 1.1 ms (1.0 to **1.8**) |
| Transfers/s on 3 nodes at 4 blocks/s | 25,000 | 25,000 |
| Transfers/s on 16 nodes in four sites | 100,000 | **10,000** |
| Sync of a day from an empty disk | 60 s | 56 s; **66 s** on 8 cores |
| Restart; query p99, with 10 million deposits | 2 s; 10 ms | 0.33 s; 7.6 ms (**10.2 ms** on 8 cores) |

## Growth with nodes and signers

    pawl testnet run scenarios/standard.toml --hosts FILE ... --set groups.relays.count=N --set groups.signers.count=S

CPU, bandwidth and memory are those of the median node off peak: a signer's, then another node's.

| Nodes | Signers | Machines | Wait p99: off peak; peak | CPU, ms/s | Sent, KiB/s | Memory, MiB |
|---|---|---|---|---|---|---|
| 100 | 30 | 1 | 2.7; 4.3 s | 26.2; 11.5 | 14.2; 11.9 | 24.6; 24.4 |
| 400 | 30 | 2 | 2.8; 4.5 s | 11.4; 5.6 | 15.1; 11.0 | 24.7; 24.5 |
| 400 | 100 | 2 | 3.4; 4.3 s | 26.0; 11.1 | 15.0; 11.0 | 25.8; 24.9 |
| 400 | 300 | 2 | 4.1; 5.3 s | 19.9; 7.5 | 14.5; 9.8 | 28.0; 25.3 |
| 1,000 | 300 | 4 | 3.8; 4.6 s | 25.3; 9.1 | 16.0; 11.3 | 27.0; 24.2 |
| 10,000 | 300 | 999 | 4.3; 6.0 s | 25.7; 8.6 | 15.4; 10.5 | 26.9; 23.9 |

This table and the next section were measured on commit 63cd7cd or earlier, with equal priorities. The machines of the first five rows have 8 cores, and the first four used a 500 ms checkpoint interval. Bandwidth and memory per node barely depend on the
network's size, and the differences in CPU are within those between machines. About 15 MiB of the memory is code that all processes of a machine share.

![Wait, memory, bandwidth and CPU against the number of nodes, and the wait over time on 10,000 nodes](scale.png)

## Many machines

`scenarios/machines.toml`: the standard load on 100 machines (2 cores each) in four sites with real latency. It has lagging blocks and votes, two 30-block reorgs across
handoffs, and a fork that would displace 213 blocks. At peak, 21 machines lose power for 15 s, the exchange's among them, and then a 20 s partition leaves no quorum.
All 18,999 deposits were credited once across 14 handoffs, and no checker reported a violation.

| Deposits certified during | Wait, p99 |
|---|---|
| The lag | 25.1 s |
| The power loss | 31.3 s |
| The partition | 29.2 s |
| The deep fork, which 158 nodes refused within 0.7 s | 10.4 s |
| The whole run, which includes the deposits that a reorg displaced | 51.8 s |

`scenarios/ten-thousand.toml`: 10,000 nodes on 999 machines, 872 of them with one core; 971 were in four sites with real latency, and 28 had none added. It is calm until a 70% pool releases, at peak, a fork that would displace 462 blocks.
The 203 nodes that it reached refused it within 0.55 s and fetched no body, and all 9,600 deposits were credited once, the 100 that the fork spent again included. The p99 wait was 4.8 s while calm and 5.9 s overall.
Eight machines had full disks and left no output, so `testnet check` fails the run for those; it found no violation on the other 991.

## One hour

    pawl testnet run scenarios/hour.toml --hosts FILE ...

The standard load for one hour on 8 machines with 8 cores. All 46,001 deposits were credited once, across one handoff. The wait was 2.1 s at p50, 4.0 s at p99 and 6.8 s at most.

| Minutes | Memory of a signer: median; largest | Of another node | Growth: median; largest |
|---|---|---|---|
| 10 to 30 | 26.7; 28.2 MiB | 22.7; 24.2 MiB | 0; 0.8 MiB |
| 30 to 60 | 26.7; 28.2 MiB | 22.7; 24.2 MiB | 0; 0.6 MiB |

Over 12 minutes off peak, the mean database of 250 nodes grew by 6.9 kB a second, which extrapolates to 0.6 GB a day.

## Sync, restart and queries

    cargo build --release --bins --example history
    target/release/examples/history DIR generate    # a day; --help lists the sizes
    target/release/examples/history DIR measure

A node with an empty disk syncs from one peer over loopback, is killed and restarted three times, and answers 1,000 calls of each method. The machine has 32 cores, of which sync uses up to 8.

| | A day: 130,000 certificates, 960,000 deposits | 10 million deposits, 4,000 per checkpoint |
|---|---|---|
| Sync; its CPU time and memory | 56 s; 200 s, 59 MiB | 158 s; 143 s, 90 MiB |
| Restart until ready, slowest | 0.11 s | 0.33 s |
| `pawl_getStatus`, p50 / p99 | 0.4 / 0.9 ms | 0.4 / 0.8 ms |
| `pawl_getDeposits`, 100 a page | 0.8 / 1.7 ms | 1.2 / 3.8 ms |
| `pawl_getDepositProof` | 0.5 / 1.2 ms | 2.4 / 7.6 ms |

On busier hosts with 8 cores, the day took 66 s, and with 10 million deposits the restart took 1.1 s and a page 10.2 ms at p99.
`cargo bench -p pawl-certificate --bench certificate` verifies a certificate with 201 signers in 1.08 ms (p50; 0.98 and 1.79 ms in two more runs on those shared hosts),
or in 12 ms the first time, when it parses the keys.

## Commands

One run each under `time`, on a busy machine, so these are upper bounds.

| Command | Input | Time | Memory |
|---|---|---|---|
| `demo` | 2 cores | 41 s | |
| `testnet init` | 4 nodes; 2,000 nodes; a million accounts | 0.2; 1.1; 7.5 s | 16; 23; 200 MiB |
| `genesis new`, `genesis check` | A million balances | 1.7, 0.7 s | 229, 164 MiB |
| `deposits`, to the first checkpoint | All addresses; a list of a million | 0.07; 0.9 s | 14; 107 MiB |
| `verify` | One proof; 1,000 certificates | 0.02; 1.4 s | 7; 13 MiB |
| `key new` | scrypt, slow on purpose | 1.7 s | 264 MiB |
| `status`, `stake show`, `wallet new` | | 0.02 s | 11 MiB |
