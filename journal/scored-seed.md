# A seed that cannot be searched offline

> Partly replaced by [Every term is drawn: seed groups](seed-groups.md).

This replaces the chosen rule of [the search among seeds](seed-search.md). [Seed groups](seed-groups.md) replace its fallbacks. The rule is C20. Figures are calculated by `scripts/seed_candidates.py`, unless they name a test.

## Problem

On the built-in chain, an attacker that delays proposals could propose each of 32 heights with any of its keys, and compare the resulting seeds offline. 20% of the stake found 100 seats among 1,000 equal keys in 2³² draws.
Beside Litecoin each candidate cost a block, but a miner with a private lead knew the seed before the table closed. By my reading, stalling finality for half a term of blocks gives the same knowledge without any mining.

**Invariant.** An attacker that controls the network evaluates a small number of seeds per term, and none before the stake table closes.

## What counts as a candidate

I first counted the seeds that a rule can produce. That is the wrong measure: a choice that precedes an unseen honest proof is blind, and gains nothing.
Only the attacker's choices after the last honest proof count. So the rule must make it unlikely that the seed ends in a long sequence of the attacker's proofs, and must still complete while a third of the seats are down.
That is a sequential test between two densities of heights that round 0 decides: at most a third, and at least two thirds.

## Options

| Option | Result |
|---|---|
| The first run of 16 heights in round 0 | The schedule repeats after 300 heights, so with 99 seats down only about one term in seven has such a run. A run of 10 is known early in one term of 40,000. |
| The first `m` proofs of round 0 | The attacker lets `m − 3` pass, and then chooses any 3 of its own later heights. |
| An aggregate of a named set of 100 seats | New messages and guard rules, and a retry for each member that withholds its share. Not built. |
| A score of +1 and −1 | The attacker's own paths grow by `2√q` per height for a share `q`, so without bound from 75 seats. Selecting among 110 seeds gives 20% of the stake that many. |
| **A score of +2 and −3, up to 64** | Chosen. The paths shrink up to 97 seats. Any 300 heights with 201 timely seats add 105, so the seed completes for certain. |
| The same, without discarding the proofs at score 0 | My first form. Failed excursions multiply the seeds: 30,844 at 99 seats, instead of 125. |

| Seats of the attacker | Candidates per term | Expected seeds known early | The same with terms of 48 heights |
|---|---|---|---|
| 60 | 109 | 2⁻⁶² | 5; 2⁻²³ |
| 80 | 111 | 2⁻⁴⁵ | 5; 2⁻¹⁸ |
| 99 | 125 | 2⁻²⁵ | 5; 2⁻¹³ |

The test `draw_seed` plays that attacker against the real election. In version 4 each of its samples is a new seed.
The floor is one candidate, with a threshold signature and a key generation per term. So this rule gives away 7 bits.

## A term without a seed

Any fallback seed is either searchable or known before the table closes, and an attacker that controls the network can force the fallback. So the seats stay, which that attacker could also achieve by stalling finality.
The record has the seed zero. I first meant to name the empty table, which verifiers already know, but the term's real table has been served as final by then, and snapshots commit to it.

The exception is a table in which a knapsack bound shows that no seed gives any quarter a third. It keeps every small network, and every test with short terms, drawing in each term.

## Beside Litecoin, no term is skipped

A review found that the skip broke the promise that each term draws all seats, under ordinary faults: with 48 heights, 60 seats that are down skipped 35% of the draws, and 99 skipped 83%. A lock could also end while its key kept a seat.
So an incomplete score there falls back to the seed of [the earlier entry](seed-search.md): the pivot block's hash, and the proofs of round 0 in the last 8 heights.

That has a price. An attacker that controls the network can force the fallback, so against it the chain has the earlier entry's bounds again. With a stall of half a term it knows the seed early, and searches among the tables that suspensions of its own keys give.
Like every search, this needs honest keys below a seat's share for 20% of the stake to succeed. Without control of the network, the attacker must propose all 8 heights.

| Option | Why not |
|---|---|
| Carry the score into the next term | The attacker stops it one proof below the target, and then knows the seed before the next table closes. |
| Draw from the new table with a known seed | The attacker moves the stake of its losing keys to new keys of one seat each: 20% among 1,000 equal keys gets 60 + 42 seats. |
| Give each key its floor, and the other seats to their holders | A holder keeps its seat with any remainder, so it moves the rest to new keys. |
| A lower target | It makes skips rarer, and leaves them possible. |
| The same fallback on the built-in chain | Blocks cost nothing there, so the offline search would return. The skip stays, as a known issue. Both properties together need a threshold signature. |

## Cost

- 268 more pairings per signer and term of 3,600.
- With many small keys, "each term draws all seats" no longer holds under faults. On the built-in chain that needs more than 99 seats to miss round 0.
- Kept seats renew the last seated term, so no such stake is released.

## What remains

- 25% of the stake gets 100 seats among 1,000 equal keys in one draw of 2¹³, so in one term of 70 if it controls the network. No sortition of 300 seats avoids the first figure.
- The fallback seed of a safe table can be searched for a favorable proposer schedule. That matters only if the next table is unsafe, and costs at least 2²⁵ draws at 99 seats, or 2²³ at 60 seats with terms of 48.
- Term 0 still uses the chain id.
