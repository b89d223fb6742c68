# Journal

Each entry records one decision, measurement or review as it was at the time: the problem, the options with their numbers, and what failed.
The [manual](../README.md#documentation) describes the present. Notes on single bugs are in [bugs/](bugs/README.md).

## Structure

- [Architecture: one engine, a synchronous store, typed messages](architecture.md)
- [The gadget, its chain, and jobs](engine-jobs.md)
- [The node's sockets, timers and event loop](node-io.md)
- [The first build](build-time.md)
- [CI on 8 cores](ci-on-8-cores.md)
- [Certified time, and changes by approval](protocol-changes.md)
- [Version 5, and tests that run the version that ships](protocol-version-5.md)
- [One check of parameters](parameters.md)
- [Logs that cannot stop a service](non-blocking-logs.md)

## Crediting and proofs

- [A descriptor's addresses are registered with a reserve](descriptor-reserve.md)
- [A journal outside the database keeps the operator's commands](command-journal.md)
- [Roles and one scan replace the crediting rule](crediting-roles.md)
- [The registry is an index in the database, behind a filter](address-registry.md)
- [Descriptors, the HTTP API and the webhook](descriptors-and-push.md) (partly replaced by [No row depends on the progress of a registration](registration-progress.md))
- [No row depends on the progress of a registration](registration-progress.md)
- [An exchange bounds what it credits ahead of a stock node](credit-limit.md)
- [Pending deposits are a view over a cache](pending-deposits.md)
- [Certified blocks, reconciliation by output, and bundles](reconciliation-and-bundles.md)
- [A new feed hashes the genesis to the chain id](chain-id-preimage.md)
- [What a commit of credits costs after 0.4.0](crediting-commit-cost.md)
- [Why some defects of crediting stay open](crediting-open-defects.md)
- [The verified deposit stream and the crediting service](deposit-stream.md)
- [What the crediting service stores, and when it stops](crediting-state.md) (replaced by [Roles and one scan replace the crediting rule](crediting-roles.md))
- [Changes of the address list credited sweeps and skipped deposits](sweep-classification.md) (replaced by [Roles and one scan replace the crediting rule](crediting-roles.md))
- [Open faults of crediting that no rule can decide](undecidable-credits.md) (replaced by [Roles and one scan replace the crediting rule](crediting-roles.md))
- [The accumulator, and trust that expires](trust-expiry.md)
- [A second verifier, from the specification alone](typescript-verifier.md)

## Withdrawals

- [A withdrawal is a key and a nonce](withdrawal-keys.md)
- [The outcome of a payment](payment-outcomes.md)
- [One success, one payment](wallet-payment-identity.md) (replaced by [A withdrawal is a key and a nonce](withdrawal-keys.md))
- [One lying node decided a payment's outcome](wallet-cross-check.md) (replaced by [A withdrawal is a key and a nonce](withdrawal-keys.md))
- [Concurrent withdrawals took one nonce](wallet-lock-queue.md)

## Beside Litecoin

- [What proves that a payment beside Litecoin has failed](proof-of-failure.md)
- [A call holds its permit until the node has finished it](call-permits.md)
- [The backend for Bitcoin-family nodes](bitcoin-backend.md)
- [An outbox that only finality empties](outbox.md)
- [The anchor's ancestors are final for the outbox too](outbox-below-the-anchor.md)
- [Only the wallet resubmits its payments](wallet-resubmission.md)
- [The cost of a relayed and a stored Litecoin transaction](transaction-cost-beside-litecoin.md)
- [Large blocks are relayed before their validation](compact-blocks.md)
- [Pools mine through a gateway](mining-gateway.md) (partly replaced by [A border node does not replace a peer](isolated-gateway.md))
- [Pools fail over through a stock proxy](pool-failover.md)
- [A border node does not replace a peer](isolated-gateway.md)
- [A network is a profile that the chain id covers](chain-profiles.md)
- [Stake from a cold key, open registrations, and what certificates show about a signer](cold-stake.md)
- [Nothing is certified before the activation](activation.md)
- [Nodes that fail, or are configured differently](supervising-bitcoin-nodes.md)
- [Which known issues beside Litecoin are really the node's](limits-of-an-unmodified-node.md)
- [The stake behind the committee cannot fall by itself](stake-floor.md)
- [pawl had never run beside the version that it demands](beside-litecoin-0-21-5-6.md)
- [What stands in the way of the open defects beside Litecoin](litecoin-open-defects.md)
- [The driver, read against Litecoin Core's source](driver-against-litecoin-source.md) (partly replaced by [Which known issues beside Litecoin are really the node's](limits-of-an-unmodified-node.md))
- [`pawl stake`, read against Litecoin Core's source](stake-against-litecoin-source.md)

## Agreement and signers

- [When a guard may start empty on another chain](guard-renewal.md)
- [Agreement: latency and round changes](agreement.md)
- [Agreement: the peer, the roofline and slow networks](agreement-speed.md)
- [The cost of a faulty proposer](faulty-proposers.md)
- [Slow proposers](slow-proposers.md)
- [A voter that never blocks](voter-requests.md)
- [Attested pivot time](attested-pivot-time.md)
- [The signing guard, and how it is checked](signing-guard.md)
- [A separate signer with a standby](remote-signer.md)
- [One readiness decision](readiness.md)
- [Which limits of guards and clocks are inherent](inherent-limits-of-guards-and-clocks.md)

## The committee

- [Electing the committee](election.md)
- [The draw, against an attacker that selects the seed](draw.md)
- [A search among seeds, and why no key is evicted](seed-search.md) (partly replaced by [A seed that cannot be searched offline](scored-seed.md))
- [A seed that cannot be searched offline](scored-seed.md) (partly replaced by [Every term is drawn: seed groups](seed-groups.md))
- [Every term is drawn: seed groups](seed-groups.md)

## Censorship and forks

- [The inclusion rule](inclusion-rule.md) (partly replaced by [The rolling requirement](rolling-requirement.md))
- [Repairs to the inclusion rules](inclusion-repairs.md) (partly replaced by [Undoing the first deep reorg, and contests as evidence](first-reorg.md))
- [Inclusion lists: a rejected design](inclusion-lists.md)
- [The rolling requirement](rolling-requirement.md)
- [Undoing the first deep reorg, and contests as evidence](first-reorg.md) (partly replaced by [Disputes as evidence, and an attack on the defense rules](disputes.md))
- [Disputes as evidence, and an attack on the defense rules](disputes.md)
- [The block DAG in bounded memory](dag-storage.md)

## Status and the RPC

- [Leases that need 199 seats](quorum-leases.md)
- [The congestion collapse of lease rounds](lease-collapse.md)
- [One round of lease signatures every 2 s](lease-schedule.md) (partly replaced by [The congestion collapse of lease rounds](lease-collapse.md))
- [Signed leases](signed-leases.md) (partly replaced by [The congestion collapse of lease rounds](lease-collapse.md))
- [Leases](leases.md) (partly replaced by [Signed leases](signed-leases.md))
- [When a node may say "nothing new"](staleness.md) (replaced by [Leases](leases.md))
- [The finality lag counts blocks that a node lacks](lag-of-missing-blocks.md)
- [The RPC server](rpc-server.md) (partly replaced by [Clients that cannot delay votes or each other](rpc-isolation.md))
- [Clients that cannot delay votes or each other](rpc-isolation.md)
- [Readers share each checkpoint](shared-readers.md)
- [JSON-RPC 2.0 and a generated client](rpc-clients.md)
- [Proofs, pages and crediting under load](reads-under-load.md)
- [The node's page and report.html](node-page.md)
- [The page shows only what the node has evidence for](page-shows-evidence.md)

## Peers

- [Relay from the members](member-relay.md)
- [Whether a node's cost grows with the network](growth-with-nodes.md)
- [Reserved handshakes, links and buffers](reserved-links.md)
- [Relay: push against announce, and batch delay against wait](relay.md)
- [Which peers a node relies on](peer-trust.md)
- [Limits on what a peer can use, and the wait before a refusal](link-limits.md)
- [Whom a full table evicts](shared-limits.md)
- [One deadline per link](fetch-deadlines.md)
- [Transaction gossip: push at a low rate, announce and request at a high one](transaction-gossip.md)
- [A burst is pushed, and only a sustained rate is announced (K49)](gossip-bursts.md)
- [A node that fell behind a busy chain never caught up](backlog-download.md) (replaced by [One queue of missing data](fetch-queue.md))
- [One queue of missing data, with a window per link](fetch-queue.md)
- [Batches on the wire: built, and worse under overload](batches.md)
- [A saturated node gives each sender a window of nonces](nonce-windows.md)
- [The RPC under overload: a profile, and a rejected design](rpc-under-overload.md)
- [The vector verifier is a build feature](vector-verifier.md)
- [Sync of a day of history](bulk-sync.md)
- [What a peer's message may cost](message-cost.md)

## Load and the ledger

- [Where the time goes after a loss of quorum](backlog-after-a-loss-of-quorum.md)
- [Slow or silent: when a node asks a further link](slow-or-silent-peers.md)
- [Miners follow what the members store](flow-control.md) (partly replaced by [A saturated node gives each sender a window of nonces](nonce-windows.md))
- [One local signal bounds the backlog and the blocks](admission-signal.md) (partly replaced by [Miners follow what the members store](flow-control.md))
- [Saturation: refuse clients, and keep blocks out of the queues](saturation.md)
- [Overload with a faulty third](overload.md)
- [6,000 transfers a second](throughput.md)
- [One thread limits the throughput](engine-cost.md)
- [Taking transfers off the voter's thread](voter-thread.md) (partly replaced by [A saturated node gives each sender a window of nonces](nonce-windows.md))
- [The ledger and the mempool in a job](state-job.md)
- [Where the time goes at the capacity](time-at-capacity.md)
- [The capacity on sixteen machines, and past it](capacity-under-overload.md)
- [The ledger pays for a transfer once](transfer-cost.md)
- [Memory and CPU of the ledger per transfer](ledger-cost.md)
- [The latest state and the final state in bounded memory](latest-state.md)
- [A mempool that follows effects](mempool.md)
- [Sharing a full mempool](mempool-eviction.md)
- [Concurrent miners select the same transfers](miner-overlap.md)
- [The CPU time of an idle node](idle-cost.md)
- [A node's memory](node-memory.md)
- [The load of a restart](restart-load.md) (partly replaced by [The congestion collapse of lease rounds](lease-collapse.md))

## Storage and history

- [The chain store: a log with sorted runs](chain-store.md)
- [The chain store on SQLite](chain-store-sqlite.md) (replaced by [The chain store: a log with sorted runs](chain-store.md))
- [The state root](state-root.md)
- [Pruning and snapshots](pruning-and-snapshots.md)
- [Pruning deletes nothing that is still needed](archives-and-leaves.md)
- [The trusted checkpoint, old conflicts and the genesis check](trusted-checkpoint.md)
- [Backing up a running node](backup.md)
- [Recovery under a new chain id](recovery.md)

## Tests

- [Tests of the known issues](tests-of-known-issues.md)
- [Remote guards and standbys in the simulator's random runs](standbys-in-random-runs.md)
- [The simulator and its checkers](simulator.md)
- [Time for computation in the simulator](simulator-time.md) (partly replaced by [One simulator host for both chains](one-simulator-host.md))
- [One simulator host for both chains](one-simulator-host.md)
- [A load generator that is not the limit](load-generator.md)
- [What the simulator found](simulator-findings.md)
- [Scenarios on real processes](testnet.md)
- [A run that survives its hosts](lost-hosts.md)
- [Other projects' incidents, as tests](incidents.md)
- [Tests of bugs that had none](tests-of-open-defects.md)
- [Checks that changed after they failed](changed-checks.md)
- [Checks that could not fail](failing-checks.md)
- [The reproductions after the redesigns](reproductions-after-the-redesigns.md)
- [Release 0.4.0: regressions](release-0.4.0-regressions.md)

## Measurements

- [Baseline](baseline.md)
- [Figures of release 0.1.0](release-0.1.0-figures.md)
- [Figures that the manual had before 0.4.0](figures-before-0.4.0.md)
- [Comparisons with earlier builds that the manual had](comparisons-with-earlier-builds.md)
- [Full-size runs of the new store, relay and protocol version 2](full-size-runs.md)
- [The failure scenarios before release 0.4.0](release-0.4.0-scenarios.md)
- [Runs at full size and on many machines](large-runs.md)
- [10,000 nodes, and 500 machines](runs-of-0.4.0.md)
- [Where the time goes at full size](time-at-full-size.md)
- [Where a node's CPU time goes in `signer-faults` (K49)](time-per-node.md)
- [2,000 nodes on one machine](crowded-machine.md)
- [Meeting the attack targets at full size](attack-scenarios.md)
- [What the fixes since 0.3.0 cost under signer faults](cost-of-the-fixes.md)

## Reviews

- [The bugs that are open after the first fixes of 0.4.0](open-bugs.md)
- [Review of the outbox, the gateway, activation and the supervision of nodes](review-of-the-litecoin-features.md)
- [Check of the manual of release 0.4.0](release-0.4.0-manual-check.md)
- [An independent check of release 0.4.0 on the built-in chain](release-0.4.0-check-built-in.md)
- [An independent check of release 0.4.0 beside Litecoin](release-0.4.0-check-litecoin.md)
- [Promises that the manual of 0.4.0 states more weakly](release-0.4.0-weaker-promises.md)
- [Audit of the protocol code](audit-protocol.md)
- [Audit: storage, network, RPC, checkers and design](audit-io-and-design.md)
- [Audit: a new user's day, the interfaces and the packages](audit-new-user.md)
- [Audit of payments, credits and recovery](audit-payments.md)
- [Audit of right answers](audit-right-answers.md)
- [Second audit: the changes since commit 0e34cfe](audit-second-round.md)
- [Second protocol review](second-protocol-review.md)
- [Third protocol review](third-protocol-review.md)
- [Fourth protocol review](fourth-protocol-review.md)
- [Fifth protocol review](fifth-protocol-review.md)
- [Sixth protocol review](sixth-protocol-review.md)
- [Independent review of the inclusion rules](inclusion-review.md)
- [An eighth of each block for the oldest transfers](oldest-transfers.md)
- [The documents contradicted each other in 14 places](contradictory-promises.md)
- [Nine places where pawl promises less than its requirements](limits-against-the-requirements.md)
