# Open: a syncing miner raises `PawlForkRefused`

**Found by** an independent tester (a model), who started a miner of the built-in chain with an empty directory.

**Cause.** A miner extends its old tip until it receives a newer certificate. It announces those blocks, which are a real fork from below the checkpoint.

**Rejected fixes,** neither of which was built. In the test, every refused tip is below the node's own, so the alert could count only longer forks. That would also silence an attacker's shorter or lighter fork.
A miner could wait for a lease before its first block. Mining would then depend on the signers, whose outage must not stop it.

**Test.** `open_defect_syncing_miner_causes_no_refused_fork`.
