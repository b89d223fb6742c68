# The draw, against an attacker that selects the seed

## Problem

Whoever delays proposals chooses each height's proposer, and so the seed. The choices multiply across heights. With 300 equal honest keys and malicious keys of 0.1 seats,
20% of the stake reached 102 seats after 847,826 candidate draws, in 74 s. Even without a search, one draw in 100,000 gave it 100 seats, and a chain has 8,760 terms a year.

## Options

| Option | Result |
|---|---|
| Limit the number of seeds: the unique aggregate of a named third of the seats | Rejected without building. Each failed attempt is another draw, up to 1,800 a term, and the unbiased 10⁻⁵ per draw stays. That is about 2% a term (calculated). |
| One proposer's proof as the seed, so 300 candidates | Rejected. The attacker knows its own proofs before the table closes, and searches among tables instead. |
| A memory-hard hash per draw | Rejected. At 1 s per hash, 2²⁴ candidates cost 4,700 core-hours, and every node pays the second in every term. |
| Omit every key below two thirds of a seat from each draw | Rejected. It raises the attacker's share of what remains: with 1,000 Zipf keys about 68 stay, 20% becomes 28%, and a draw in 2¹⁰ gives 100 seats (calculated). |
| Refuse a lock below one seat's share in the ledger | Rejected. It breaks locks of `minimum_stake`, each backend would need it, and a new minimum would invalidate the latest state at every handoff. |
| **Sort the table by size class** (C18) | Chosen. Each key keeps its exact expected share, and nobody is excluded. |
| **A new key needs one seat's share** (C19) | Chosen. It is one filter in the election, for any backend. |

The first plan was only to omit small keys. Working through a Zipf table showed that this is worse than version 2 unless the small stakers have already pooled.

## What each gains alone

**C18.** `sortition_figures VERSION 100000 20 25 30` tries four sizes of malicious keys on each table, and ignores C19. The table has the most seats in 100,000 draws, and in parentheses the draws with 100 or more.

| Stake | Honest keys | Version 2 | Version 3 |
|---|---|---|---|
| 20% | 100, Zipf | 80 (0) | 72 (0) |
| 20% | 1000, Zipf | 87 (0) | 83 (0) |
| 20% | 300, equal | 95 (0) | 72 (0) |
| 20% | 1000, equal | 87 (0) | 87 (0) |
| 25% | 100, Zipf | 92 (0) | 87 (0) |
| 25% | 1000, Zipf | 106 (4) | 102 (1) |
| 25% | 300, equal | 112 (100) | 90 (0) |
| 25% | 1000, equal | 107 (34) | 105 (17) |
| 30% | 100, Zipf | 109 (1,187) | 103 (101) |
| 30% | 1000, Zipf | 117 (6,607) | 117 (5,823) |
| 30% | 300, equal | 124 (11,307) | 107 (1,335) |
| 30% | 1000, equal | 128 (10,200) | 121 (9,101) |

An attacker gains only where it can hide among honest keys of its own size, so the tables with large or few honest keys improve most.
Classes of a whole octave would let keys of 0.4 seats hide among keys of 0.8; a quarter of an octave does not. The classes are shuffled too: in a fixed order, an attacker
could align one class per honest class with the seats' spacing, and gain a seat from each without any search.

**C19.** It keeps honest keys large, and the attacker's too. The worst table then has equal keys, and the attacker's seats are hypergeometric. The base 2 logarithm of the chance of 100 seats per draw (calculated):

| Honest keys | 20% | 25% |
|---|---|---|
| 300, the most that C19 admits at equal size | impossible: it has 75 keys | −49 |
| 400 | −85 | −22 |
| 600, as with a minimum of half a seat | −43 | −15 |
| 10,000 | −25 | −11 |

One seat's share was chosen over half of one for that difference. Keys fall below it if the total grows after they entered, or on a Bitcoin-family chain if one of their outputs expires.
An attacker can so keep small keys, one seat's share and 14 days at a time. They gain only what honest classes lose, at most one seat per class (C18).

An independent review found that the cap on suspension counted stake that C19 omits: with 4.5 times the table in omitted keys, 20% of the table got 108 seats.
The cap now counts only keys that have had a seat. Passing the previous table to both backends would be exact, but needs more state at each handoff.

## A suspended key must stay listed

The first version of C19 compared with the previous table, from which suspension removes a key. An attacker that isolates honest keys would then have removed each diluted one for good.
Version 3 lists a wholly suspended key with the amount 0.

## The genesis

Largest remainders gave 86 seats to 23% of the stake. Version 3 draws term 0 like any other. Its seed is the chain id, which whoever supplies the last input can search, so the same bound applies.
C19 has no previous table there, so `pawl genesis new` refuses a table in which keys below half a seat hold over a tenth of the stake.
