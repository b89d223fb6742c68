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

A signer drops all answers while a certificate, its guard or the status of 100 seats shows that its term has ended.
One without a guard, such a certificate and links to those seats still relies on the past term's bound.

- **Rejected: adopt nothing while certificates are unexecuted.** The seed's trace shows that the signer had executed all nine that it held. The others were at height 42.
- **Rejected: revoke adopted times at a handoff.** It needs a second stored time per block, and a signer that restarted just before a handoff would vote late.

**Cost.** No format changes. A syncing signer adopts times only once it has reached the current term.

## Tests

| Test | Fails without |
|---|---|
| `syncing_signer_adopts_no_time_from_a_third_of_a_past_committee`, and the seed | The fix |

## A first form delayed restarts

It adopted times only once a quorum had answered from within the term. An independent tester (a model) showed that blocks then waited 47 s in place of 31 s after overlapping outages,
and about as long after the restart of a signer without links to a quorum. That condition is removed, and `restarted_signer_adopts_times_without_links_to_a_quorum` covers the second case.
