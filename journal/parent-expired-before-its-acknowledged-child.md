# A parent expired before its acknowledged child

**Found by** an independent tester (a model), from reading. It was not reproduced with real processes.

**Cause.** Each entry expired 14 days after its own insertion, so an acknowledged payment could lose its unmined parent long before its own 14 days had passed.

**Fix.** An entry expires only once the clients' transactions among its nearest 127 descendants have.

**Cost.** An ancestor uses its origin's capacity for longer.

**Test.** `parent_expires_with_its_acknowledged_child`.
