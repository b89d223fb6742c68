# Others set a signer's work (N104)

Found by reading, in a design review (a model). The simulator's faulty members only altered honest lease messages. `Simulator::originate_message` now lets a test send any, and each case failed before its fix.

| Cause | Fix | Before | After | Test |
|---|---|---|---|---|
| Any answer of a collector ended the backoff of hedges, before its proof was checked. | After one invalid or unusable proof in a term, only a verified one of that member does. | 205 rounds in 30 s | At most 120 | `forged_answers_do_not_end_the_backoff_of_slow_signatures` |
| Every member got 3.3 lease signatures a second, without a total. | Only the first 24 collectors do. All others share one such rate. | 627 in 5 s for 33 members | Under 300 | `members_that_are_no_candidates_share_one_rate_of_signatures` |
| A stranger's requests made a collector run 2.5 rounds a second. | Members [forward them once a second](../quorum-leases.md#timing). | 50 rounds in 20 s | At most 21 | `requests_of_a_node_without_stake_cause_at_most_one_round_a_second` |
| A stranger's address record made the engine wait for the state's job, to read a stake. | During a job, it is read from the store. | Waits | Does not | `lookup_of_a_stake_does_not_wait_for_the_job` |

Counting only verified answers from everybody was built first. It also delays honest ones, and a test of a withholding collector went from 59 to 61 rounds, above its limit.
Refusing the other members was rejected: around a handoff, an honest collector has its rank from another term.

## Open

- A faulty member can still make a collector run two rounds a second, since an honest member's hedge must not wait.
- Once finality is a minute late, execution still returns to the engine's thread, now in slices.
- The simulator still does not charge the CPU time of the state's job.
