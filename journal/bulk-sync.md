# Sync of a day of history

A day is 173,000 blocks, 960,000 transfers and 130,000 certificates, each signed by 201 of 300 seats. The target is 60 s. Figures are from the
`history` example of the `pawl` crate: two processes on a shared 32-vCPU machine. Each row is one run, and the loads differ, so the rows do not isolate the changes.

| Version | Elapsed | CPU | Peak RSS | Load |
|---|---|---|---|---|
| One certificate at a time | Not run. At 1.1 ms each, verification alone takes 143 s. | | | |
| Batches on 8 threads | 155 s, beside a network of 50 nodes | 192 s | 66 MiB | 56 to 87 |
| The next batch overlaps execution (kept) | 61 s | 177 s | 71 MiB | 27 to 35 |

## Decisions

- **Batches.** A response holds 256 certificates. One linear combination replaces their pairing checks, on up to 8 threads. The weights come from a hash
  of the batch, so the engine needs no randomness. A forger can search such weights offline, so they have 128 bits, not 64.
- **The first certificate is verified alone.** Otherwise any peer could cause 256 hashes to the curve for the price of a connection. An invalid batch is
  dropped whole, with its link; nothing searches it for the invalid element.
- **Overlap.** With batches alone, the event loop waited for the threads for an eighth of a 3 s trace. While 1,024 certificates await execution, the next batch is now started
  through `SignatureScheme::start_verification`, and its result is taken when fewer remain. That point depends only on protocol state, so the simulator, whose
  scheme runs the check at that point, stays deterministic.
- **Address records** use the same batch check, on the calling thread. That gain was not measured.

On one thread, at a load of 75 (`cargo bench -p pawl-certificate`), 32 certificates take 57 ms singly and 37 ms in a batch, so a batch saves only 36%. It saves only the final exponentiation and one of two Miller loops, and adds two scalar
multiplications; decompression, the subgroup check, the hash to the curve and the sum of 201 keys remain. Most of the gain is from the threads.

## What remains

Execution is on one thread, at about 0.4 ms per checkpoint. Its profile is flat: 17% `malloc`, then copies, SQLite and system calls. Not tried:
another allocator, and writing one batch for several checkpoints. A machine with 2 cores needs at least half of the CPU time above, about 90 s.
