# Every term is drawn: seed groups

This replaces the three fallbacks of [the scored seed](scored-seed.md): the skipped draw, the table that is safe for any seed, and the hash of a Litecoin block. The score stays.
Figures are calculated, for 20% of the stake among 1,000 equal keys, where one draw in 2³² gives it 100 seats.

## Problem

A term whose score stayed incomplete kept its seats on the built-in chain, against the promise that each term is drawn. Beside Litecoin it was drawn, but a stall of half a term revealed the seed before the table closed.

**Invariant.** No term ends without a seed. Each candidate for it contains a unique honest signature from after the table closed, and the number of candidates is small however long the attacker stalls.

## Why no function of the existing checkpoints can do it

An attacker that controls the network can have every height of a term decided by its own proposers. The checkpoints then hold no unique honest value. So a seed that is computed from them is either searchable or known early.
The only way out is a validity rule: some checkpoint must carry honest signatures. They cannot be any quorum's, since a quorum has 2²⁷⁰ subsets. So the rule must name the sets.

## Options

| Option | Result |
|---|---|
| The least of the members' values, or any other rank | At most 100 candidates, but the attacker can force one of its own, which it knows early. |
| A score that also counts later rounds, by their information | Completes with about 45% of failed rounds in place of 40%. It would have passed the test, and left the defect. |
| Draw the new table with the last good seed | The attacker keeps its winning keys and moves the rest to whole seats: 102 seats, and 116 if it waits for a good term. |
| A proof of work for each candidate | A constant factor, and the seed is still known early. |
| A threshold signature | One candidate. It needs a key generation per term, or a key per seat and a 5 KB setup per contributor. Not built. |
| Named groups in every term, without the score | Simpler, and no proofs at all. But a member that withholds its share then chooses among tens of candidates without control of the network, and every term has a height that can need several rounds. |
| **Named groups if the score is incomplete** | Chosen. The shares and their aggregate exist already, as `participation`, so no format, message or guard rule changes. |

A group of `m` sampled seats is the attacker's own with probability 0.2^m, and is free of 99 absent seats with probability 0.67^m. At `m` = 14 the first equals the chance of a good draw, and 256 groups give a live round a 61% chance.

My first form had new groups in every round. A pause of a day then bought 2²¹ candidates. A fixed family bounds them, but an attacker that picks 99 members to cut off can hit every group of it.
So the family of 4,096 is replaced each time that the rounds double.

## What it costs

| Attacker | Terms per success, before | Now |
|---|---|---|
| Controls the network | 2²⁵ | 2¹⁹ |
| Also pauses finality for a day | 2²⁵; beside Litecoin no bound | 2¹⁶ |
| The same with 25% of the stake | 70 | A few |

That is the price of drawing every term without a threshold signature. I know no one-shot rule that does better: liveness needs about 1.5^m groups, and secrecy a large `m`.

- With 99 seats down, a height that needs a group takes 1.6 rounds of working proposers on average. A term of 600 heights or more needs one only if more than 99 seats miss round 0; beside Litecoin, 84% of the terms do with 99 down.
- Proofs now end with the score, so a calm term has 32 in place of 300.
- A term of 2 or 3 heights has no checkpoint to sign before its seed height, and uses its proposer's proof. Only tests use such terms.

## The wait at a seed height

Measured in the simulator by a reviewer (a model), with 100 equal signers of which 33 are connected but silent. Of 37 seed heights that needed a group, 36 took at most 2.4 s and one 4.9 s. The ten earlier heights of those runs took up to 4.5 s.

The tail is longer than at other heights. Three rounds in five fail in place of one in three, and the timer doubles from the seventh round change (A11). An honest proposer without a group is also marked as failed.
With seven earlier proposals dropped as well, one of 8 seeds took 24 rounds and 22 s: the only two honest proposers with a group were marked.

### The cause of the 22 s, and its fix

The same setup with 400 seeds reproduces it at seed 7. I first built what the text above suggests, and a trace then showed a larger cause.
Only a proposal carries the timeout quorum of the round before. A proposer without a group sent none, so the signers stayed in round 0, waited for up to eight later proposers, and then retransmitted.
A backup collector answered with an old timeout quorum, after which they waited for the same proposers again, up to three times. They also sent their shares only to the proposers near their own round.

**Invariant.** A failed round of a seed height costs about one timeout.

| Each row adds to the one above | Seed 7, with 24 rounds | The next two of 400 seeds |
|---|---|---|
| 0dde0570 | 25.4 s | 8.5; 6.4 s |
| No marks at a seed height, and no backoff for 14 round changes | 17.8 s | Not run |
| Each proposer of that height sends its timeout quorum at once | 12.5 s | 6.3; 4.7 s |

What remains is the number of rounds, which the groups of rule C20 fix: 14 of those 24 proposers were silent. Each round takes at least 0.3 s.
My first test withheld all shares for 14 rounds in a committee of 10. Its worst seed took 11.0 s before and 10.0 s after the first change, which is how I noticed that the backoff was not the main cause. The test now uses seed 7.
