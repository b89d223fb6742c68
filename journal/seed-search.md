# A search among seeds, and why no key is evicted

> Partly replaced by [A seed that cannot be searched offline](scored-seed.md).

This continues [the draw](draw.md). [The scored seed](scored-seed.md) replaces its chosen rule. All figures are calculated.

## Problem

Whoever delays proposals compares any number of seeds. If many honest keys are smaller than a seat, an attacker hides its own among them, and 20% of the stake finds 100 seats in about 2³² draws.
Keys become that small whenever the total outgrows them.

## The planned remedy is worse than the defect

A review proposed to apply C19's minimum to every key at every handoff, since at most 300 keys then remain. That holds for 20% of the stake *that remains*. But an attacker's own keys are never the evicted ones.

`scripts/seat_search_cost.py SHARE` gives the base 2 logarithm of the draws that an attacker must compare, with its best sizes of keys. Its share is of all stake that the table had. 0 means that it needs no search.
In a "grown" table, 240 equal keys were joined by keys of exactly one seat's share.

| Honest keys; 20% (25%) | As specified | Omit below 1 seat | Omit below 2/3 | The same, up to 10% of the stake | Discount below 1/2 seat |
|---|---|---|---|---|---|
| 300 equal | never (49) | **0** (0) | never (49) | never (49) | never (49) |
| 480 equal | 55 (18) | **0** (0) | **0** (0) | 56 (19) | 55 (18) |
| 800 equal | 36 (14) | **0** (0) | **0** (0) | 36 (14) | 36 (0) |
| 100 Zipf | never (58) | never (never) | never (never) | never (never) | never (59) |
| 1,000 Zipf | 41 (16) | **11** (0) | **23** (0) | 36 (11) | 80 (8) |
| Grown 2-fold | 62 (19) | **0** (0) | **0** (0) | 64 (19) | 62 (21) |
| Grown 10-fold | 40 (15) | **0** (0) | **0** (0) | 33 (9) | 47 (3) |

- With the planned remedy, an attacker beside 300 equal keys only has to lock its 20%. That dilutes every honest key to 0.8 seats, and it takes the whole committee.
- **Its cost to small stakers** is 14% of the honest stake among 100 Zipf keys, 45% among 1,000, and all of it in the other tables.
- A limit on the evicted share gains nothing. Scaling small keys down gains at 20%, and loses at 25%.
- Eviction helps only by making owners pool. If they pool, the present rule is as safe, and staking has no reward that eviction could withhold.

**No rule on sizes can close this.** Among 1,000 equal keys, any draw that treats keys alike has outcomes with 100 of the attacker's 200. Any rule that prefers some size lets the attacker choose that size.

I also rejected these by argument:

| Option | Why not |
|---|---|
| No draw while the table is unsafe | Every growing network would freeze its committee, and halt as members leave. |
| Let few seats change per term, or prefer the oldest keys | The attacker then gains a few seats from each small search, and keeps them. |
| D'Hondt without a seed | It bounds 20% while under 40% of the stake is wasted, but gives 25% a third for certain, and is no sortition. |
| A costly hash per draw | A constant factor, which every node and verifier pays for every term. |
| A threshold signature | It works for both chains, but needs a key generation per term. Without one, a seed that must contain an honest proof needs over 99 contributors, and the attacker then chooses among their subsets. |

## Chosen: make each candidate cost a block

Beside a Bitcoin-family chain, the seed is the hash of the seed height's pivot block. A miner with all of Litecoin's hash power gets 576 candidates a day.

My first form used that hash alone. But a 70% miner can build a private lead of half a term, and would then know the seed before the table closes. It could search among tables, by choosing which of its suspended keys resume.
That needs no control of the network, so it would have been a new attack. Adding the checkpoints' own seed restores the unlimited search.
So the seed also covers the proofs of the last eight heights, but only those of round 0. Their proposers are fixed by the previous seed, and a failed round adds no other proof.

| Attacker with 20% of the stake | Candidates per term |
|---|---|
| Controls the network | At most 256 per block that the seed height can certify. The test `draw_seed` counts them. |
| Also has all hash power, and stalls finality for a day | 2¹⁷, so one term in 2¹⁵ against 1,000 equal keys, and one in 2²⁴ against 1,000 Zipf keys |
| Controls the network, and also mines in secret for half a term | Unlimited, as before |

The draw and its verifiers are unchanged, because a record carries its seed. Small stakers lose nothing.

**What remains.** The built-in chain's blocks cost nothing, so it keeps the old seed and the known issue. More seats help there: with `--seat-count 600`, a third needs every key of the attacker among 1,000.
