# The RPC under overload: a profile, and a rejected design

All figures are measured on processes, on 3 cores of a shared machine with a load average of 25 to 130. Each is one run.

## Profile at 40,000 transfers a second

| Per transfer | Total | Of which hashing, the roofline | Largest other part |
|---|---:|---:|---|
| Receiving and answering `pawl_sendTransactions` | 1.8 µs | 0.15 µs | Scanning JSON strings, 0.35 µs |
| Serving a receipt | 1.5 µs | 0.35 µs | Escaping JSON strings, 0.3 µs |
| The whole node | 27 to 30 µs | | |

Each path is 5 to 6% of a node, and none of it runs on the voter's thread. A binary encoding could save about 1 µs on each (extrapolated), for a second interface. I changed neither.

## Problem

A sender that continues after a refusal leaves a gap in its nonces. The node then verifies and stores its later transfers, which cannot become final.
With two nodes on one core and 350,000 offered a second, 19,000 of 374,000 accepted transfers became final.
The refusals came from the timeout of the RPC's queue, which the engine does not see.

## Rejected: refusing behind a gap in the RPC

The server remembered the lowest refused nonce of each sender and client address. Until the retry hint ended, it refused later nonces itself, without a signature check or the engine.

| Final transfers a second | Without | After any refusal (f3055bcb) | After a queue timeout only (47da0614) |
|---|---:|---:|---:|
| One entry node on one core, flood of 350,000 | 384, 369, 521 | 5,696, 4,958 | 2,024, 370 |
| One entry node on two cores, flood of 150,000 | 32,187, 28,862 | 29,178, 31,356 | 27,973 |
| Benchmark, two entry nodes, 45,000 offered | 32,050 | 26,080 | |
| The same, 90,000 | 26,691 | 22,343 | |
| The same, 600,000 | 18,091 | 23,144 | |

Commit 62749a33 removes it. The first design helps against one kind of flood, and in both runs nearer to the capacity it costs a sixth of the goodput.
My explanation is that a gap is usually filled through another node, which this server cannot know. I expected the second design to keep the gain without that cost; it kept little of the gain.
Only admission knows a sender's next nonce, so the rule belongs there: a saturated node should verify blocked transfers last. That is not built, and a refusal still passes through the engine.

## The scenarios at a tenth of their size or less

The capacity of five nodes on these cores was about 15,000 a second. None of the scenarios has run at full size, or at 20 times the capacity.

| Scenario | Result | Cause of a miss |
|---|---|---|
| `capacity-flood`, 45,000 offered | 5,800 final a second; light senders wait 50 s at p99 | 65% of the accepted transfers are blocked. |
| The same with senders that obey hints, and 10 deposits a second | 17,100 final a second; light senders wait 12.7 s at p99 | Not profiled. Checkpoints were up to 5.3 s apart. |
| One sender offers 30,000 to one of three nodes | 19,000 final a second; others wait up to 6.3 s | |
| The same to random nodes | 15,100 and 14,600; others wait up to 6.9 s, and in a shorter run some were not final at its end | `memmove` is 42% of the voter's thread. By reading, `SenderQueue` was a vector that moved on each insertion out of order and each removal. |
| The same after the [gap buffer](voter-thread.md), in a debug build | 19,300; others wait up to 5.2 s | `memmove` is 4% of that thread. |
| `capacity-catch-up` at 7,000 | Current 3.9 s after a stop of 60 s | |
| `capacity-hour` at 3,000 for 150 s, with a retention of 20 s, in a debug build | p99 3.3 s. The disk grows by 84 MiB in the first minute, and by at most 12 in the last. | |
