# A full origin evicted an acknowledged payment's ancestor

**Found by** reading, as a consequence of [keeping an ancestor's origin](acknowledged-child-restored-a-cancelled-parent.md). 32 MiB of newer transactions evicted the ancestor. If the node lost it too, the payment got 1004, but was paid once the ancestor was sent again.

**Cause.** An entry's origin selected both its priority and its capacity.

**Fix.** An ancestor keeps its origin, but uses the clients' capacity. It moves there at the acknowledgement, at a start, and when its origin would evict it. The stored format and the memory bound are unchanged.
An exemption within its own origin was rejected by reading: ancestors of double-spent payments could fill that origin permanently.

**Cost.** `pawl_sendTransaction` reaches 1012 sooner. A full clients' capacity [still evicts](acknowledged-payment-expired-after-14-days.md).

**Tests.** `full_origin_evicts_no_parent_of_an_acknowledged_payment` and `parent_moves_to_the_client_capacity_and_keeps_its_origin`.
