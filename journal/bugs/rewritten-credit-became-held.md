# A credit that was written again became a held transfer (K12)

**Found by** an independent tester (a model). A credit's row was lost, its sender was registered, and the backfill then held the transfer, although the books had it.

**Cause.** The rule uses the present registry. A surviving row stayed a valid credit, so the same transfer had two outcomes, depending on the loss.

**Fix.** It has no code of its own. The registration now also disputes a surviving credit (N27), so with or without the loss the transfer awaits `resolve`, raises an alert, and is reported by `compare`.
And [the journal](../command-journal.md) keeps that decision through any later loss or restore, which used to hold the transfer again.

**Rejected.** Writing the credit again if the sender was registered after the transfer. The service cannot tell a lost row from one that was never written, so that would credit the exchange's own coins in every backfill.

**What remains.** The row returns in `pawl_held_transfers`, and not in `pawl_invalid_credits`.

**Tests.** `missing_rows_return_without_a_stop_although_a_sender_was_listed_later`, and the last step of `registrations_roles_labels_and_decisions_survive_a_restore`.
