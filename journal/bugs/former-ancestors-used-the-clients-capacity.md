# Former ancestors used the clients' capacity

**Found by** an independent tester (a model). 95 payments each spent an unmined parent of 360 kB, and were replaced by one without it. Then 39 of 60 small payments got 1012, with under 1 MB of acknowledged payments pending. No release has this regression.

**Cause.** Nothing reset `charged_origin` when an entry's last acknowledged descendant was removed.

**Fix.** Each scan starts with `release_former_ancestors`. The removal itself cannot do that: a client's call stores the ancestors before it removes the conflicts, so a shared ancestor has no descendant for a moment.

**Cost.** One more pass over the entries per second. An origin can exceed its capacity by the released entries until its next insertion.

**Test.** `ancestors_use_the_client_capacity_only_while_their_descendant_is_retained`.
