# Gossip lag or a short partition starts defense (K61, open in part)

**Found in** `split-votes` with 333 nodes and few relays, where the miners heard each other late, and in the table of false starts of release 0.4.0.

## Causes

The invariant is that evidence measures time which a deposit loses, and nothing below the grace that honest miners would repair.

1. **A settled dispute kept aging.** A fork stays contested until the winner has twice its weight, about 10 s after the last member has left it. So a split of 20 s counted as one of 30 s.
2. **A reorg counted as an exclusion at once.** When a miner returns after 25 s, its fork omits the deposits of that time. They were then excluded and 25 s late, above the 18 s of rule I3, until the next honest block referenced them.
3. **Honest forks do sometimes split the signers for the whole grace.** That remains.

## Fix

1. A dispute's age ends one margin after the last report.
2. An exclusion is evidence once the lateness beyond the deepest reorg is two margins. A lateness of the whole grace still suffices by itself, so no miner gains more than before with a fork that copies the deposits.

For the first, 24 signers that all mine received blocks 0 to 5 s late for 370 s, in the simulator. Defense was switched off, and every dispute was recorded.

| Seeds of 24 in which a dispute | Count | Greatest |
|---|---|---|
| Had an age of 30 s, as it was measured before | 8 | 45.9 s |
| Was still reported at that age | 2 | 35.9 s |

In the test's own set-up, defense still started in 3 of the first 16 seeds at ddf1b3a4, against 4 of 12 before. So few seeds show no clear gain there.

A partition of 25 s starts defense in none of 8 seeds, and did with the first seed before. One of 45 s still does. That is not fixed but accepted: it outlasts the grace, and equals a withheld fork, which [is undone](../first-reorg.md).
So `open_defect_partition_of_45_s_starts_no_defense` is deleted. The same holds for a miner with 70% that lags by 15 s each way, as far as its forks outlast the grace.

## Tried and removed

Commit 00b4c3e0 also excused ten times the response time of the signer's chosen members beyond 0.5 s, up to the grace. With it, five of the simulator's miners cost the same as before, to 0.1 s, since none delays responses.
But a balancing miner that does cannot be told from honest lag, and would by calculation gain up to 30 s, beyond the documented 61 s. A review also found that an old response time could excuse disputes on a network that is fast again.
So the third cause trades one promise for another. A window that ends with its dispute would avoid that, and changes what is certified.

## Tests

`fork_that_the_members_have_left_within_the_grace_is_no_evidence`, `reorg_within_the_grace_is_evidence_only_once_its_transactions_stay_excluded` and `short_partition_starts_no_defense` fail without the fix.
`open_defect_gossip_lag_of_5_seconds_starts_no_defense` shows the third cause. It now searches 96 seeds instead of 24: at a rate of 2 in 24, one change in eight would leave none among 24.
