# SIGTERM gave exit status 1 while a node waited for its signer

**Found by** an independent tester (a model), with a node whose `pawl signer` was stopped.

**Cause.** The start returned the signal as an ordinary error.

**Fix.** That error has its own type, for which the process exits with status 0. There is no cost.

**Test.** `node_that_waits_for_its_signer_exits_with_status_0_on_sigterm`.
