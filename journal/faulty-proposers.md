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
- Thin LTO with one codegen unit. 230 nodes with 100 signers at peak on 8 cores, ten alternating pairs on five machines: a signer falls from 32.6 to 29.4 ms/s, and another node from 16.3 to 15.5.
  A release build on 32 idle cores takes 274 s; 43bdc43, which has less code, takes 87 s.

## What is left is the crowded machine

`scripts/explain_waits.py` splits each wait into stages. The benchmark on 24 idle cores, three alternating runs, before the relay change of `relay.md`:

| | 43bdc43 | With the timer, the skipping and LTO |
|---|---|---|
| Wait, p99 | 10.6, 10.1, 8.5 s | 7.2, 6.3, 6.8 s |
| CPU of a signer | 30.8, 28.9, 28.1 ms/s | 26.9, 25.4, 24.9 ms/s |
| Longest height | 9.4, 5.8, 5.2 s | 4.5, 3.8, 4.2 s |
| Slowest 2%: waiting for the proposal, and so for the previous height | 6.3, 4.0, 0.8 s | 3.7, 3.0, 1.5 s |
| Slowest 2%: their own height | 3.1, 4.8, 4.9 s | 1.5, 2.3, 2.8 s |

The cores are 70 to 90% busy at peak without a fault, and 90 to 97% in the 10 s after the restart. Most of the slowest heights now have no round change: each step takes 1 to 2 s in place of 0.25 s.

- **After the restart,** 99 processes each open 299 links, and verify and execute 25 s of transfers. That is about 0.2 s of CPU a second each, for 6 s. A survivor's votes wait for a core, not for its own event loop.
- **Under malice,** the last Prepare is on time and the first Commit up to 1.1 s later. The collector isolates about 25 invalid shares, which takes 0.3 s of CPU.
- **The profile at peak is flat.** The largest items are the kernel, with a fifth of a node's time, and Ed25519, BLS and the allocator, with under a tenth each.

With the relay through members, the cuts to the idle cost and the stale-proposal rule, three more runs on another machine of that type gave 8.1, 5.0 and 5.6 s, and 23.3, 24.1 and 23.7 ms/s. Those three changes were not measured apart here.
The worst run had one height of 6.9 s with four round changes of about 1.1 s each: isolation keeps the steps, and so the timer, long. The targets of 4.5 s and 18 ms/s are missed.
The floor is 3.5 s without any computation, and a run has only about 300 blocks at peak, so one gap of 3 s between them can set its p99. That also decided the worst `standard` run with a 20 s delay, at 6.6 s.

### Failed: trying the parent certificate's signers first

While the isolation ran, the collector also verified the sum of the shares of the parent certificate's signers, which costs one pairing. On 32 cores the p99 of the malice window was 8.3 s with it and 7.2 s without (one run each).
The guess was that the same members send invalid shares at each height. The attacker draws a behavior for each message, so a third of each certificate is malicious, and a real attacker can do the same. It was not committed.

### Failed: a proven proposer for round 1

Commit 44f58627 gives round 1 to the proposer of the newest recent checkpoint from round 0, so that a height seldom meets two faulty proposers. In virtual time, no height with a silent third then goes past round 1.
With 1,000 nodes on 24 idle cores and a 15 s delay, the malice window's p99 was 6.2, 6.6 and 10.8 s without it, and 6.6, 6.4 and 10.1 s with it, alternating. That build also had paced dials and a fourth relay link.
The slowest heights are the first after the malice begins. Every recent proposer has then just succeeded, and no collector has excluded anyone yet. It would also have changed rule A3 under running networks.

[The load of a restart](restart-load.md) has the later attempts on the restart.

| Not built | Why |
|---|---|
| A shorter timer for the proposal than for the quorums, which need isolation | It saves an estimated 0.25 s per silent proposer, far less than runs differ. |
| Verifying shares in batches as they arrive | It overlaps at most the 0.2 s over which they arrive, and on a machine of its own the isolation takes about 40 ms on eight threads (estimated). |
