# Promises that the manual of 0.4.0 states more weakly

Two independent testers (models), one [on the built-in chain](release-0.4.0-check-built-in.md) and one [beside Litecoin](release-0.4.0-check-litecoin.md), compared the manual with the list of the promises of 0.3.0, whose ids the tables use.
They found weaker statements beyond the planned changes. A weaker statement can be a change of behavior, which needs an upgrade step, or a limit that was always there.

A third reader (a model) compared each with the manual, the known issues and in part the code of b94fd333. **Nothing was run for this comparison.** Rows marked (5) apply only once a chain is at protocol version 5.

## Changes of behavior

| Promise | b94fd333 | 0.4.0 | Upgrade step | The changelog had it |
|---|---|---|---|---|
| LIVE-7: error 1012 only from a saturated node or a full mempool | A node measures only its own queues (S11). | It also refuses while the members lag (S17), and at a sender's allowance. | Retry error 1012. | Yes |
| FRESH-5: nodes stay current in a pause | No rule on the border node | A node that trails its border node by 5 s is `syncing` (B24). | Retry error 1001. | Yes |
| FRESH-5 | A relayed lease takes [one round trip](signed-leases.md#what-remains), and one peer can forge it. | A signed lease takes three. A node that needs one is not current if they exceed 3 s. | Move nodes that serve clients to faster links. | **No:** only "Leases are signed" |
| PRUNE-7: a node that was stopped beyond its retention continues from a snapshot | It does, and deletes its history (N7). | Without an archive's confirmation it waits 30 s and keeps its history. After `evidence_terms` terms it waits for an archive (N10). | List an archive, or set `require_archive = false`. | **In part:** not the wait |
| BTC-4: pawl exits at start if any node is misconfigured | It does. | Only for the enforcing node. Another raises an alert. | Install the new alerts. | Yes |
| LIVE-2: finality begins once 201 seats are connected | It does. | A new network on a public chain also needs its activation. | None for an existing network | Yes |
| LIVE-2 (5) | A block needs only the delay. | With blocks of 60 s or more, it also needs a child (T2). | Set `min_confirmation_count=1`. | **In part:** no step |
| LIVE-4 (5): a healed partition starts no defense | One lateness needs 94 s and 192 blocks (I3). | 18 s of exclusion start it, and so does a fork that splits the signers for 30 s. So a quorum that was cut off from most hash power for longer wins. | Set `tolerated_reorg_count=1`, which restores all three. | **In part:** not the partition, and the step named only the reorg |
| CORE-5 (5): a pivot block repeats only with a new required block | It does. | It also repeats when a requirement is withdrawn (I9). | Upgrade every verifier. | Yes |
| BTC-14 (5): a lock counts until 14 days before it ends | It does, but the seats keep their holders below 1/300 of the peak stake. | Ended locks go on counting if the others are below 80% of the lasting stake, and keys can keep seats for 14 days or more after a withdrawal (C21). | Renew ended locks. A staker who leaves keeps its signer running. | **In part:** the step was only in the upgrade guide |

The changelog now has each, with its step. The design allowed none of these to weaken a promise, apart from the first deep reorg in LIVE-4. It did decide on the activation, without listing it among the promises that may change.

## Limits that b94fd333 had too

| Promise | The manual now says | In b94fd333 |
|---|---|---|
| LIVE-1: every valid deposit becomes final | An honest miner must also connect within 4 s. | The same `handshake_timeout`, and a known issue |
| WALLET-9: concurrent commands on one machine all succeed | Not if one stalls for 10 s, or cannot write its lock file | The same `LOCK_TIMEOUT`, and a known issue. `lock_account` also continued without a lock after an error. Only the exit status of the loser has changed, as planned. |
| BTC-3: a checkpoint is executed only on the active chain | A miner on the node's own port can submit a heavier fork just as a certificate arrives. | A known issue, in the same words |
| BTC-6: no template while pawl is down or behind | On that port, templates continue for up to 60 s or 20 minutes while pawl hangs. Litecoin Core 0.21.5.6 needs no peer on test networks. | Known issues, with the same times. The gateway is new, and has neither limit. |
| BTC-11: transactions of dead blocks are submitted again | For 14 days. An MWEB transaction needs a copy or its wallet. | Both were among the limits in `docs/bitcoin.md`. |
| BTC-12: the border node's blocks reach the enforcing node | One above 16 MiB only if it is not lighter than the tip | Worse: no such block reached it. |

## Others

| Promise | Finding |
|---|---|
| FRESH-5, above 288 nodes per member | [Fixed](growth-with-nodes.md#leases-without-a-link-to-a-member) after the testers had read the manual. b94fd333 had the same limit on links, and took leases only from members and bootstrap peers. |
| OPS-7: memory does not grow with uptime | **Not compared: b94fd333 was not measured.** In [one pruned run](nonce-windows.md#results) of 140 s, a node grew by 50 MiB every 30 s. A later run had two pruning processes take 20,000 transfers a second for 30 minutes. Allocated memory [stayed](bugs/memory-of-a-busy-pruning-node.md) at 271 to 355 MiB, so it showed no leak. Resident memory still rose, ever more slowly, because glibc keeps freed pages: to 0.95 and 1.2 GiB after 25 minutes. |
