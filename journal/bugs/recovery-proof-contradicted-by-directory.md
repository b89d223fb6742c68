# A recovery was reported as proven against its own directory

**Found by** an independent tester (a model). On the directory of a node in `conflict`, `pawl genesis recover` without `--conflict` reported `PROVEN`, although the other history had later checkpoints.

**Cause.** The report took the existence of a conflict from the option. It also looked for a stored certificate only at the next height, while snapshot sync stores later handoffs and the search from a trusted checkpoint stores that checkpoint.

**Fix.** A stored conflict gives `RESTS ON TRUST`. Any later checkpoint in the directory stops the command until `--checkpoint` abandons it. A stored conflict forfeits no stake: survivors may hold different ones, and would get different chain ids.

**Cost.** A recovery from a node that was still syncing needs `--checkpoint`, or another directory.

**Test.** `recovery_is_not_proven_if_the_data_directory_records_another_checkpoint`.

## An outdated export

An independent tester (a model) found by reading that an export from before a signer's move counted toward `PROVEN`, although stored certificates had later signatures of its key.
The replay now compares each certificate's signers with the exports, and such an export covers no seat. The genesis is unchanged. The test is `outdated_guard_export_does_not_prove_a_recovery`.
