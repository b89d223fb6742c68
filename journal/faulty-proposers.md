# The cost of a faulty proposer

## Problem

With 99 faulty seats at peak, the p99 wait on 1,000 processes was 7.7 s. The history has the time of every vote, so each height splits into its steps. In one run of 43bdc43 on 24 cores:

| Period | What the slowest deposits waited for |
|---|---|
| Calm | The next block (p99 2.3 s), 0.75 s of agreement, and about 1 s in which a deposit had not reached the miners |
| 99 seats dead | The same. A proposer without a link already cost no timeout, and heights took 0.8 to 1.4 s. |
| Their restart | All of the slowest 1%. For 8 s the machine had no idle time, and each step took 1 s. TLS handshakes and the kernel took most of the extra time, and pivot-time queries 3 of 70 core-seconds. |
| One delay later | The blocks of those 8 s had reached the signers 1 s late, and so became eligible 1 s late. |
| 99 malicious seats | 0.3 s per height to isolate invalid shares, 1.0 s per silent proposer, and 1.5 s per equivocating one |

The gap to the next block has a tail that falls by `e` every 0.55 s. A run of `k` faulty proposers has probability `3^-k`, so runs dominate the tail once each costs more than `0.55 ln 3` = 0.6 s.
The floor per faulty proposer is one round trip if it is silent, and two if it fails after proposing.

## The timer

`measure_faulty_third_over_seeds`: 100 members, 100 seeds, 80 ms links, the first 40 s of the fault. p99 of a height, and of a deposit that the next block includes.

| Fault | Before: height | Deposit | After: height | Deposit |
|---|---|---|---|---|
| None | 0.77 s | 2.93 s | | |
| A third is dead | 0.81 s | 3.03 s | | |
| A third is silent | 3.24 s | 4.19 s | 2.18 s | 3.44 s |
| A third withholds or equivocates as proposer | 3.24 s | 4.04 s | 2.29 s | 3.37 s |

- **The timer follows the second longest of 24 steps,** not three times the median. A fixed short timer fails where every collector is slow, as when it isolates invalid shares on one core. Steps that end after their timer count too, or a short timer would never see a long step. A slow proposer can raise it only to its old value.
- **It doubles for late proposers, not for round changes.** A late message shows that the timer was too short; silence does not. Round changes still double it after the sixth, because votes that reach a collector too late cause no message.
- **Pings come later and go to three members.** At half of the shorter timer every other step would have pinged, at 32 frames each. A repeated ping went to the same eight members, so a signer whose eight were all silent never timed out; repetitions now rotate.

| Not built | Why |
|---|---|
| Reports to the next proposers | A report already travels with the timeout, and the next proposer needs the timeouts anyway. |
| Timeouts for several rounds at once | The highest round wins, so its proposer is faulty as often, and a faulty one can abort the honest rounds below it. |
| Skipping members that recent certificates lack | The slowest third is never in one, and a malicious collector chooses the signers. |
| Collectors that name the senders of invalid shares | Links are authenticated but votes are not attributable, so a malicious collector would name honest members. |

## Restarted signers

A restarted signer has links before it has the blocks, so it was a silent proposer, or a collector that was busy catching up. Its `Query` now makes the others skip it for 10 s.

That exposed an older race. A skipped proposer that was alive still got reports, and proposed together with its successor. Half of the members then voted in each round, and once 150 were locked on the first
checkpoint, the height cost a timeout. Withholding the reports would cost a timeout whenever only a minority skips. A report now says whether it skips its recipient.

## CPU

- Invalid shares are isolated on up to eight threads.
- A single pairing runs on the event loop, which saves two wakeups and their wait for a core.
- Only 32 heights of a term have a VRF proof. The others save a pairing per signer.
