# A signer with a restored disk and guard certified a height twice

The simulator found it (seed 244), and the manual had closed it with a note.

## Cause

A starting signer waits for the answers of a quorum, itself included (rule G6). One that is a quorum by itself therefore waited for nobody, and certified old heights again although its peers were up and held its newer signatures.

## Fix

Such a signer waits until another member has answered and it has caught up with every answer, for up to 5 s without progress. An answer or a certificate then shows that its guard is stale. It stays `recovering` while the others are no quorum. The cost is a start that takes 5 s longer if no other member runs.

The first fix counted the 5 s from the start of the process. An independent tester (a model) paused a signer for 5 s while it opened its store, and it certified an old height without waiting. The timeout now starts at the voter's first run, which `sole_quorum_start_timeout_excludes_the_time_before_the_first_run` checks.

A signer with less than a third of the seats needs no change. A second Sign needs a second commit quorum, which honest members never form.

## What remains

A signer that hears no member that saw its votes has exactly the state and inputs that it had after the backup. It must either vote in both runs or in neither, and the latter would let any one member stop a quorum. Only a counter outside the restored disk could tell the two apart, such as the guard of a `pawl signer` on another machine.

## Tests

In `crates/lab/simulator/tests/lost_guards.rs`, `restored_signer_learns_of_its_votes_before_it_certifies_another_checkpoint` ends in `conflict` without the fix. `open_defect_restored_signer_with_a_quorum_of_seats_signs_no_height_again_in_a_partition` shows the rest.
