# A load generator that is not the limit

All figures are measured on processes, on 3 cores of a shared Xeon machine with a load average of 25 to 130, in release builds without LTO. Each is one run.

## Problem

In the capacity benchmark, the generator and the exchange took 45.4 µs per transfer, and a node 28 to 34 (20,000 a second, a million accounts).
Most senders were new to their chunk of 256, so a transfer cost two multiplications of the base point: one for the key and one for `R`.
A waiting transfer was a signed transaction in a `BTreeMap`. Three limits (a rate of 10^6, 10^8 transfers, and the disk estimate) refused 20 times the target rate.

## Options for signing

| Option | Result |
|---|---|
| Sign in advance with the library | Not built. 150 million transfers would need about an hour of CPU time and 23 GB (extrapolated), and the benchmark allows 91 s. |
| One `R` for all signatures | Not built. A verifier could decompress it once, so a node's gain might be false. |
| `r = r0 + index`, with `R` as the sum of two table entries, and one inversion per request | Chosen. The test keys are public, so a predictable `r` reveals nothing. The address comes from the genesis, so no key is multiplied. |

A signature is now a function of the trace index. So nothing is signed in advance: a queue holds 12 bytes per transfer, and a request signs its own batch.

| Offered per second | Before | After |
|---|---:|---:|
| 20,000 | 45.4 µs | 11.4 µs |
| 40,000 | | 9.1 and 9.9 µs |
| 700,000, of which 45,000 become final | | 9.3 µs per final transfer |

At 150,000 a second that is 1.4 cores (extrapolated). In the profile, JSON parsing takes about 1.7 µs, hashes 1.5, curve arithmetic 0.6 and copies 0.5.
Hashes and arithmetic are the roofline, so the result is about four times above it. The output of a run with 12.6 million offered transfers is 0.6 MB, besides the genesis and the logs.

## Retries go first

Under a flood of 150,000 a second, one signer finalized 11,900 a second, and for 10 s only deposits. I first blamed the node.
But a refused transfer went to the back of the generator's queue, behind millions, and blocked its sender for that long.
With a separate queue for retries, the same node finalized 32,200 and 28,900. That change also raised a flood's requests in flight from 8 to 64; the two were not measured apart.

## Not done

With 8 requests in flight per node, a slow node slows the generator, and the excess waits in its queue. That time counts as wait, but the node does not receive 20 times its capacity.
Only `ignores_refusals` fills the node's own queue. [rpc-under-overload.md](rpc-under-overload.md) has the results.
