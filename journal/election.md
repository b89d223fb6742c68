# Electing the committee

Problem: P1 is about seats, so the draw must be fair, repeatable by an outsider, and out of reach of a 70% miner.

## Decisions

- **Rejection sampling of 128 bits.** A plain modulus of 128 bits would have a bias below 2^-60, which no test can see. Rejection costs
  two lines and makes the rule exact. Sums are 128-bit, because a table's total need not fit 64 bits.
- **Genesis seats are apportioned, not drawn.** A draw over 300 equal stakers seats only about 190 of them (1 - 1/e).
  Interleaving keeps a large staker from leaving with one cohort.
- **Per checkpoint the election does one hash and one small write.** Records and the stake table are written twice per term.
- **Departure: nobody is suspended unless the credited members hold a quorum.** The starting design suspends every member without
  evidence. A quorum signed each checkpoint, so less evidence than that proves only that proposers omitted it. With short terms, or a run of
  malicious proposers, the plain rule would have left only the attacker's stake in the draw.
- **Departure: a conflict across two heights names nobody.** Intersecting the two signer sets in every case would be
  wrong: a member can honestly sign A at height h, receive the certificate for B, and sign B's child. The chain now keeps
  checking lower heights after such a conflict and upgrades the evidence when the certificate for B arrives.

## Measurements of version 1

`sortition_figures` at 626f18d (about 2 minutes). It calls the production `draw_cohort` for
600,000 consecutive terms per row; the proposer schedule is modeled as a random seat per round. `0.0e0` means none in 600,000 terms
(consecutive terms share five cohorts, so the resolution is about 1e-5).

Fairness: 30000000 seats over 1000 Zipf stakers: chi-square 1067 (a fair draw gives 999 ± 45), largest deviation 3.6 sigma

| 25% of stake in | Mean seats | Deviation | Terms with 100 or more |
|---|---|---|---|
| 1 keys | 74.99 | 7.51 | 7.7e-4 |
| 10 keys | 75.01 | 7.49 | 7.1e-4 |
| 1000 keys | 75.00 | 7.48 | 6.7e-4 |

| Stake, strategy | Mean seats | Deviation | Terms with 100 or more |
|---|---|---|---|
| 10%, honest | 30.00 | 5.20 | 0.0e0 |
| 10%, silent if its best seed is below the mean | 30.56 | 5.24 | 0.0e0 |
| 10%, also foresees honest proofs | 30.86 | 5.32 | 0.0e0 |
| 20%, honest | 60.00 | 6.93 | 0.0e0 |
| 20%, silent if its best seed is below the mean | 61.69 | 7.03 | 0.0e0 |
| 20%, also foresees honest proofs | 62.73 | 7.30 | 0.0e0 |
| 25%, honest | 74.98 | 7.49 | 7.6e-4 |
| 25%, silent if its best seed is below the mean | 77.49 | 7.72 | 2.3e-3 |
| 25%, also foresees honest proofs | 79.05 | 8.07 | 6.6e-3 |
| 30%, honest | 90.00 | 7.91 | 1.2e-1 |
| 30%, silent if its best seed is below the mean | 93.47 | 8.15 | 2.3e-1 |
| 30%, also foresees honest proofs | 95.73 | 8.75 | 3.3e-1 |

One draw from 300 stakers: 14.3µs
One draw from 100000 stakers: 210.5µs

"Silent if ..." is achievable: the attacker holds the first proposers of the heights up to the seed height, evaluates every seed that its own
proofs yield, and leaves the height to an honest proposer if the best is below its mean. Its extra seats feed back into the next schedule.
"Also foresees honest proofs" is an upper bound for silence. Neither covers an attacker that also controls the network and can fail honest rounds.
At 25% of stake silence adds 2.5 seats (at most 4.1) and raises the share of committees with 100 or more malicious seats from 7.6e-4 to 2.3e-3 (at most 6.6e-3).

The starting design's 7e-4 at 25% holds only for honest proposers. Silence is worth 0.4 per
cohort, and six cohorts add up. A threshold signature would remove the bias, at the price of a key generation per term.

## Version 2: a systematic draw, and a cap on suspension

Problem: with 32% of the stake offline, independent seats halted 6 of 48 networks of two stakers. And suspension without a limit lets 20% of the stake isolate honest keys in turn until it has a quorum.

- **The systematic draw** gives that offline key exactly 96 seats: 0 of 48 networks of processes halt. Against 300 equal honest keys it gains nothing without bias (0.13% of committees
  at 25% of the stake, 0.076% before). With foresight it does (0.24%, 0.66% before), because a committee has one seed and not six. `docs/security.md` has the table.
  The attacker's smallest keys were always its best; keys below 0.1 seats were not tried.
- **The cap** holds 8 of 40 equal keys to at most 72 seats over 336 terms; the same test under version 1 exceeds 200. On processes, `committee-capture-small` gives 67.
- **Only the suspended part is released.** Unlocking the whole stake of a partly suspended key would let 40% leave per evidence period, not 10%. That part has backed no seat
  for the evidence period, so it needs no further lock.
- **A suspended amount never shrinks.** Recomputing it under the cap would, at an upgrade, put long-abandoned stake back into the draw and halt the network.
  It never grows either, since each growth would have to restart its period. Spare budget is instead omitted from one table at a time.
- **The lock time counts from the end of the last seated term,** because a pause can make that term longer than the lock.
