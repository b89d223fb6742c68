# The load of a restart

> Partly replaced by [The congestion collapse of lease rounds](lease-collapse.md).

## Problem

`signer-faults` has its slowest deposits in the 10 s after 99 signers restart, and `quorum-loss` in the 15 s after 150 do. All nodes share cores, so whatever a restarted signer makes others do delays every vote.
In a run with 50 signers on 5 cores, 25 restarted signers were sent about 14 MB each for under 2 MB of blocks. A survivor spent a third of its CPU time answering block requests.

The cause was [one deadline per link](fetch-deadlines.md). A signer has a link to every member, each link's `Hello` names a tip, and each link was overdue 2 s later. A signer that needed longer than that,
for its own verification, asked all of them for the same headers and then the same bodies. That slowed it further. At full size the factor is up to 299.

## Options

Single runs on 5 cores of a busy machine, with a release build without LTO, unless marked. `quorum-loss` is the compressed form of `docs/attacks.md`, with 50 signers and 53 other nodes.
`signer-faults` has a 15 s delay, a 20 s outage, 100 signers and 63 other nodes; its figure is the p99 of the deposits that the restart meets, for seeds 1 to 3.

| Change, each on top of the previous kept one | `quorum-loss`: backlog | `signer-faults`: restart | Kept |
|---|---|---|---|
| None | 16.0 s; 19.6 s under a profiler | Not run | |
| Links between members take turns, and verification suspends the wait for bodies (not measured apart) | 10.8 s | 6.5, 5.4, 5.3 s | Yes |
| A time slice of 0.7 ms for a signer's threads (01b76a6d) | | 7.0, 5.2, 8.3 s | No |
| With that slice, paced first dials | | 6.3, 5.1, 6.1 s | The pacing |

The `quorum-loss` runs after the first row had paced dials too, which a stall turns off.

- **The time slice.** From Linux 6.12, a waking thread with a shorter slice preempts others without getting more CPU time. The guess was that a vote's five wakeups each wait for a core. The differences are within the noise, and it needs `unsafe`.
- **Paced dials** were also measured with 1,000 nodes on 24 idle cores, in three alternating runs, before the turns: 9.1, 10.2 and 9.8 s without, and 9.4, 6.6 and 8.7 s with. That build also had a fourth relay link and another proposer for round 1.
- **Never asking a vote link** would be simpler. A signer whose relay peers are all malicious would then depend on their rotation. Not built.

## What is left in `quorum-loss`

With 1,000 nodes on 32 idle cores the backlog waits 19.8, 15.1 and 16.2 s. That build had the short time slice. The cores are 81 to 97% busy throughout.

| From the return | What happens |
|---|---|
| To 2 s | 150 processes start and dial, and the height that was in progress ends. In one run it needed Prepare again, and ended at 8 s. |
| To 8 or 9 s | The restarted signers fetch and verify 1,200 blocks, and report nothing yet. After a round change the proposer falls back to its oldest eligible block, so this height certifies almost nothing. |
| To about 11 s | In two runs, the next height covers four fifths of the backlog. In the third it lasted beyond the trace. |
| Then | All 1,000 nodes execute that checkpoint on the same cores, which takes the median node 4 s, while the next height covers the rest. |

The profile is flat: the kernel has a quarter, and the allocator and `memmove` an eighth. Not built: a proposer that waits for the restarted signers instead of falling back. It would save at most the 3 s of that height's votes, which overlap with the catch-up.
