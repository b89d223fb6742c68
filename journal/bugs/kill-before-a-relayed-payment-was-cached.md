# A test killed the node before pawl had cached a relayed payment

**Symptom.** `relayed_replacement_of_a_payment_from_mweb_survives_a_kill_of_the_node` timed out once at idle priority, and 17 further runs passed.

**Cause.** pawl caches a relayed transaction after `getrawtransaction` has returned it. The test killed the node as soon as the mempool had it, and had stopped the only sender.
With a proxy that delays each `getrawtransaction` by 1.5 s, 3 of 3 runs failed with the same message. The original failure left no log, so this is its probable cause.

| Option | Verdict |
|---|---|
| Send the outstanding batch again in the next session | It would race with the cached original, and a batch that crashes the node would repeat. The sender's outbox already delivers the payment, and a relaying node promises nothing. |
| Wait for the next listing of the mempool | That can remove the original from the cache, and the test is about the choice between the two. |
| **Wait until a later payment has been relayed** | Chosen. One lane sends the batches, so the earlier response has been handled. 3 of 3 runs passed with the proxy, and 3 of 3 without. |
