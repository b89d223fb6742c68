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
