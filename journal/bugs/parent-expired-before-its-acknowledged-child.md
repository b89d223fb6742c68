# A parent expired before its acknowledged child

**Found by** an independent tester (a model), from reading. It was not reproduced with real processes.

**Cause.** Each entry expired 14 days after its own insertion, so an acknowledged payment could lose its unmined parent long before its own 14 days had passed.

**Fix.** An entry does not expire while a client's transaction is among its nearest 127 descendants.

**Cost.** An ancestor is stored for longer.

**Test.** `parent_expires_only_without_an_acknowledged_child`.
