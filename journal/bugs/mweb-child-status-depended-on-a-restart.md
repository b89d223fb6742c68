# N68: a restart decided whether an MWEB withdrawal was `failed` or `pending`

**Found by** an independent tester (a model), who expected `failed` once its parent had a final conflict.

**Cause.** Only the cache in memory linked a child to its MWEB parent. But the wrong answer was the one without the restart: anyone can fund the parent's peg-in again, and the withdrawal is then paid.

**Fix.** It stays `pending` and in the outbox in both cases, and is paid if its input appears. The tester's fix, which stores the link, would have made the false `failed` reliable. See [the design](../proof-of-failure.md).

**Cost.** Such a withdrawal has no end while nobody creates its input. The same holds for a spender of the MWEB change of a failed payment.

**Tests.** `withdrawal_whose_parent_has_a_final_conflict_is_paid_once_that_parent_is_funded_again` replaces the tester's script, which expects the false answer.
