# A credit that was written again became a held transfer (K12)

**Found by** an independent tester (a model). A credit's row was lost, its sender was registered, and the backfill then held the transfer, although the books had it.

**Cause.** The rule uses the present registry. A surviving row stayed a valid credit, so the same transfer had two outcomes, depending on the loss.

**Fix.** It has no code of its own. The registration now also disputes a surviving credit (N27), so with or without the loss the transfer awaits `resolve`, raises an alert, and is reported by `compare`.
And [the journal](../command-journal.md) keeps that decision through any later loss or restore, which used to hold the transfer again.

**Rejected.** Writing the credit again if the sender was registered after the transfer. The service cannot tell a lost row from one that was never written, so that would credit the exchange's own coins in every backfill.

**The rest.** The row still returned in `pawl_held_transfers`, where `resolve internal` asks for no reversal, so the books kept the exchange's own coins. Each instance now copies a digest of every committed credit's key to a file beside its journal.
A scan that would hold a transfer without a row looks it up there, and writes it as a disputed credit. A key that the file lacks is held, on which no money moves. A new location takes the file with the journal.

**Rejected.** Recording keys before the commit: after a crash, a transfer that no reader has seen would enter `pawl_credits`. A table in the journal: a suspended instance would hold its lock.

**Cost.** 16 bytes per credit, without a sync, and one query per 10,000. A new held transfer reads the digests from a day before its checkpoint on. The copy trails by up to 0.5 s, and more above 20,000 credits a second or after the upgrade; such a credit is still held, as after the loss of the journal's directory.

**Tests.** `lost_credit_is_disputed_as_a_surviving_one_if_its_sender_was_registered`, and `missing_rows_return_without_a_stop_although_a_sender_was_listed_later`, which now expects the dispute.
