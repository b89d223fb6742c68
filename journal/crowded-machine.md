# 2,000 nodes on one machine

## Problem

With 2,000 nodes on 32 cores the p99 wait was 14 s at peak. The earlier conclusion was that CPU is the limit and that its profile is flat. That was half right.

Most experiments here use a scaled load: 750 nodes and 112 signers on 12 cores, a 10 s delay and a 25 s peak, while builds used the other cores and the same disk. Each row is one run,
so differences under about 2 s at peak are noise. `docs/performance.md` has the repeated full-size runs.

## What the timeline showed

The history has the time of every vote, so each height splits into eligible to Prepare, Commit, Sign and certificate.

- Wrong guess: 7.9 s off peak meant a problem off peak. A window selects deposits by submission, and with a 20 s delay half of that window was certified during the peak. Heights certified before the peak had waits under 3.5 s.
- At peak, single heights took 4 to 7 s, between heights of 1 to 2 s. All nodes write the same data, so all copied their write-ahead logs, and flushed their ledgers, at the same height.
- A sync on the shared disk took 5.8 ms at p50 off peak and 14 ms at peak (max 116 ms). A signer made five per height, two of them for the chain store. Any other node made up to 0.8 a second, most of them caused by its own status log and by the test sampler.
- Each certificate gives every node 2 ms of work at once. The next height's collector needs about 25 ms per step, and shared its core with all of them.

## Experiments

| Change | Wait at peak, p50; p99 | Kept |
|---|---|---|
| None, with the AVX-512 code (two runs) | 5.1; 8.5 s and 6.0; 12.2 s | |
| Data on tmpfs, as a bound on what the disk costs | 4.3; 6.6 s | |
| Relays at niceness 10 | 4.7; 9.1 s. Heights took 1 to 2 s until the logs were copied. | At 5, so that a saturated machine still slows the checkpoints and not only the relays. |
| Relays in `SCHED_BATCH` | 4.3; 7.2 s | No. Within the noise, and heights still took 2 to 4.7 s. |
| Huge pages for the heap | 4.7; 8.4 s, the same CPU, 2 MiB more | No |
| Fewer syncs and commits, and random log sizes (b2a8011) | 10.1; 19.6 s, during a burst of builds on the same disk, so it shows nothing | Yes |
| That, with niceness 5 and random flush sizes (cf6073f) | 5.3; 7.6 s | Yes |
| The same on tmpfs, with the new mempool | 2.8; 4.3 s | |

Priority changes no node's work. It stands in for the machine of its own that each signer has in a real network, so figures that use it say so.

## At full size, the disk

The scaled load hid it: 750 nodes wrote a third as much to the same disk. These are full-size runs with a 20 s delay and a 40 s peak, on an idle machine.

| Commit and setting | Wait at peak, p99 | Notes |
|---|---|---|
| 0e34cfe | 10.2, 8.9, 10.3 s | Alternating with the next row, on another machine |
| 169fb9e, logs of 1 to 4 MiB | 9.7, 9.1, 6.9 s | No gain beyond the range |
| 9833047, logs of 1 to 4 MiB | 13.5 and 8.8 s | From 15 to 30 s into the peak: no idle CPU, 11 to 33% waiting for the disk, and 200 flushes a second instead of 1,200 |
| The same on tmpfs | 5.2 s | So CPU alone nearly fits |
| Logs of 8 to 32 MiB | 6.5 s | |
| That, and relays sync every 50 to 60 s | 6.3 s | Not kept: no gain, and fewer status records for the checkers |
| Logs of 4 to 16 MiB (a1f4c28) | 4.8 s; then 5.7, 5.8 and 5.2 s on the other machine | Kept |

My first range for the log, 1 to 4 MiB, was a mistake: it spread the copies but made them more frequent than the fixed 4 MiB. In so short a run a large log also just postpones its copy, so the whole
scenario was run too. With small logs it gave 11.1, 32.1 and 6.7 s, on a host whose other tenants took 145 to 1,122 CPU-seconds from the run, in the same order as the waits. With large logs it gave 5.2 s, on another machine.

What is left, by estimate: a node writes about 150 kB a second at peak, for about 45 kB of bodies, receipts and index. Concurrent blocks repeat bodies, index rows pass through two buffers, and everything passes through the log.
Off peak, a certificate costs a node that does not sign about 2 ms with cold caches, and its frames as much again, so 6 ms/s needs fewer certificates or a relay tree. Neither was built: both lengthen the wait.

## CPU

Each variant ran as its own network of 200 nodes, all at once on the same cores, so that noise hits them alike. CPU is that of the median node that does not sign, at 111 transfers a second.

| Change | Before, ms/s | After, ms/s | Kept |
|---|---|---|---|
| AVX-512 code for Ed25519 | 16.1, 16.6, 16.4 | 15.4, 15.2, 14.8 | Yes |
| All other changes since 0e34cfe: ledger, pairing, syncs | 17.1, 17.4, 18.1 | 16.1, 16.6, 16.4 | Yes |
| Verify peers' transactions together, at the batch timer (bb224a6) | 14.6, 14.9 | 14.6, 15.4 | No. The Ed25519 share fell by 7%, which is 1% of the node. Batches were already near the floor: 21 µs a signature. |
| Push transactions to one link, not two | 15.2, 15.8 | 14.8, 14.2 | No. The p99 was 3.0 and 4.4 s against 3.0 and 2.8, and the wait comes first. |
| mimalloc | 14.8, 14.2 | 14.4, 14.0 | No. It adds 4 MiB. |
| Fat LTO with one codegen unit | 24.2 MB of code | 19.5 MB | No. The build takes 6.5 minutes instead of 2, most of it on one core. |

SQLite's page cache was the largest part of the heap. It now follows the write rate, from 1 to 4 MiB, which took about 3 MiB off a node at the standard load.

## The start of a run

The first 35 s of a run had waits of 30 s. About half of the CPU before then was BLS: every node verifies every signer's address record, at an estimated 1.4 ms each in the small batches in which they arrive, which is
840 core-seconds at full size. The runner's estimate of the start-up left that out, so traffic began while the network was still starting. The estimate now includes it.
Storing first records unverified would remove most of the cost, but honest nodes would then relay invalid records, and on a machine of its own a node pays 0.4 s once.

## A gap in the runner

A transfer entered the history only with its answer. One that no node had answered when the run ended was missing from `deposit_count`, and if it was credited anyway, it was reported as "never submitted".
An overloaded run showed the second symptom. A run now fails unless every transfer was accepted.
