# Open: a syncing miner raises `PawlForkRefused`

**Found by** an independent tester (a model), who started a miner of the built-in chain with an empty directory.

**Cause.** A miner extends its old tip until it receives a newer certificate. It announces those blocks, which are a real fork from below the checkpoint.

**Attempt.** In a prototype, a miner waited after each start for a lease, or for 5 s, so that an outage of the signers could not stop mining. The test below passed.

| The miner reaches its peers after | Refused forks on a peer, 12 s later |
|---|---|
| 0 or 2 s | 0 |
| 6 s | 13 |

So it covers only a miner that connects within the timeout. It also delays mining after every start without a lease, which made `certificate_before_its_block_stops_mining_and_is_not_reported` fail. It was not kept.

**Rejected, not built.** In the test, every refused tip is below the node's own, so the alert could count only longer forks. That would also silence an attacker's shorter or lighter fork.

**Test.** `open_defect_syncing_miner_causes_no_refused_fork`.
