# An acknowledged child restored its cancelled parent

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), as a regression before its release. A follower acknowledged a payment, and the miner's pawl only its child. Both expired. The follower acknowledged a replacement during a restart of the miner's pawl, and the original became final. A border node's replacement was discarded in the same way.

**Cause.** A client's ancestors were [stored as a client's](unread-parent-hid-an-acknowledged-payment.md), so they were submitted after a start, and had priority over conflicts.

**Fix.** A retained ancestor keeps its origin, and any other gets that of the mempool.

**Cost.** After a crash of both processes, the child of a peer's payment stays `pending` until a peer relays that payment again.

**Test.** `replacement_of_a_relayed_parent_of_an_acknowledged_child_is_mined`.
