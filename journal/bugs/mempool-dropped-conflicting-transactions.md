# The mempool dropped a transaction that lost its nonce only for a time

**Found by** three independent testers (models), in two forms. A restart discarded the acknowledged replacement of an unaffordable transfer. An acknowledged transfer stayed `pending` after a reorg had freed its nonce.

**Cause.** A transaction whose nonce a pending or mined one had was dropped, and only its nonce was recorded. Neither kind of conflict is permanent. The reload and the recovery after a reorg also lacked the replacement of rule L14, so the first arrival won.

**Fix.** Such a transaction waits in the overflow table until its nonce is final. On every path, memory takes the one that can take effect in place of one that cannot. The reload leaves the table's rows where they are, so a replaced transaction does not take its nonce back.
A client that sends a row of the table again gets an acknowledgment, not "this node has not stored it".

Offering the client queue again at each checkpoint would have been a smaller change. It was not built: that queue advances only with finality, and until then `next_nonce` would be that of the waiting transaction.

**Cost.** One row for each conflicting transaction, until its nonce is final; `pending_transaction_count` includes those. A tip reads at most 256 rows that stay. The format is unchanged.

**Tests.** `replacement_is_mined_after_a_restart`, `transfer_is_relayed_and_mined_after_a_reorg_frees_its_nonce`, and `acknowledged_model.rs`, which passed 600 seeds with each of its two capacities. The older model had exempted every transaction with a conflict from its check.
