# A syncing signer adopted pivot times from a past committee

**Found by** the simulator, in seed 102062589. A block was certified after 33.0 s of a delay of 36.1 s.

**Cause.** A signer with an empty disk was still executing a term in which one key had 110 seats. That key was honest then, and had 76 seats when it lied. Its answer alone made the block eligible for the signer (rule T5).
After all nodes had restarted, the two together attested that time to the others.

## The run is outside the bound

A key that is compromised later counts as faulty in every term that some node is still in, so that committee had 110 faulty seats.

By reading, no variant exists inside the bound. A change of committee discards all answers before the next one is counted, so each adoption weighs distinct members of one committee, and one of its 101 seats is honest.
By induction over the adoptions, no honest time exceeds the real one, whichever committee later uses it.

The weakness was still worth a fix: a third of any committee of the last week sufficed, and forging that committee's certificates takes a quorum.

## Fix

A signer adopts times only once a quorum has answered from within its term. It drops the answer of a member whose status is past that term, and all answers if a certificate or its guard is.
To mislead it, 201 seats of a past committee must now be faulty or behind, its own included if it has lost its guard too. A member's status can be as old as its link, so the term may have ended since the signer's start.

- **Rejected: adopt nothing while certificates are unexecuted.** The seed's trace shows that the signer had executed all nine that it held. The others were at height 42.
- **Rejected: revoke adopted times at a handoff.** It needs a second stored time per block, and a signer that restarted just before a handoff would vote late.

**Cost.** No format changes. A signer that restarts during a loss of quorum adopts times when the quorum returns. If that takes over a delay, it has timed the blocks itself, and only those that it was still downloading are late.

## Tests

| Test | Fails without |
|---|---|
| `syncing_signer_adopts_no_time_from_a_third_of_a_past_committee`, and the seed | The fix |
| `syncing_signer_with_a_guard_completes_no_quorum_of_a_past_committee` | The check of the guard |
| `signer_that_restarts_without_a_quorum_has_current_times_once_it_returns` | The repeated query. The times were then 13 s short. |

## A regression (open)

An independent tester (a model) found a further cost. Three of five signers stop, one returns, one of its attesters stops, and the other two return. Blocks then waited 47 s in place of 31 s.
Each repeated query discards the answers that wait for a quorum, so the first to return has no times to pass on. No fix has been tried.
