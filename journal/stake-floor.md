# The stake behind the committee cannot fall by itself

This replaces the open part of [the ended locks](bugs/ended-locks.md). The rule is C21, from protocol version 5.

## Problem

P1 assumes that a third of the seats is expensive. Beside Litecoin, locks end without anybody's decision, and the first signers' locks end together. Version 4 stops the draws below 1/300 of the peak.
Just above that, 0.34% of the former stake wins every seat. Just below it, a key that has left keeps its seats for good.

That entry argued that no rule can serve both cases, since they have the same amounts and times. They differ in one fact that the rule did not read: **whether the owners have withdrawn their coins.**

## Invariants

1. While the honest coins are unspent, an attacker with 20% of the lasting stake never gets a third, whenever the locks end.
2. Withdrawals at most double an attacker's share per `stake.lock_time`.
3. A key that has withdrawn leaves in a bounded time, and a lock that was too short to be lasting leaves as soon as it ends.

`ledger/stake_model.rs` plays seeded histories against the real ledger: up to 19 honest keys whose locks stop counting between days 16 and 30, and an attacker that withdraws and locks again under other keys at random.

## Options

| Option | Result |
|---|---|
| Carry each key's lost weight over, and let it decay | Rejected by argument. The attacker locks the same coins for a new key, and counts twice: 20% becomes 41%. |
| Count no key for more than a third of the reference | Rejected. Beside an honest key with 80%, the other 20% takes over when that lock ends. |
| Let ended, unspent outputs fill the total up to 80% of the lasting stake, pro rata | Built first. **The model broke it.** The attacker's new lock displaced honest outputs for good, and its withdrawal then lowered the reference. 20% had a third on day 44, although no honest coin had moved. |
| **Retire ended outputs only while the locked ones hold 80%** | Chosen. It is simpler too: an output counts whole or not at all, and all other stake rules apply to it unchanged. |

The lasting stake is the least total of the last period, so a key that locks ten times the rest for a short time raises nothing. That was the flaw of the first peak rule.

`stake renew` takes two transactions, and a censor can delay the second. So if withdrawals take the total below 70%, the draw reads the previous table again. Unlike version 4's empty table, that keeps rule C19 in force and drops excluded keys.

The first day on which the attacker has a third, in the worst of 20 seeds (modelled; honest owners never lock again):

| Attacker | Version 4 | Version 5, coins unspent | Version 5, all withdrawn from day 31 on |
|---|---|---|---|
| 1% | 19 | Not in 1,000 days | 118 |
| 5% | 18 | Not in 1,000 days | 89 |
| 20% | 17 | Not in 1,000 days | 38 |

## Why an ended lock must be able to keep seats

The manual promised that a lock counts "until 14 days before it ends". Its first half stays: no lock is retired earlier than before. Its second half cannot be restored.
Let the locks of 99% of the stake end together, with the coins unspent and the signers running. The next term's seats must go to somebody:

| Holder | Result |
|---|---|
| The locks that remain | 1% of the stake has a quorum. That is the takeover of [the ended locks](bugs/ended-locks.md), and breaks P1. |
| Nobody | Finality stops for good, because a new lock counts only once it is final. That breaks P6, with 201 honest seats online. |
| The keys of the ended locks | The promise's second half is broken. |

No fourth holder exists, and refusing such locks in advance does not help: every lock must end, and nobody can be made to lock again. Version 4 already took the third row below 1/300 of the peak, and the first above it.
The tests `attacker_gets_a_third_later_than_in_version_4` and `lock_that_counts_for_less_than_a_period_leaves_when_it_ends` pin both sides of the exception.

## Cost

- Owners of over 20% of the stake no longer leave by waiting. They withdraw, or are replaced by new locks. If they hold over 30%, they keep seats for 14 days after the withdrawal, and 14 more for each further halving.
  A key with a third that stops its signer before then halts finality. Version 4 would have continued, with whatever stake was left. A pause is safer than a takeover.
- An ended lock that counts can be withdrawn right after its term, so it does not cover the trusting period. Beside Litecoin no stake is forfeited anyway.
- Locks that version 4 has already retired do not return at the upgrade.
