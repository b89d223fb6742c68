# Two guards lost in sequence left both signers in `sign_only`

An independent tester (a model) deleted the guards of two of four signers, one after the other, with no checkpoint in between. Both recovered, neither cast Prepare, and finality halted without a status that said why.

## Cause and fix

A member that casts only Sign answered as one with a guard, although it has forgotten its votes too. It now does not count (rule G7). The second signer stays `recovering`, writes no new guard, and names the cause. Finality resumes when its current guard is back. `Can stop` is `no` while the first is `sign_only`.

This adds no halt: if the others are no quorum without the first signer, they could not have finished the second's Sign-only heights either.

## Why finality must pause

Take A, B, C and D with 75 seats each, and let only C be malicious. C collects the Prepare, Commit and Sign votes of A and B for X, and hides the certificate. D sees nothing. A and B then lose their guards. For A, B and D this is the same as a run in which nobody has voted. Any rule that resumes in that run certifies a second checkpoint in this one.

Asking the members whether they have voted at that height would exclude a forgotten Commit for the first signer, but not a forgotten Prepare: timeouts are not recorded, so nothing bounds its round. The data directory is no record either, since operators restore it from backups. Neither was built.

## Tests

`finality_resumes_when_the_second_of_two_lost_guards_is_back` in `crates/lab/simulator/tests/lost_guards.rs`, and `second_lost_guard_is_not_recovered_from_a_member_that_casts_only_sign` in the agreement crate.
