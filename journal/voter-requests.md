# A voter that never blocks

## Problem

The voter called the guard, the store's sync and every pairing inline, so a node handled nothing else during three syncs and four pairings per
height, and the guard could not leave its thread. All rules were 121 methods of one object, `Step`, which could change any state.

## Design

Components own their state, read an immutable `View` and write to an `Outbox`. The few effects across components (exclude a member, mark a
proposer, add a latency sample, find the guard stale) are `Observation` values, which the voter applies between rules.

| Question | Choice | Not built, and why |
|---|---|---|
| How a component waits | It asks in every pass while it needs the result. One table removes duplicates by purpose, and forgets after 5 s that a request is pending. | A flag per component: each would need its own reset at round and height changes, and its own retry. |
| Order of verification | One received quorum or proposal at a time, the most advanced first. | All at once: up to 299 members retransmit the same quorum with different signers, and one pairing settles them all. |
| Votes at the guard | One at a time. | A queue: a guard slower than the heights would fall behind without bound, and be useless when its seats are needed. |
| Adding shares | Inline, in groups of 16. | A request: it needs no pairing. |

`SignRequest` holds `VerifiedQuorum`s, which cannot be decoded. A guard in another process has to receive plain quorums and verify them itself.

## Measurements

Simulated time, in the voter's own test network: 80 ms links, 2 blocks a second, waits from eligible to final.

With instant completions and 300 members, before (da1c228) and after (62257ed):

| Case | Mean before | Mean after | p99 before | p99 after |
|---|---|---|---|---|
| Calm | 806 ms | 806 ms | 1.22 s | 1.22 s |
| 99 seats dead | 806 ms | 806 ms | 1.22 s | 1.22 s |
| 99 seats silent | 1.05 s | 1.05 s | 2.92 s | 2.92 s |
| 99 seats malicious | 942 ms | 942 ms | 2.51 s | 2.51 s |
| Gossip and votes lag by up to 5 s | 21.7 s | 21.7 s | 30.1 s | 30.2 s |

With faulty proposers a signer sends up to 0.4 more messages per checkpoint. The probable cause is a report for a round whose proposal is still being verified.

CPU per signer and checkpoint, in debug builds at a load average of 20 to 85: with fake signatures 210 to 249 µs before and 242 to 289 µs after, because each
completion runs the rules again. With BLS, three paired runs gave 7.9 to 8.8 ms before and 6.6 to 8.2 ms after, which is within the noise.

Two rules changed. Each was removed alone (`measure_sync_time`: 30 members, every sync takes half to all of the stated time; mean wait):

| Sync time | Both rules | Proposal waits for the proposer's Prepare | Timer runs during the own syncs |
|---|---|---|---|
| 10 ms | 834 ms | 853 ms | 834 ms |
| 100 ms | 1.14 s | 1.34 s | 1.14 s |
| 2 s | 10.5 s | 13.6 s | 14.6 s |

A blocked node answered no ping, so slow disks did not expire round timers (A17). A node that answers during its sync needs the suspension to keep that.

## Model check

Pending requests are part of a signer's state, and an honest proposer can now propose twice in a round, around a crash. Two rounds, one malicious signer that never proposes:

| Model | Global states | Result |
|---|---|---|
| Before | 42,375 | |
| All three kinds of request delayed | | Not finished in 40 s |
| Any proposal deliverable; successors of an equal action omitted; nothing delayed | 425,583 | With `Sign` delayed, 5,380,661 |
| The same, but a state replaced by that after a crash if inputs lead back to it | 655,177 | A wrong guess: worse |
| The global state is only the set of sent votes | 255,300 for all four roles of the malicious signer together | With `Sign` delayed, 259,284. Kept. |

The last model lets a signer use inputs earlier than they arose, which only adds executions. Without the guard's lock check it finds two signed checkpoints after 1,537 states.

## A planted bug that the simulator missed

A voter that requests the sync of its blocks and does not wait for it (`vote-before-sync-completes.patch` in c63c7fe) failed `P6` in no seed of two searches
of about 75 s each. No checker compared a vote with the disk, as `UnsyncedVote` now does (`simulator-time.md`).
The test `first_vote_of_a_height_waits_for_the_store_and_then_for_the_guard` does fail with that patch.
