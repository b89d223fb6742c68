# The vector verifier is a build feature

## Problem

Ed25519 is the largest part of a node's time per transfer. A prototype verified a batch on eight AVX-512 IFMA lanes in 1.95 µs per signature, against the library's 10.5. It was 430 lines with `unsafe` in most functions, and it decides validity.

## Decisions

| Question | Choice | Why |
|---|---|---|
| The switch | The Cargo feature `vector-verifier`, off by default | With a config option, every node would contain the unaudited code. |
| `unsafe` | One call, after the detection of the CPU | Each function has `#[target_feature]`, in which the intrinsics are safe. The operators became methods, since a trait's methods cannot have it. `bytemuck` replaces the transmutes. |
| Trust | Only its acceptances count | The library verifies each transaction of a failed batch again. A fault can accept a forgery, and cannot refuse a valid block. |
| Small batches | The library, below 32 signatures | Summing the buckets costs about 400 µs per batch. |

## Measured

`cargo bench -p pawl-vector-verifier`, distinct keys, the least of 20 calls on one core of a shared and busy machine:

| Signatures | Vector, µs each | Library, µs each |
|---:|---:|---:|
| 8 | 51.9 | 30.5 |
| 16 | 28.0 | 28.2 |
| 128 | 7.1 | 23.3 |
| 1,024 | 4.2 | 20.5 |

The ratio of 4.8 is near the prototype's 5.4. No network has run with the feature, so its gain in capacity is unknown.

## Differential tests

Each batch is compared with the library's single verification. The signatures have repeated keys, secrets from 0 to 3, and parts of small order in the key and the commitment.
A mutation flips a bit, inserts a non-canonical point, adds the group order to the response, makes two errors that cancel under equal weights, or repeats an item.
30,000 seeds agreed, each before and after its mutation. So did 1,024 single bits, and all pairs of the encodings of small order or near 0 and the modulus.

Random inputs do not reach rare carries between limbs, so this is no substitute for an audit. On a CPU without IFMA the tests compare nothing.
