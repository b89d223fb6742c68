# What the simulator found

Seeds are those of the commit on which they failed; all are in `REGRESSION_SEEDS` unless stated otherwise. Later changes to the protocol and to the fault mix
have changed what they do.

## In the product

| Where | Symptom | Cause | Fix |
|---|---|---|---|
| Seed 124 | Finality stopped for good at a handoff. | A member that once misbehaved was ignored for as long as it kept a seat. Its key was repaired, drew 35% of the next committee, and no quorum could form without it. | The exclusion ends with the term. |
| The test with 102 malicious seats | A node entered `conflict` with evidence that named nobody. | It met the rival chain at its next height, where only the parent differs. Only the rival certificate of its own height names the double signers, and a halted node fetched nothing. | A halted node disputes its own height until it has that certificate. |
| Reading the code | Nobody would enter `conflict` once two certified chains had drawn different committees. | Each side took the other's certificates for invalid. | A binary search for the first differing height, which has a common committee (R3, d694bf5). `chains_that_diverged_many_terms_ago_still_end_in_conflict` covers 12 terms, also with one chain more than 10 terms longer. |

## Limits of the design

Each was first reported as a violation. In each the run was outside the assumptions, which the simulator now enforces.

| Seed | Symptom | Lesson |
|---|---|---|
| 244 | Two certificates at height 52. | A signer was restored, disk and guard, to a term in which it had held 221 seats; in the current term it had almost none. A rolled-back guard counts toward the malicious third of every term since its backup, not only of the present one. |
| 410 | Every node waited forever for certified blocks. | A signer with 211 seats certified alone during a partition and then lost its disk. A certificate proves that a quorum stored the blocks, and nothing more. |
| 3212 | A 90% censor held deposits for more than 230 s, at a delay of 1.5 s. | Honest miners found a block every 16 s. A censored block is kept only while a live block references it, so it was discarded before it became overdue. The inclusion rule's bound needs several honest blocks per delay (the defaults give 108 against a 70% miner); below that, inclusion takes luck. The attack stays, and the timeout now grows as honest blocks become rare: this seed heals in 351 s. |
| 91879 | Two certificates at height 7; 3 of 7 seats signed both, where the bound is 2. | A third key, honest in term 1, became malicious when one side of a partition reached term 2. Its twin started with an old disk and guard, and voted at height 7 with the other side, which was still in term 1. All honest nodes entered `conflict` after the heal. A key that is compromised later counts toward the third of every term in which some node still is. A twin that starts now gets a guard that covers the terms in which its key was honest. |
| 1203 | A signer stayed in `recovering`. | It had no seat and, apparently, no stake left, so members refused its links. Only a staked key has to return to voting. |

Not fixed: seed 62442 fails P6, and is not in `REGRESSION_SEEDS`. A withholding censor has 90% of the hash rate, the delay is 1.9 s, and
honest miners find a block every 8.6 s. Checkpoints continue, but none opens a requirement, and 48 transactions are still pending at the
timeout of 644 s. With a timeout of 10,000 s the run heals after 1,065.5 s, with all 50 deposits credited and no violation. This is the
regime of seed 3212, 0.22 honest blocks per delay, where inclusion has no bound and the timeout is an estimate. The timeout is unchanged.

## In the simulator and the checkers

| Seed | Symptom | Cause |
|---|---|---|
| 36, 118 | P3, by 3 to 150 ms. | A block counted as withheld until an always-honest node had it, although a key that was honest for that term had started its timer earlier. |
| 40, 42 | Stall. | A twin's key became honest with a guard that lacked the twin's votes, and so was faulty in a term that had no room for it. It now gets a guard that covers the earlier terms. |
| 145 | P3, finality without a quorum. | The checker's window included the instant at which the quorum returned. |
| 1317 | P2, a signer that did not sign. | A crash dropped the `signed` event, while the certificate with that signature was on the disk. |
| 2379 | 43 s for one seed. | An attacker that repeated a fork with premined blocks had an unbounded hash rate: 21,000 blocks in 3 minutes. Removing that took the mean cost of a seed from 0.64 to 0.29 CPU-seconds. |
| 11366 | P3, by the whole delay. | Two corruptions of a header cancelled out, and the simulator took the original block, long public, for a new withheld one. |
| 15907 | P3, finality without a quorum. | A key with a quorum of its own signed three heights within 11 ms and then stopped, with two certificates still in flight. A Sign signature made before the loss now shows that its parent was certified by then. |
| 10, with `--large` | 315 s for one seed, in a campaign of 28 with 120,000 blocks where miners account for a few thousand. | Probably corrupted headers: at difficulty 1 each is a new block, which is relayed and corrupted again. They are now limited to two a second. Not confirmed: this seed of 377 nodes still exceeded 150 s on a loaded machine. It is not in `REGRESSION_SEEDS`. |

## Seed 97338

The third failure of the campaign of 100,000 seeds. Its parameters match those of seed 62442: a withholding miner with 90% of the hash rate, a delay of 1.6 s, and 0.33 honest blocks
per delay. Checkpoints advance while 23 transactions stay pending. It was not traced or run with a longer timeout, and it is not fixed.
