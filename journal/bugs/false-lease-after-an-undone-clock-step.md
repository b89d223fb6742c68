# A false lease holds just after a step of the wall clock is undone

**Found by** simulator seed 52000986, the only failure of 1,500. It reported Freshness and P6.

**Cause.** Node 7's wall clock stepped 14 days ahead, so its history expired, and it dropped every certificate, as rule U6 requires. It was a member of its stale committee, and with a faulty member's attestation it had a lease.
When the step was undone, it held that lease and no certificate against it. It was current, 45 s behind, until a peer sent the next one. The failures of P6 only showed that a run ends at its first error.

**Wrong guess.** I first recorded it as an unexplained stall. The stall was correct, and the step that caused it was 150 s earlier in the trace than I had looked.

**Fix.** The invariant was already there for handoffs: while no certificate can prove a lag, the claims of trusted peers count, for at most the duration of a lease. An expired history is now such a time.
Dropping the lease instead would not help, since the next false attestation renews it.

**Test.** `node_is_not_current_by_a_false_lease_once_a_step_of_its_clock_is_undone` fails without the fix.

## Eight older tests had stopped testing

They sent a false lease from a member with one to three seats. Since [signed leases](../signed-leases.md) that is no lease, so they passed whatever the node did about one. They now attest with a key that has enough seats.
With the proof of lag disabled, six of them fail. The two of `dropped_certificates.rs` do not depend on it: they check that certificates are executed in time.

One more failed with such a key: a peer that started from a later `trusted_checkpoint` [still cannot override a false lease](false-lease-beside-a-snapshot-peer.md). That takes 100 faulty or isolated seats now, and `docs/security.md` had lost the exception. It states it again.
