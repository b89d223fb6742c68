# An acknowledged payment expired after 14 days

**Found by** reading rule B20 against the promise to keep an acknowledged transaction. After 14 days of downtime, pawl deleted a valid payment without submitting it.

**Cause.** One expiry time applied to all origins.

**Fix.** A client's transaction and its ancestors do not expire.

**Cost.** One that conflicts with a final transaction stays, and is submitted with a growing backoff, until the clients' capacity evicts it.

**Still open.** A full clients' capacity evicts its oldest refused or mined entry, although a refusal can be temporary. Without that eviction, double-spent entries would fill it permanently. A fix must prove that a final transaction has spent an input, also of a deleted ancestor or inside MWEB, and was not built.
While that capacity has no evictable entry, an ancestor that has yet to move there is evicted by its own origin.

**Tests.** `acknowledged_payment_is_submitted_after_14_days` and `open_defect_full_client_capacity_evicts_no_refused_payment_without_a_conflict`.
