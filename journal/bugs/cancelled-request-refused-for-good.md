# A 2 s hang of `pawl signer` halted finality (N86)

An independent tester (a model) paused `pawl signer` for 2 s while a Sign request was queued. The node regained the guard lease, showed `active` and `is_ready`, and never signed the decided checkpoint. `signer_pause_halts_finality.py` failed in 4 of 4 runs.

## Cause

The client of a remote guard answers requests in order. So the `Standby` answer to a cancelled request could follow the reply that renewed the lease. The voter had just cleared its refusals for the new lease, and then remembered this one for good. A Sign request is the same in every round, as is a term's participation share, so neither was repeated.

## Fix

The invariant: a refusal delays a request, and never prevents it. `RequestTable` keeps a refusal for the 5 s after which a lost request is repeated, whatever its error and its kind. `Standby` is no refusal, because the guard has not seen the request. A standby requests nothing, so that answer causes no loop.

I considered sorting the errors into permanent and temporary ones. `WrongQuorum` and `NeedsRecovery` are each, depending on what the operator does next, and a wrong entry would be this bug again. Repeating is always safe: the guard alone decides what is signed.

The cost is one call to the guard every 5 s for a request that it keeps refusing. A refusal needs no sync.

## Tests

`request_that_an_earlier_guard_lease_cancelled_is_repeated_at_once` and `refused_request_is_repeated_after_the_request_timeout` in `crates/gadget/agreement/src/tests/completions.rs`. Both failed before the fix.
