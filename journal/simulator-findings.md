# What the simulator found

Seeds are those of the commit on which they failed; all are in `REGRESSION_SEEDS` unless stated otherwise. Later changes to the protocol and to the fault mix
have changed what they do.

## In the product

| Where | Symptom | Cause | Fix |
|---|---|---|---|
| Seed 124 | Finality stopped for good at a handoff. | A member that once misbehaved was ignored for as long as it kept a seat. Its key was repaired, drew 35% of the next committee, and no quorum could form without it. | The exclusion ends with the term. |
| Seed 152211 | Two acknowledged transfers were lost, and their senders' later ones stayed behind the gap. | Their first node lost its disk, and the client sent them again to nodes on which they were mined but not final. Those acknowledged them without storing them. Their blocks were discarded, and a power loss emptied the mempools. | A client's mined transaction enters the client queue too (L15). |
| The test with 102 malicious seats | A node entered `conflict` with evidence that named nobody. | It met the conflicting chain at its next height, where only the parent differs. Only the rival certificate of its own height names the double signers, and a halted node fetched nothing. | A halted node disputes its own height until it has that certificate. |
| Seeds 3212, 62442 and 97338 | A 90% withholding miner held deposits for hundreds of delays. | Honest blocks were 3 to 10 delays apart, so each was bypassed and deleted before the next could reference it. And with a delay of 1.5 to 1.9 s, a block was always eligible within the 2 s for which a proposer waits before it repeats the pivot. | Rule I9, and the wait is at most `D/4`; see [inclusion-rule.md](inclusion-rule.md#rare-honest-blocks). The healed phases took 351 s, 1,066 s and over 375 s, and now take 20, 15 and 17 s. |
| Reading the code | Nobody would enter `conflict` once two certified chains had drawn different committees. | Each side took the other's certificates for invalid. | A binary search for the first differing height, which has a common committee (R3, d694bf5). `chains_that_diverged_many_terms_ago_still_end_in_conflict` covers 12 terms, also with one chain more than 10 terms longer. |

## Limits of the design

Each was first reported as a violation. In each the run was outside the assumptions, which the simulator now enforces.

| Seed | Symptom | Lesson |
|---|---|---|
| 244 | Two certificates at height 52. | A signer was restored, disk and guard, to a term in which it had held 221 seats; in the current term it had almost none. A rolled-back guard counts toward the malicious third of every term since its backup, not only of the present one. |
| 410 | Every node waited forever for certified blocks. | A signer with 211 seats certified alone during a partition and then lost its disk. A certificate proves that a quorum stored the blocks, and nothing more. |
| 91879 | Two certificates at height 7; 3 of 7 seats signed both, where the bound is 2. | A third key, honest in term 1, became malicious when one side of a partition reached term 2. Its twin started with an old disk and guard, and voted at height 7 with the other side, which was still in term 1. All honest nodes entered `conflict` after the heal. A key that is compromised later counts toward the third of every term in which some node still is. A twin that starts now gets a guard that covers the terms in which its key was honest. |
| 1203 | A signer stayed in `recovering`. | It had no seat and, apparently, no stake left, so members refused its links. Only a staked key has to return to voting. |

Seed 3212 was first taken for such a limit, and the healed phase got the time of 10 honest blocks divided by the honest blocks per delay. That hid a defect of the product until the campaign.
The divisor is gone, which takes that seed's timeout from 1,689 s to 380 s. The time of 10 honest blocks stays: inclusion takes two or three, at exponential intervals. Among 473 fresh seeds with a censor
in the healed phase and at most one honest block per delay, the longest healed phase was the mean time of 7.8 honest blocks, recovery from the other faults included.

## In the simulator and the checkers

| Seed | Symptom | Cause |
|---|---|---|
| 36, 118 | P3, by 3 to 150 ms. | A block counted as withheld until an always-honest node had it, although a key that was honest for that term had started its timer earlier. |
| 40, 42 | Stall. | A twin's key became honest with a guard that lacked the twin's votes, and so was faulty in a term that had no room for it. It now gets a guard that covers the earlier terms. |
| 145 | P3, finality without a quorum. | The checker's window included the instant at which the quorum returned. |
| 1317 | P2, a signer that did not sign. | A crash dropped the `signed` event, while the certificate with that signature was on the disk. |
| 2379 | 43 s for one seed. | An attacker that repeated a fork with premined blocks had an unbounded hash rate: 21,000 blocks in 3 minutes. Removing that took the mean cost of a seed from 0.64 to 0.29 CPU-seconds. |
| 11366 | P3, by the whole delay. | Two corruptions of a header cancelled out, and the simulator took the original block, long public, for a new withheld one. |
| 107018, 158292, 175034 | P3, finality without a quorum. | As 15907, but the key with a quorum of its own is listed as malicious, although it is honest in that term, so neither its Sign signatures nor its reports counted. A certificate now counts as made before the loss if all of its signers had signed by then. |
| 15907 | P3, finality without a quorum. | A key with a quorum of its own signed three heights within 11 ms and then stopped, with two certificates still in flight. A Sign signature made before the loss now shows that its parent was certified by then. |
| 221040, 221832 | `FaultBound`, a check added to look for the hole of seed 91879 in keys without a twin. 2 of 3,000 seeds failed it. | A key that had turned malicious forged votes for any proposal, also from nodes that were still in a term in which it counted as honest. It now forges nothing up to the last height of that term. Only 221040 is in `REGRESSION_SEEDS`. |
| 10, with `--large` | 315 s for one seed, in a campaign of 28 with 120,000 blocks where miners account for a few thousand. | Corrupted headers were blamed first: at difficulty 1 each is a new block. They are now limited to two a second, and the seed has 180 blocks, but it still takes 111 CPU-seconds. The cause is its size: 377 nodes, 163 partitions and three restarts of all signers give 3.2 million frames, at 35 µs each and 0.3 CPU-seconds per node. The profile is flat: member lookup 10%, DAG cache 9%, link tick 9%, sync 8%, voter 7%. Nothing was changed. It is not in `REGRESSION_SEEDS`. |

## Fresh seeds

Seeds 0 to 100,007 passed on 9833047. The next 100,000, on the same simulator, had four failures: 152211 in the product, and three in the checker of P3. So a clean campaign of 100,000 seeds
does not rule out a defect that one seed in 200,000 finds.

The first fix for 152211 cleared its set of stored hashes when that was full, so a client could cycle through mined transactions and grow the client queue during a pause. The node now asks it to retry (1f45514).
A campaign and a black-box run on the first fix were stopped for that, unfinished, and started again. Seeds 0 to 200,011 then passed.

## `UnsyncedVote` on a repeated vote

The first campaign with this check failed about one seed in 700 (1450579, 1470202, 1520515 and others). In 1470202 the signer had lost its blocks and kept its guard.
It repeated the Prepare of its guard's record, and the block arrived again between the sync and the request. In all 13 traced seeds the failing request was identical to an
earlier one of the same node, which had passed the check. A repetition releases no new signature, and needs no block at all. The check now skips a request that repeats the node's last one.

## P3 on a block that was dated too late

On 38e00c3, seeds 1471378 and 1494122 failed P3 by 148 and 50 ms. Attested time was the first guess, and wrong. The history dated each pivot block 158 and 123 ms after another node had received it.
The simulator used the end of the miner's CPU work, and a job of the same turn had extended that: in 1471378 a signature, on 0.25% of a core. A block is now dated when its turn's frames leave, which is
before any other node can start its timer. Both seeds pass on 38e00c3 with only this change.

P3 still rejects early votes: `delay-by-depth` at seed 0, `false-times-adopted` at seed 59, and 20 ms added to every pivot time at seed 81, where the certificate is 7 ms early.

## `LedgerAudit` during a sync

Seeds 3083597 and 3093193 ended while a node had executed a checkpoint whose sync had not completed. The audit compared that ledger with the receipts up to the reported height,
and the difference was exactly one deposit of that checkpoint. No query sees such a state. The audit now adds the receipts up to the executed height, so it still compares every balance exactly.

## Campaigns with unstaked peers, lagging miners, slow chains and pruning

About 130,000 seeds ran before the closing campaign, on five builds.

| Seeds | Failure | Cause |
|---|---|---|
| 5160129, 5160633 and four more | `Stall` at checkpoint 0 | A snapshot sync that never completed had no fallback. |
| 5161085 | `Stall` of a lagging miner | A node that was behind fetched only certified blocks ([inclusion-repairs.md](inclusion-repairs.md)). |
| 5162499 | `BusyLoop` | The first repair of that. |
| 6622925, 6627405 | `Stall` of a lagging miner | That repair was reset whenever an unstaked peer with a lower height took a turn. |
| 6600509, 6644861, 6653133 | `Stall` of a lagging miner | A response held only `max_epoch_blocks` headers. |
| 5171509, 6612229, 6627181 | `Freshness` under a false lease | A syncing node was current between two proofs of its lag. |
| 5170221, 5170253 | `Freshness` under a false lease | The checker expected the bound on a link with seconds of delay, where no certificate can arrive in time. A remote site now counts as a lag. |
| 6603886, 6606252 and three more | The same | The checker ended a lag when it was removed, and not when its frames had arrived. |
| 8048910, 8036916 and others | `SuspensionCap` | At the change to version 3, rule C19 took a small, wholly suspended key for a new one, and dropped it for good. |
| 8012087 and others | `Panic` | The stake checker did not expect an injected read error. |
| 8085213 | `Stall` | One signer had a quorum alone and a retention of 6 s. It pruned checkpoints that no other node had yet. |

## The closing campaign of release 0.3.0

Seeds 9,000,000 to 9,099,999 ran on the product code of 25f6ee1, in a release build. A debug build can take another course, because its assertions read the store. Later commits have had no campaign.

| Seeds | Failure | Cause | State |
|---|---|---|---|
| 9000333, 9023101, 9040225 | `UnsyncedVote` | A signer with an old guard repeated an earlier Prepare, and the check exempted only the last. The first seed was traced. | All three pass with the corrected check. |
| 9079066 | `Stall` | A signer with a quorum of its own required its own block, and its disk was replaced before anyone had fetched it. The bound on lost disks omitted the final checkpoint's required block. | The bound is corrected. |
| 9004393 | `Stall` | As 8085213: every node that had the checkpoints pruned them. | [Addressed](inclusion-repairs.md#pruned-history); the seed now takes another course |
| 9078261 | `Freshness` | A node that waited for a snapshot's manifest stayed current at checkpoint 0 for 5.7 s under a false lease. | [Fixed](leases.md#a-false-lease-must-meet-a-certificate) |

On the product code of 4055ec9f, 2,300 seeds from 11,002,600 and from 12,000,000 on, and 240 with `--bitcoin`, had no failure. Neither had 2,600 and 520 on five builds of the 90 minutes before it.

On the product code of 12c1ae6, 80,000 seeds from 105,000,000 and 8,000 with `--bitcoin` from 106,000,000 had two failures:

| Seed | Check | Cause | State |
|---|---|---|---|
| 105064748 | `SeatQuota` | The stake table's total was 0, for which the checker demanded a quota. Why no stake was left was not traced. | The checker now demands unchanged members, as rule C5 does. The seed passes. |
| 106006949, `--bitcoin` | `Liveness` | pawl was paused for 30 s in a probe, while its node mined 13 blocks. The probe then invalidated them unread, and a deposit in the third was lost. | [Fixed](bugs/block-mined-just-before-an-invalidation.md). The seed had passed since 81553a6 without that fix. |

On 32d7b0c, 100,000 seeds from 107,000,000 had no failure. On later builds, the `--bitcoin` seeds 69 and 108000395 [failed](bugs/checkpoint-executed-before-an-announced-tip-was-read.md). With that fix, on bb14945, 10,000 such seeds from 109,000,000 had no failure.

## Tests that depended on a random stream

| Test | Failure | What was done |
|---|---|---|
| `chain_with_150_second_blocks_defends_against_a_censor` | New random draws made defense start after its limit of 4.5 hours. It started after 0.6 to 7 hours in 12 seeds, and 3 of them missed the limit. | The limit was raised to a day, which was wrong. It is 4.5 hours again, and the test's seed passes. The other seeds were not run again. |
| The same | A new limit of 5,000 s on the wait before defense failed with 7,074 s, in a period with few honest blocks. | It counts ten actual honest blocks instead. |
| `stopped_node_replaces_its_history` | It compared two nodes at one instant, and failed when the miner's tag took a random draw. | The tag was drawn from a copy of the generator, which only hid that. The test now stops mining first, and passes with either stream. |

## Seed 520001941: a false lease outlasts a handoff

One of 2,000 new seeds failed `Freshness`. Of 7 seats, two honest ones were cut off together with the twin of a faulty one, which is the stated threshold for a false lease.
Their node then received the handoff, and kept that lease for its remaining 2 s. In the next term other keys held the seats, and an honest quorum had the next checkpoint.
The checker judged the old committee's lease by the new committee's seats. It now uses the seats of each committee that the lease can be from, and `docs/security.md` says whose seats count.
My first correction skipped such leases. An independent reviewer (a model) counted that it skipped 95 of 397 checks, of which the old committee could judge 84.
By reading, a node also accepts new proofs from the two previous committees, so their faulty and cut-off seats could renew a false lease after a handoff. The checker would report that; no seed has.
Ending every lease at a handoff was rejected: all nodes would stop answering at once, and the false lease before it would remain.

## Seed 55100350 with `--bitcoin`: the checker never saw an answer

One of 400 seeds failed `Delivery`: a displaced transaction had no outcome on one machine. It was final, and that machine had reported finality hundreds of blocks later.
The checker read a machine only while its newest checkpoint was durable, which it was at none of the samples: a node without a key defers its syncs until a client asks. The checker now asks, as a client does.
My first correction, 858302fa, accepted earlier durable checkpoints instead. The seed then failed on a transaction whose outcome was `failed`.

## Seeds 88100125 and 88100157: a challenge for the genesis block

Two of 300 seeds panicked while a pruning node built its challenge for an archive. The sampled checkpoint repeated the genesis pivot, and the request's locator is the block below that pivot.
A challenge now starts at pivot height 1. No release has that code.

## The campaign before release 0.4.0

The goal was 100,000 seeds, and 10,000 with `--bitcoin`. On a shared machine it reached these, from 70,000,000 on, and none failed. So a defect that shows in one seed of 30,000 may well remain.

| Commit | Seeds | With `--bitcoin` |
|---|---|---|
| 0dde0570 | 8,720 | 1,000 |
| 3d3aa086 | 440 | 80 |
| 3785db55 | 6,720 | 720 |
| 7f3a7ddc | 16,840 | 2,080 |
