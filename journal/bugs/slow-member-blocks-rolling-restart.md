# One slower signer blocked the rolling restart

An independent tester (a model) delayed the syncs of one of four signers by 10 to 30 ms. The other three said `Can stop no` for good, and its `last_signed_height` trailed by up to 83, which fires `PawlSignerNotSigning` and blocks the guide's `wait_for_signature`.

## Cause

A certificate has only the first quorum of signatures, and the same member was always last. That member's guard was still busy with an earlier vote when the certificate arrived, so it never requested Sign.

## Fix

[Heartbeats](can-stop-from-old-certificates.md) replace the certificates as evidence. A Sign that is waiting when its checkpoint's certificate arrives is still requested (rule A18). That signature is recorded and not sent; it shows that the key, the guard and the links work.

A first attempt queued every Sign behind the pending vote. It broke the rule of one vote at the guard while a height is open, which `slow_guard_skips_a_vote_that_a_quorum_has_made_unnecessary` checks.

## Cost and test

A slow guard makes one more sync per height. The test is `member_with_a_slower_disk_counts_and_signs` in `crates/lab/simulator/tests/status.rs`.
