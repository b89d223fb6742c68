# Baseline

The baseline is commit 9e4660d935eeda093961f0ada52fc307d28b79d4, tagged `baseline`: the first in which a deposit becomes final on a running network, an outsider can prove it, and
the README and CI exist. Later versions are measured against it.

`pawl testnet run scenarios/baseline.toml`: 400 processes, 300 staking accounts, the 180 s delay, 40,000 deposits an hour for 10 minutes. One run, on a 32-core machine that
compilers and simulator campaigns kept at a load average of 60 to 300 throughout, with the disk under pressure 40% of the time. The binary was built from e8e0e3f, six minutes of commits before the tag.

| Measure | Result |
|---|---|
| Deposits credited exactly once | 6,667 of 6,667; no violation |
| Wait beyond the delay, p50 / p99 / max | 3.5 / 16.4 / 21.3 s |
| CPU, median: signer / other node | 17.3 / 7.4 ms/s |
| Peak memory, median: signer / other node | 30.3 / 26.8 MiB |

The wait is the machine's, not the protocol's: checkpoints slowed from 1.5 a second to one in 10 s whenever builds saturated the disk, because each height waits for four syncs on every signer.

## Later commits against the baseline

Measured on processes, on an otherwise idle virtual machine with 32 vCPUs of AMD EPYC and 126 GiB. Each commit ran three times, alternating, with random seeds.
A cell is the median and the range. Waits are beyond the delay, CPU is the median node's, and memory is the largest node's. No run violated a promise, and every deposit was credited.

### The standard load, shortened

    pawl testnet run scenarios/standard.toml --output-directory run --set 'chain.confirmation_delay="20s"' --set 'duration="170s"' \
      --set 'traffic.duration="115s"' --set 'traffic.peak={start="75s",end="115s",factor=10}' \
      --set 'windows.off_peak={start="35s",end="75s"}' --set 'windows.peak={start="75s",end="115s"}'

| 2,000 nodes, 5,277 deposits | Baseline | f93aa74 |
|---|---|---|
| Off-peak wait p50, s | 5.6 (5.2 to 8.0) | 3.2 (2.9 to 3.2) |
| Off-peak wait p99, s | 10.6 (10.1 to 17.3) | 7.9 (6.2 to 11.2) |
| Off-peak CPU of a signer, ms/s | 24.5 (23.0 to 28.0) | 17.3 (16.6 to 19.1) |
| Off-peak CPU of a non-signer, ms/s | 9.5 (9.4 to 9.8) | 6.5 (5.9 to 6.7) |
| Peak wait p50, s | 13.6 (11.6 to 14.1) | 7.0 (5.6 to 9.1) |
| Peak wait p99, s | 23.9 (20.5 to 24.1) | 14.1 (13.7 to 20.3) |
| Whole-run wait p99, s | 39.5 (37.9 to 47.7) | 29.8 (25.2 to 35.5) |
| Memory of a non-signer, MiB | 26.9 (26.6 to 27.2) | 26.9 (26.7 to 27.0) |
| Idle CPU off-peak, % | 20 (16 to 21) | 42 (37 to 43) |
| Idle CPU at peak, % | 4 (3 to 4) | 7 (6 to 9) |

Both commits miss the 5 s target on one machine, which the peak saturates. The off-peak p99 includes deposits that become final during the peak, and its ranges overlap.
The longest waits belong to deposits of the first 35 s; their cause was not investigated. f93aa74 also has a longer default checkpoint interval, 750 ms, which accounts for some of the CPU saving.

### 6,000 transfers a second, shortened

    pawl testnet run scenarios/throughput.toml --output-directory run --set 'chain.confirmation_delay="10s"' --set 'duration="60s"' \
      --set 'traffic.duration="35s"' --set 'windows.steady={start="12s",end="35s"}' --set expectations.credited_count.min=210000

| 50 nodes, 210,000 deposits | Baseline | 63cd7cd |
|---|---|---|
| Wait p50, s | 1.8 (1.6 to 2.9) | 1.5 (1.5 to 1.5) |
| Wait p99, s | 6.9 (4.3 to 7.3) | 3.3 (3.0 to 3.7) |
| Steady CPU of a signer, ms/s | 445 (425 to 482) | 344 (332 to 347) |
| Steady CPU of a non-signer, ms/s | 421 (419 to 470) | 320 (317 to 329) |
| Steady memory of a signer, MiB | 95 (93 to 97) | 122 (121 to 122) |

Memory is 28% worse. The baseline ran a copy of the scenario without proof sampling. 63cd7cd verified 41 to 43 proofs, and so missed the expectation of 100, which is sized for five minutes.
These runs do not show the full scenario, whose 180 s delay leaves 18 times as many transfers unfinalized.
