# Notes on single bugs

The [journal](../README.md) has the design decisions.

- [Abandoned calls filled the node's RPC threads (N71, N72)](abandoned-calls-filled-rpc-threads.md)
- [N161: a payment that was abandoned while pawl was down was restored and paid](abandoned-payment-was-restored.md)
- [An accepted lock was not on disk](accepted-lock-was-not-on-disk.md)
- [An acknowledged child restored its cancelled parent](acknowledged-child-restored-a-cancelled-parent.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [An acknowledged payment expired after 14 days](acknowledged-payment-expired-after-14-days.md)
- [An acknowledged `resume_stake` got 1004](acknowledged-resume-unknown.md)
- [An acknowledged transaction expired](acknowledged-transaction-expired.md)
- [A crash lost a transaction that `pawl_sendTransaction` had acknowledged](acknowledged-transaction-lost-in-a-crash.md)
- [A node that could not vote kept its separate signer](active-node-keeps-signer-without-voting.md)
- [An added address hid its earlier deposits](added-address-hides-deposits.md)
- [An address that was added together with a waiting `--rescan` got no rescan](address-added-with-a-waiting-rescan.md)
- [A Base58 address without a digit was not read](address-without-digit.md)
- [Alerts fired on healthy networks](alerts-on-healthy-networks.md)
- [A row that starts with `#` was watched or skipped silently](ambiguous-hash-rows.md)
- [One ambiguous row blocked all new addresses of its file (K7)](ambiguous-row-blocked-the-file.md)
- [An ancestor's conflict displaced an acknowledged payment](ancestors-conflict-displaced-an-acknowledged-payment.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [An announced replacement skips the mempool save](announced-replacement-skips-the-mempool-save.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A connection renewal lost MWEB payments](announcements-lost-at-connection-renewal.md)
- [The API confirmed registrations in a former primary (N22, N129)](api-used-a-former-primary.md)
- [A row that was appended to an export was ignored](appended-row-ignored.md)
- [A false `Approval` failure in the simulator](approval-check.md)
- [The automatic rescan wrote wrong credits](automatic-rescan-faults.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [In a conflict, the backfill credited another history than the cursor's (N114)](backfill-read-another-history.md)
- [A backfill made a lost credit valid again (N152)](backfill-revived-a-lost-credit.md)
- [A backlog leaves at the rate of new transfers](backlog-relay.md)
- [A backup from before a recovery could not catch up (N285)](backup-before-a-recovery-could-not-catch-up.md)
- [The service was ready after the restore of a base backup (N282)](base-backup-restore-was-ready.md)
- [An upgraded database reported a stall before its first checkpoint](block-interval-after-upgrade.md)
- [The metric for the block interval ignored a change](block-interval-metric-ignored-a-change.md)
- [A payment that was mined just before an invalidation was lost](block-mined-just-before-an-invalidation.md)
- [Blocked transactions filled the disk](blocked-transactions-filled-the-disk.md)
- [Blocks were submitted to a node that was reindexing](blocks-submitted-during-reindex.md)
- [Final blocks were deleted after a flush that failed](bodies-deleted-after-a-failed-flush.md)
- [A deposit behind 32,768 border transactions never reached the miners](border-backlog-hid-a-deposit.md)
- [N322: a crash of the border node ended a divergence](border-crash-ended-a-divergence.md)
- [Two open defects beside Litecoin: a fork's payments, and a paused pawl](border-fork-and-paused-pawl.md)
- [K40, N323: a border node stopped the gateway with blocks that it did not supply](border-node-stopped-the-gateway.md)
- [A border node's payment out of MWEB was lost during a restart](border-peg-out-lost-during-a-restart.md)
- [`Can stop yes` among members without direct links](can-stop-among-unlinked-members.md) (replaced by [One readiness decision](../readiness.md))
- [`Can stop yes`, and the stop paused finality](can-stop-from-old-certificates.md) (replaced by [One readiness decision](../readiness.md))
- [A cancellation needs no balance](cancellation-without-a-balance.md)
- [A cancelled payment became final in place of its replacement](cancelled-payment-displaced-its-replacement.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [Retention paid a cancelled payment in place of its replacement](cancelled-payment-paid.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A 2 s hang of `pawl signer` halted finality (N86)](cancelled-request-refused-for-good.md)
- [`certified_at` preceded the payment by a whole pause (N45)](certified-time-preceded-the-payment.md)
- [The checkpoint age kept the error of a corrected clock](checkpoint-age-after-clock-correction.md)
- [A restart reset the checkpoint age on a version 1 chain](checkpoint-age-reset-by-restart.md)
- [A checkpoint was executed before an announced tip was read](checkpoint-executed-before-an-announced-tip-was-read.md) (partly replaced by [Pools mine through a gateway](../mining-gateway.md))
- [A checkpoint was executed during an invalidation](checkpoint-executed-during-invalidation.md)
- [A `combo()` descriptor lost a deposit to the next index (N110)](combo-descriptor-lost-a-deposit.md)
- [Commands behind a stalled one took one nonce](commands-behind-a-stalled-payment.md)
- [A row that was commented out was read](commented-csv-row.md)
- [A commented row with a number was watched (K6)](commented-number-was-watched.md)
- [K24: on a new data directory, a payment with a final conflict never failed](conflict-before-a-lost-disk-never-failed.md)
- [A recent record hid an earlier conflict](conflict-before-trusted-record.md)
- [Crediting continued beside a conflict that a leaf had shown (N31, K13)](conflict-from-a-leaf-kept-crediting.md)
- [A conflict was forgotten during a database outage](conflict-lost-with-connection.md)
- [After a conflict, `genesis new` demanded an anchor that skipped a deposit](conflict-recovery-anchor-skips-deposit.md)
- [A copy behind the same pooler changed the original (N146)](copy-behind-a-pooler-changed-the-original.md)
- [Nothing was credited behind Pgpool-II (N38)](copy-hung-behind-pgpool.md)
- [A command on a copy of the database changed the original (N140)](copy-of-the-database-changed-the-original.md)
- [A credit lacked its `address`](credit-lacks-address-text.md)
- [Credits were delivered after a conflict (N115)](credits-delivered-after-a-conflict.md)
- [Damage to the last synced write passed for a power loss](damage-to-the-last-synced-write.md)
- [A flipped bit in the enforcing node's block file caused `conflict` (N73)](damaged-node-block-caused-conflict.md)
- [A database moved to a recovered Litecoin network across a gap or an overlap (N111, N112, N113)](database-moved-across-a-gap-or-an-overlap.md)
- [A dead fork kept the final-only node unready (N78)](dead-fork-kept-final-only-unready.md)
- [A declined payment blocked its account](declined-payment-held-the-lock.md)
- [Decoys delayed a deposit by two delays](decoys-cost-two-delays.md)
- [`--defer-indexes` credited twice after a partial restore](deferred-indexes-credit-twice.md)
- [`--defer-indexes` credited a displaced deposit twice](deferred-indexes-repeat-a-displaced-deposit.md)
- [A deferred command blocked the lower nonces](deferred-nonce-kept-the-account-lock.md)
- [Every place that deletes or replaces a node's final history](deletions-of-final-history.md)
- [The Litecoin demo failed if its payment was mined at once](demo-signed-a-spent-coin.md)
- [A deposit stayed uncredited after its address was watched (N23, N118, K2)](deposit-before-the-lookahead-stayed-uncredited.md)
- [A deposit search ended early on a lagging node](deposit-search-on-a-lagging-node.md)
- [Two failures had the wrong exit status](deposits-exit-statuses.md)
- [A descriptor after `--all-addresses` ignored the used indexes (N24)](descriptor-after-the-wildcard-ignored-used-indexes.md)
- [A high `range` stopped all crediting for good (N35)](descriptor-range-stopped-crediting.md)
- [Transfers that fund each other were relayed at 25 a second (N241)](dependent-transfers-relayed-slowly.md)
- [A shortage of file descriptors ended the service with status 1 (N143)](descriptor-shortage-stopped-the-service.md)
- [A flood of dials evicted a miner's link again and again](dial-flood-evicts-miner.md) (partly replaced by [Reserved handshakes, links and buffers](../reserved-links.md))
- [Acknowledged evidence got 1004](displaced-evidence-has-a-state.md)
- [K35: a displaced transaction expired, or lost its only valid copy](displaced-transaction-expired-or-lost-its-copy.md)
- [A distant ancestor of an acknowledged payment expires](distant-ancestor-expires.md)
- [A payment with a distant double-spent ancestor stays pending](distant-conflict-leaves-a-payment-pending.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A signer did not follow a distant miner that accepts no connection](distant-inbound-miner.md)
- [A move by an earlier release hid the halted network (K15)](earlier-move-hid-the-halted-network.md)
- [Certificates before the delay](early-certificate.md)
- [The verifier reported a draw from an empty stake table](empty-stake-table-reported-as-a-draw.md)
- [A network whose locks had ended could not be recovered (N93)](ended-locks-prevented-recovery.md)
- [Locks that ended together gave all seats to a trivial stake](ended-locks.md) (partly replaced by [The stake behind the committee cannot fall by itself](../stake-floor.md))
- [Bounding an epoch's transactions](epoch-limit.md)
- [Acknowledged evidence became unknown](equivalent-evidence-unknown.md)
- [An evicted relayed parent leaves a payment unmined](evicted-relayed-parent-leaves-a-payment-unmined.md)
- [An evicted transaction was not submitted again](evicted-transaction-was-not-submitted-again.md)
- [Evidence against a reorged lock stayed `pending`](evidence-against-a-reorged-lock.md)
- [Signers dropped their evidence while 512 stake transactions were pending](evidence-dropped-at-pairing-limit.md)
- [`export` gave valid bundles that lacked credits (N132, N43, N44, N130, N116)](export-omitted-credits.md)
- [A restore made the service ignore `--external-senders`](external-sender-ignored-after-restore.md)
- [A failed backup blocked its retry](failed-backup-blocked-its-retry.md)
- [A replacement was acknowledged although the mempool save failed](failed-mempool-save-was-acknowledged.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [N62: a withdrawal was `failed`, and then paid](failed-mweb-withdrawal-was-paid.md)
- [K106: a payment was `failed` while the public chain could mine it](failed-while-the-public-chain-had-diverged.md)
- [A node without its enforcing node took and kept the signer](failover-to-node-without-enforcing-node.md)
- [A false height kept dials paced through a pause](false-height-paced-dials.md)
- [Faulty seats and cut-off honest ones kept a stale node current (K71, N133)](cut-off-seats-kept-a-stale-node-current.md)
- [N82, K26: a final transaction had no content](final-transaction-had-no-content.md)
- [N264: an invented MWEB part kept a failed payment `pending`](invented-kernel-kept-a-failed-payment-pending.md)
- [N76, K45: the headers of Bitcoin Knots gave "invalid string length"](knots-header-had-the-wrong-error.md)
- [N74, N75: Litecoin Core 24 passed the checks, and did not work](litecoin-core-24-was-accepted.md)
- [N320: a coinbase from before BIP 34 made valid withdrawals `failed`](old-coinbase-failed-valid-withdrawals.md)
- [K109: pawl submitted a replaced payment before its replacement](original-preceded-its-refused-replacement.md)
- [K26: a final payment got error 1004 after a recovery](payment-from-before-a-recovery-was-unknown.md)
- [N84: `profile check` accepted address versions in the wrong order](profile-check-accepted-the-wrong-order.md)
- [N321: a payment from before a recovery was shown without outputs](recovered-payment-had-no-outputs.md)
- [N263: a repeated peg-in made valid withdrawals `failed`](repeated-peg-in-failed-valid-withdrawals.md)
- [A large journal ended every start at a new URL (N286)](large-journal-blocked-a-moved-database.md)
- [After a recovery, a new database ignored the former journal (N284)](new-database-ignored-the-journal-of-a-halted-chain.md)
- [A replay of two roles of a descriptor ended every start (N260)](replay-of-two-descriptor-roles.md)
- [After a restore, `compare` said to book a reversed credit (N287)](report-ignored-lost-commands.md)
- [A restore credited a held transfer (N280)](restore-credited-a-held-transfer.md)
- [A restore forgot the addresses of earlier files and options (N261, N281)](restore-forgot-earlier-files.md)
- [A gap in the history ended crediting for good (K80)](gap-ended-crediting.md)
- [`PawlSignerNotSigning` fired for a healthy new member (N97)](new-member-raised-not-signing.md)
- [The node's page misreported deposits and history (N99)](page-misreported-deposits.md)
- [`pawl_getPendingHashes` omitted ready transfers (N98)](pending-hashes-omitted-ready-transfers.md)
- [An archive that restarted between two addresses counted twice (N225)](restarted-archive-counted-twice.md)
- [A rescan never started on a long chain of version 1 (N42)](rescan-stalled-on-version-1.md)
- [In a pause, `resolve` refused a confirmed transfer (N47)](resolve-refused-in-a-pause.md)
- [One old slow response deferred a healthy link for up to 30 s (N240, open in part)](stale-response-time-deferred-a-link.md)
- [Two tests of leases had loosened bounds (K94)](loosened-lease-bounds.md)
- [A node behind many relays loses its lease (N242, open)](relay-chain-loses-leases.md)
- [A node on a slow link was not current, and full members evicted without end (K72)](slow-links-ended-leases.md)
- [A corrected clock blocked the search for a snapshot (N135)](corrected-clock-blocked-the-snapshot.md)
- [A false lease holds just after a step of the wall clock is undone](false-lease-after-an-undone-clock-step.md)
- [A false claim of pruning credited a sweep (N30), and a lagging archive blocked the backfill (N40)](false-pruning-claim-credited-a-sweep.md)
- [N67: a synced final-only node filled the outbox with other people's payments](final-only-mempool-filled-the-outbox.md)
- [Restarts and faulty signers together add the downtime (K65, open)](false-times-beside-restarts.md)
- [Finality stayed halted after a shortage of CPU time (N100, K48, N103)](finality-halted-after-cpu-shortage.md)
- [A flood starved the signers' event loops](flood-starved-the-signers.md)
- [Seven of the gateway's methods failed under the guide's whitelist (N77)](gateway-methods-missing-from-whitelist.md)
- [The gateway was ready while it gave no template (N69)](gateway-ready-without-templates.md)
- [Gossip lag or a short partition starts defense (K61, open in part)](gossip-lag-starts-defense.md)
- [A miner with a round trip above 6 s mined no transaction](gossip-timeout-below-the-round-trip.md)
- [Finds in the new limits, descriptors and wallet checks](finds-in-new-limits-and-descriptors.md)
- [A halted network's deposits bypassed the credit limit (K14)](halted-network-bypassed-the-credit-limit.md)
- [A handoff froze all nodes (N101, N105, K64)](handoff-froze-all-nodes.md)
- [Heights of a minute under lag and equivocation (N102)](heights-of-a-minute-under-lag.md)
- [A censor wins if honest blocks return after the delay (K51, open)](honest-blocks-that-return-dead.md)
- [Hung sessions stopped the webhook and the API (N36)](hung-session-stopped-the-webhook-and-the-api.md)
- [An interrupted `register` stayed staged for good (K11)](interrupted-register-stayed-staged.md)
- [N65, K34: an invalidation evicted a deposit that pawl had no copy of](invalidation-evicted-an-uncached-deposit.md)
- [A late start leaves a window of the report empty](late-start-empties-a-window.md)
- [Later calls of the same method kept the permit of an interrupted call (N162, N163)](later-calls-kept-permits.md)
- [The credit limit forgot credits that a restore had lost (K14)](limit-forgot-lost-credits.md)
- [Takeovers left the voting nodes without links to each other (N87)](link-to-a-standby-replaced-the-voter.md)
- [A second column of addresses was ignored, and a file was not read again (N117, N128)](list-addresses-were-not-read.md)
- [A lock that no draw reads was reported as counted (N92, N125)](lock-reported-as-counted-without-a-draw.md)
- [K33: a lost payment of a locked or descriptor wallet waits for that wallet (open)](locked-wallet-payment-waits.md)
- [A lost connection was unnoticed until the next checkpoint (N37)](lost-connection-unnoticed-between-blocks.md)
- [A busy pruning node's memory grows, and it is no leak](memory-of-a-busy-pruning-node.md)
- [A sender's memos blocked the webhook (N39)](memos-blocked-the-webhook.md)
- [N68: a restart decided whether an MWEB withdrawal was `failed` or `pending`](mweb-child-status-depended-on-a-restart.md)
- [The new database after a conflict had no registered address (N120)](new-database-after-a-conflict-lost-the-registry.md)
- [A new database takes over the journal of its location (N190, N191)](new-database-takes-over-a-journal.md)
- [A gateway on a new data directory mined a refused fork (N70, K30)](new-gateway-mined-refused-fork.md)
- [One node's answer removed the credit limit (N29, K14), and a silent node left the network unknown (N46)](node-word-removed-the-credit-limit.md)
- [A signer that could vote did not count for `Can stop` (K88)](not-ready-without-a-missed-block.md)
- [`pawl stake sign` printed a key and a fee that it did not sign (N90, N91)](offline-signer-printed-unverified-fields.md)
- [A signer that a recovery left out regained its stake (N123)](omitted-signer-regained-a-third.md)
- [One of several nodes decided a payment (N54, N55, N56, N57, N58, K17)](one-node-decided-a-payment.md)
- [Others set a signer's work (N104)](others-set-a-signers-work.md)
- [N85, K36: side blocks had no bound in the outbox, and clients could take the space of the wallet](outbox-origins-shared-or-lacked-a-bound.md)
- [A censor's empty blocks narrowed the honest shards (N192)](outscore-misses-its-limit.md)
- [An oversized response or a full work queue ended the session (N80)](oversized-response-ended-session.md)
- [The exchange's own coins stayed a valid credit (N27, K1)](own-coins-stayed-a-valid-credit.md)
- [N63: a withdrawal whose peg-in its recipient funded was paid and `failed`](paid-peg-in-withdrawal-was-failed.md)
- [Before the activation, the outage of one stack stopped the pool's other stack (N180)](peer-outage-stopped-other-stack.md)
- [A peer's request for transactions made the node and the voter's thread do unpriced work (N85, lead 2)](peer-request-caused-node-calls.md)
- [Pushes and probes piled up in a shortage of bandwidth](pushes-and-probes-in-a-shortage.md)
- [Raising the count of confirmations exceeded the credit limit](raised-count-exceeded-the-credit-limit.md)
- [A reader of ids missed credits (K8)](reader-of-ids-missed-credits.md)
- [Four readers ignored or misread a part of their file (N26, N32, N33, N34)](readers-ignored-input.md)
- [A coinbase that matured after a recovery was credited without its block (N53)](recovered-coinbase-without-block.md)
- [A recovery beside Litecoin reverted a block that a survivor had signed (N121)](recovery-reverted-a-signed-block.md)
- [Lost guards blocked a recovery (N122, N124)](recovery-without-a-guard.md)
- [N66: a backlog of refused payments starved every new withdrawal](refused-backlog-starved-withdrawals.md)
- [A lost credit that was final again reached no reader (N142)](regained-credit-reached-no-reader.md)
- [N160: a repeated peg-in paid a `failed` MWEB withdrawal](repeated-peg-in-paid-a-failed-withdrawal.md)
- [A signer did not repeat refused evidence (K89, open in part)](refused-evidence-was-not-repeated.md)
- [A repeated `pawl stake send` of a final withdrawal failed (N126)](repeated-withdrawal-send-failed.md)
- [A genesis that replaced an expired one never activated (N94)](replaced-genesis-never-activated.md)
- [A replay dropped `resolve KEY internal` (N141)](replay-dropped-an-internal-decision.md)
- [`export` failed right after an ordinary deposit](reports-failed-after-an-ordinary-deposit.md)
- [A restart forgot that the final-only node had another peer (N79)](restart-forgot-final-only-peer.md)
- [A node that restarted in a pause said `waiting` (N96, and part of K87)](restart-hid-a-pause.md)
- [A restart counted the wait for a confirmation as finality lag (N362)](restart-counted-a-confirmation-wait-as-lag.md)
- [Restarts and additions starved the backfill (K16)](restarts-starved-the-backfill.md)
- [A restore or a failover lost confirmed commands (N21, K3, K4)](restore-lost-confirmed-commands.md)
- [A restore skipped the journal of another URL (N145, N147)](restore-skipped-the-journal-of-another-url.md)
- [A credit that was written again became a held transfer (K12)](rewritten-credit-became-held.md)
- [The role `foreign` erased an address's label and index (N25)](role-foreign-erased-the-label.md)
- [A second instance stayed behind the stored cursor (N41)](second-instance-stayed-behind-the-cursor.md)
- [A second `invalidateblock` reported a valid block as rejected (N81, K43)](second-invalidation-reported-rejection.md)
- [A second upgrade replayed a stale role (N144)](second-upgrade-replayed-a-stale-role.md)
- [N83: a sent coinbase never left the outbox](sent-coinbase-never-left-the-outbox.md)
- [K25: a side block made a transaction from before the anchor `pending` for 14 days](side-block-made-a-paid-transaction-pending.md)
- [A recovery waited for a signed block that its own node had (N153)](signed-block-on-a-side-branch.md)
- [A node that started from a snapshot had no proof for an earlier record (N138)](snapshot-node-lacked-earlier-handoffs.md)
- [Before version 5, a returning node installed a snapshot without proof (K82)](snapshot-without-proof-before-version-5.md)
- [A stake transaction without effect blocked later payments (N59, N137)](stake-transaction-blocked-payments.md)
- [The signed export of a cancelled recovery proved a later one (N151)](stale-signed-guard-export.md)
- [Commands behind a stalled one took its nonce (K18)](stalled-command-lost-its-nonce.md)
- [`PawlDepositsStalled` fired until the activation (N48)](stall-alert-before-the-activation.md)
- [Starting the standby stopped a recovered signer for good (N88)](standby-stopped-a-recovered-signer.md)
- [A standby without a lease never replaced an isolated node (N89)](standby-without-a-lease.md)
- [N64: a withdrawal whose copy was stripped was never delivered](stripped-copy-was-acknowledged.md)
- [A stock node without new blocks halted crediting silently (N119)](stuck-stock-node-raised-no-alert.md)
- [After a conflict, a new database took the wrong registry, or none (N262)](successor-took-the-wrong-registry.md)
- [The error that ended a subscription had no code (N134)](subscription-error-had-no-code.md)
- [Three intermittent tests, and their causes](three-intermittent-tests.md)
- [A peer without old handoffs cannot override a false lease (open)](false-lease-beside-a-snapshot-peer.md) (partly replaced by [Signed leases](../signed-leases.md))
- [A fast node hid a recovery, or blocked crediting](fast-node-decides-for-deposits.md)
- [One node could hide a recovery from the TypeScript feed](feed-asked-one-node-for-recovery.md) (replaced by [A new feed hashes the genesis to the chain id](../chain-id-preimage.md))
- [The TypeScript feed lost the pin of its record](feed-lost-the-pin-of-its-record.md)
- [The TypeScript feed omitted the first halted chain](feed-omitted-the-first-halted-chain.md)
- [The final-only node was ready below unfinalized bodies](final-only-node-was-ready-below-stored-bodies.md)
- [The final-only node was ready after leaving a stale tip](final-only-node-was-ready-beside-a-stale-tip.md)
- [A crash of the final-only node repeated credits](final-only-ready-during-its-refill.md)
- [The final-only node counted as ready in a conflict](final-only-ready-in-a-conflict.md)
- [The first start paid an abandoned payment](first-start-paid-an-abandoned-payment.md)
- [A flood of a better rank kept a deposit out of the mempool](flood-filled-the-mempool.md)
- [Floods fail their fixed limits on a contended core](floods-on-a-contended-core.md)
- [Former ancestors used the clients' capacity](former-ancestors-used-the-clients-capacity.md)
- [A full origin evicted an acknowledged payment's ancestor](full-origin-evicted-an-acknowledged-ancestor.md)
- [A gap that no node holds](gap-in-all-histories.md) (partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md))
- [A handshake without a timeout ended mining templates](handshake-without-a-timeout.md)
- [Peers choose the keys of the hash tables](hash-flooding.md)
- [A restart made the final-only node ready while blocks were hidden](hidden-blocks-forgotten-at-a-restart.md)
- [A history file could forge a certified time](history-file-forged-time.md)
- [A member whose disk hung between blocks counted for `Can stop`](idle-member-with-hung-disk.md) (replaced by [One readiness decision](../readiness.md))
- [A rewritten row has a new id, and a restore can reuse a lost one](ids-after-a-restore.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [Backups that lacked history](incomplete-backups.md)
- [Copies with invalid witnesses exhausted the capacity for clients](invalid-witnesses-exhausted-the-client-capacity.md)
- [A test killed the node before pawl had cached a relayed payment](kill-before-a-relayed-payment-was-cached.md)
- [No deposit became final under `skip` with a lagging miner](lagging-miner-under-skip.md)
- [A node that was behind made a recovery accept an early anchor](lagging-node-accepts-early-anchor.md)
- [A large mempool delayed enforcement and votes](large-mempool-delayed-enforcement.md)
- [A member that voted late counted for `Can stop`](late-member-counted-for-can-stop.md)
- [A node that was upgraded late reported a false conflict](late-upgrade-conflict.md)
- [Peers without stake held every link of a signer with few open files](links-below-the-eviction-limit.md)
- [The list reader dropped and refused valid rows](list-rules-refused-valid-rows.md)
- [A `TXID:INDEX` line had no effect on an ordinary output](listed-output-credited.md)
- [Nodes accepted more transfers than checkpoints can hold](load-above-the-capacity-of-checkpoints.md)
- [`stake lock` succeeded for a lock that did not count](lock-that-does-not-count.md)
- [The loss of the only copy of a required block halted finality](lost-required-block.md)
- [A backlog of manifests kept a node syncing](manifest-verification-backlog.md)
- [A row such as `# 1001,Crypto, Ltd,ADDRESS` was skipped](marked-row-with-a-shifted-address.md)
- [Error 1004 seemed to have two meanings](meaning-of-error-1004.md)
- [A memo kept the TypeScript feed from passing a recovery](memo-split-a-history-line.md)
- [Memory grows during a finality pause beside Litecoin](memory-in-a-pause-beside-litecoin.md) (partly replaced by [Which known issues beside Litecoin are really the node's](../limits-of-an-unmodified-node.md))
- [A restarted node answered from a partly loaded queue](mempool-answered-before-reload.md)
- [The mempool dropped a transaction that lost its nonce only for a time](mempool-dropped-conflicting-transactions.md)
- [Transactions expired while a node caught up](mempool-expiry-while-catching-up.md)
- [A node reported a mined block that bypassed its checkpoint](mined-block-died-during-selection.md)
- [A mined payment out of MWEB was unknown after an upgrade](mined-peg-out-unknown-after-an-upgrade.md)
- [pawl paid a cancelled payment after acknowledging its mined replacement](mined-replacement-kept-the-cancelled-payment.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A missing parent ends a replacement's priority](missing-parent-ends-a-replacements-priority.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [Missing rows did not fire their alert](missing-rows-fire-no-alert.md)
- [Commands of two releases took one nonce](mixed-releases-took-one-nonce.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [An MWEB payment's backoff restores a cancelled payment](mweb-backoff-restores-a-cancelled-payment.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [MWEB change put an invalid line into the address file](mweb-change-broke-the-output-list.md)
- [A final payment from MWEB coins was unknown](mweb-payment-reported-unknown.md)
- [The newest record kept both clients from the last final checkpoint](newest-record-withheld-the-handoff.md)
- [A full mempool gave out the nonce of an acknowledged transaction](next-nonce-with-a-full-mempool.md)
- [A listed node of another chain made every payment exit 1](node-of-another-chain-blocked-payments.md)
- [A node of another chain was reported as invalid data](node-of-another-chain-reported-as-invalid.md)
- [A non-final replacement loses to the cancelled payment](non-final-replacement-loses-to-the-cancelled-payment.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A customer name with a number sign paused crediting](numbered-name-paused-crediting.md)
- [A numbered row with its address in another column was skipped](numbered-row-with-shifted-address.md)
- [A decision for one transfer covered a missing credit](one-decision-covers-a-missing-row.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A decision for a new transfer also made a missing credit internal](one-decision-for-two-transfers.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [Two more stale answers hid a retry](only-final-state-excludes-a-retry.md)
- [A node's outage during `--rescan` stopped the service](outage-during-a-rescan-needs-a-decision.md)
- [A signer that refused every vote counted for `Can stop`](outdated-signer-counted-as-voting.md)
- [Large evidence closed links and halted finality](oversized-evidence.md)
- [Large votes for later heights filled a signer's memory](oversized-future-votes.md)
- [A sweep with a pay-to-pubkey first input was credited](own-coins-credited.md)
- [`stake lock` finds the owner key without its label](owner-key-without-its-label.md)
- [The page dated a credit before a pause](page-credit-time.md) (partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md))
- [The page hid the unlock of a suspended key](page-hides-unlock.md)
- [The page searched for a mistyped address](page-ignores-address-checksum.md)
- [The page promised credits that do not come](page-promises-credit-without-receipt.md)
- [The page understated a stop of finality](page-understates-lag.md) (partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md))
- [The page's maximum wait omitted a pause](page-wait-omits-pause.md) (partly replaced by [The page shows only what the node has evidence for](../page-shows-evidence.md))
- [A parent expired before its acknowledged child](parent-expired-before-its-acknowledged-child.md)
- [A paused relay panicked once, and the cause was not found](paused-relay-panic.md)
- [A payment that a border fork mined during a restart was lost](payment-in-a-missed-border-fork.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A payment of an unlisted branch could be reported unknown](payment-of-an-unlisted-branch-reported-unknown.md)
- [A payment replaced an accepted lock](payment-replaces-lock.md)
- [A syncing signer adopted pivot times from a past committee](pivot-times-from-a-past-committee.md)
- [A pong between two fragments closed a WebSocket](pong-between-fragments.md)
- [Two TypeScript test networks selected the same ports](port-race-in-typescript-tests.md)
- [The certificates of PostgreSQL's manual were refused without advice (N52)](postgres-certificate-refused-without-advice.md)
- [Release 0.3.0 opened an upgraded directory](previous-release-opened-an-upgraded-directory.md)
- [Pruned peers missed a conflict that both retained](pruned-peers-missed-a-conflict.md)
- [A pruned node's refusal left a retry undecided](pruned-refusal-ended-the-lookup.md)
- [Pruning behind the nodes lost a credit](pruning-behind-loses-credit.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A pruning skipped a deposit that was already final](pruning-skipped-final-deposits.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A quorum with clocks a week behind makes the chain look expired](quorum-with-slow-clocks.md)
- [The service was ready while its node received no blocks](ready-without-an-enforcing-node.md)
- [`reconcile` exited with 1 for a lagging node (N50)](reconcile-exited-1-for-a-lagging-node.md)
- [A peer that dialed again ended enforcement](reconnecting-peer-ends-enforcement.md)
- [A recovery beside Litecoin repeated credits](recovered-network-repeats-credits.md)
- [A recovery cancelled the rescan for added addresses](recovery-cancelled-automatic-rescan.md)
- [A recovery committed to an incomplete history](recovery-committed-to-an-incomplete-history.md)
- [`genesis recover` created a store in a wrong directory](recovery-created-a-store.md)
- [The manual's recovery example skipped deposits](recovery-example-skipped-deposits.md)
- [`pawl genesis recover` opened an empty store](recovery-from-empty-store.md)
- [A recovery was reported as proven against its own directory](recovery-proof-contradicted-by-directory.md)
- [Recovery of displaced bodies in slices](recovery-slices.md)
- [Old refused border transactions evicted new deposits](refused-border-backlog-evicted-deposits.md)
- [A node advertised its approval of a change that it refuses](refused-change-was-advertised.md)
- [Transactions that the enforcing node refused were dropped](refused-transactions-were-dropped.md)
- [A node starts on a displaced branch after `-reindex` or a crash](reindexed-node-on-a-displaced-branch.md)
- [`--wait=accepted` exited 0 for a transaction on no disk](relayed-copy-counted-as-accepted.md)
- [A relayed payment waits for its first node after a crash of the miner](relayed-payment-after-a-crash-of-the-miner.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [Released stake could not be spent](released-stake-not-spendable.md)
- [The remedy for a wrongly listed sender credited its income](remedy-credited-foreign-address.md)
- [After a reorg, acknowledged payments were unknown and then paid](reorged-payment-reported-unknown.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A repair changed the table of a row that a rescan of 0.3.0 had written](repair-after-rescan-of-0-3-0.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair credited foreign addresses](repair-credits-foreign-addresses.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair wrote an internal transfer as a credit](repair-credits-internal-transfer.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair credits the earlier income of a pruned foreign address](repair-credits-pruned-foreign-address.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair credited withdrawals after 0.3.0 had changed to `--all-addresses`](repair-of-unknown-list-range.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair gave the id of a missing row to another deposit](repair-reuses-credit-ids.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repair stopped at a credit from an external sender](repair-stopped-at-external-credit.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A repeated retry led to a second payment](repeated-retry-paid-twice.md)
- [The replacement of a discarded entry skipped the mempool save](replacement-of-a-discarded-entry-skipped-the-mempool-save.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A payment with `--nonce` exited 1 on a recreated test network](report-marker-outlived-test-network.md)
- [A rescan could end the wait of a pruning](rescan-ended-the-wait-of-a-pruning.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A rescan forgot watched addresses](rescan-forgets-addresses.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A rescan omitted the start of a halted chain](rescan-omits-halted-chain.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [After `--previous-chain`, rescans omit the halted network](rescan-omits-previous-network.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A restart after an invalidation lost the branch's payments](restart-forgot-an-invalidated-branch.md)
- [A locked database fired no alert](restart-loop-fires-no-alert.md)
- [A restore turned a credit into an internal transfer](restore-turns-credit-internal.md)
- [A signer with a restored disk and guard certified a height twice](restored-disk-and-guard.md)
- [The resumed read of an invalidated branch paid a cancelled payment](resumed-branch-read-paid-a-cancelled-payment.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A retained MWEB payment was unknown](retained-mweb-payment-reported-unknown.md)
- [A retained transaction was reported as unknown](retained-transaction-reported-unknown.md)
- [Retention kept cancelled payments and unlimited copies](retention-conflicts-and-copies.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [Open: a retry after a reported success exits 1](retry-after-reported-finality.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [A failed query in a retry led to a second payment](retry-guessed-after-failed-query.md)
- [A stale node's refusal hid a final retry](retry-lookup-asks-every-node.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [The retry of a final payment got 1001](retry-of-a-final-payment-got-1001.md)
- [The retry of a mined original removed its replacement](retry-of-a-mined-original-removed-its-replacement.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A retry repeated its send until the timeout](retry-repeated-on-missing-history.md)
- [A retry reported another command's payment](retry-reported-another-payment.md)
- [Only its own machine could find a retry](retry-with-an-unknown-salt.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [A node that stopped in its trusted term did not continue](returning-node-in-its-trusted-term.md) (partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md))
- [A returning signer discarded its snapshot](returning-signer-discarded-snapshot.md)
- [Commands of release 0.3.0 hide a stalled lock holder](salt-appends-hide-a-stalled-lock.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [A repair distrusted the address log for the wrong rows](scope-of-a-rescan-of-0-3-0.md)
- [A second upgrade deleted final history](second-upgrade-deleted-history.md)
- [Two guards lost in sequence left both signers in `sign_only`](sequential-guard-loss.md)
- [`rpcserialversion` passed the check on an empty node](serialization-check-on-an-empty-node.md)
- [A change released stake that trusted records relied on](shorter-lock-releases-trusted-stake.md)
- [With slow blocks, a silent signer was suspended before its alert](silent-signer-alert-with-slow-blocks.md)
- [A slow entry node blocked the busy senders on every node (K52, K53)](slow-entry-node-blocked-every-sender.md)
- [One slower signer blocked the rolling restart](slow-member-blocks-rolling-restart.md)
- [A peer that delivers slowly](slowly-delivering-peer.md) (replaced by [One queue of missing data, with a window per link](../fetch-queue.md))
- [A snapshot replaced another history silently](snapshot-over-another-history.md) (partly replaced by [Pruning deletes nothing that is still needed](../archives-and-leaves.md))
- [A split progress line failed CI](split-progress-line-failed-ci.md)
- [A volume without free inodes gave exit status 1](sqlite-volume-without-inodes.md)
- [One account took the mempool's capacity for stake transactions](stake-flood.md)
- [Stake transactions get 1004 after a recovery by release 0.2.0](stake-transactions-after-old-recovery.md)
- [A stale block replaced the only valid copy of a payment](stale-block-replaced-a-valid-copy.md)
- [Stale blocks start defense, and a real censor starts it late](stale-blocks-start-defense.md)
- [Headers of a stale fork kept the final-only node from being ready](stale-fork-delayed-final-only-readiness.md)
- [A stale flag replaced a node's history by a snapshot](stale-initial-sync-flag.md)
- [A stale node hid an earlier retry](stale-lookup-hid-a-retry.md)
- [A stale node made the wallet remove a report marker](stale-node-removed-a-report-marker.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [Seed 3055286: committee rotation prevented defense](stalled-tip.md)
- [The status counted the approval of a standby](standby-approval-counted.md) (replaced by [One readiness decision](../readiness.md))
- [A standby whose litecoind accepted no blocks kept the signer](standby-whose-node-accepts-no-blocks.md)
- [Two standbys evicted the links of the active node](standbys-evict-active-links.md)
- [`--start-height` did not skip the halted chain](start-height-credits-halted-chain.md)
- [`--start-height` credited nothing with the record of a pruned term](start-height-with-pruned-record.md)
- [No status named the member that did not count](status-omitted-the-wait-after-an-outage.md)
- [Status queries for a large sweep delayed other clients' payments](status-queries-delay-payments.md)
- [SIGTERM gave exit status 1 while a node waited for its signer](stop-while-waiting-for-the-signer.md)
- [The stored least delay fell without its option](stored-minimum-delay-falls.md)
- [A payment stored before a restart counts as a replacement](stored-payment-counts-as-a-replacement.md) (replaced by [An outbox that only finality empties](../outbox.md))
- [A refused lock stranded its payment](stranded-stake-funding.md)
- [The Rust client's subscription skipped notifications](subscription-gap.md)
- [A suspended instance blocked all crediting on PostgreSQL](suspended-instance-holds-lock.md)
- [Suspended stake exceeded its cap after an unlock](suspension-above-cap.md)
- [The end of a suspension cancelled a later lock](suspension-cancels-top-up.md)
- [A sweep that preceded a new database was credited](sweep-before-new-database.md)
- [The check for a credited sweep omitted rows and gave wrong advice](sweep-check-of-restored-rows.md)
- [Regressions of the sweep classification and its neighbours](sweep-classification-regressions.md) (replaced by [Roles and one scan replace the crediting rule](../crediting-roles.md))
- [A sweep was credited while its deposit's row was missing](sweep-credited-during-repair.md)
- [After `--previous-chain`, a repair credited a Taproot sweep](sweep-of-a-missing-row.md)
- [A sweep whose first input had zero units was credited](sweep-of-a-zero-value-output.md)
- [A syncing miner raised `PawlForkRefused`](syncing-miner-raises-the-fork-alert.md)
- [Miners got templates on an old tip after a start](templates-on-an-old-tip.md)
- [Miners got templates on an old tip while pawl hung](templates-while-pawl-hangs.md) (partly replaced by [Pools mine through a gateway](../mining-gateway.md))
- [A false `final` just before the timeout exited 0](timeout-shortened-the-cross-check.md)
- [`pawl wallet track` made a running payment exit 1](track-failed-running-payment.md)
- [The content of a known transaction was "not found"](transaction-content-reported-unknown.md)
- [A clock that is over a week behind accepts expired trust](trust-with-a-slow-clock.md) (partly replaced by [Which limits of guards and clocks are inherent](../inherent-limits-of-guards-and-clocks.md))
- [The certificate of a pruned trusted checkpoint got 1007](trusted-certificate-reported-pruned.md)
- [A twice recovered chain denied a final transfer](twice-recovered-chain.md)
- [The TypeScript `Committee` accepted an expired record (N60, K116)](typescript-committee-ignored-expiry.md)
- [One slow node delayed the TypeScript feed (N61, K116)](typescript-feed-waited-for-a-slow-node.md)
- [The TypeScript verifier had no input limits](typescript-verifier-limits.md)
- [The operator was not told of every journal (N148, N149)](unassigned-journals-were-hidden.md)
- [The retry of an unlock reported a failure](unlock-retry.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [One peer's word let a node delete the last copy of history (K80)](unproven-word-deleted-the-last-copy.md)
- [An unreachable node blocked the automatic rescan](unreachable-node-blocks-rescan.md)
- [An acknowledged payment got 1004 because pawl lacked its parent](unread-parent-hid-an-acknowledged-payment.md)
- [A censor made every honest block unreferenceable](unreferenceable-honest-blocks.md)
- [`reconcile` misreported unsent and joint transactions (N131, K21)](unsent-payment-was-unexplained.md)
- [An edited guard export made a recovery say `PROVEN` (N95, K86)](unsigned-guard-export.md)
- [An unwritable salt directory merged two withdrawals](unwritable-salt-directory.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [The upgrade made lost credits valid again (N28)](upgrade-revived-lost-credits.md)
- [The verifiers ignored a forged receipt](verifier-ignored-forged-receipt.md)
- [`--wait=accepted` sent to one node only (N139)](wait-accepted-sent-to-one-node.md)
- [A waiting `--rescan` blocked every automatic rescan](waiting-rescan-blocked-automatic-rescans.md)
- [Valid wallet exports were refused with the wrong cause (N51)](wallet-export-refused-with-wrong-cause.md)
- [A wallet's payment during an invalidation was never mined](wallet-payment-refused-during-invalidation.md) (replaced by [Only the wallet resubmits its payments](../wallet-resubmission.md))
- [The wallet sent before it printed the nonce](wallet-sent-before-printing-nonce.md)
- [The wallet trusts its nodes](wallet-trusts-its-nodes.md) (replaced by [A withdrawal is a key and a nonce](../withdrawal-keys.md))
- [A member with a wrong clock counted for `Can stop`](wrong-clock-counted-for-can-stop.md)
