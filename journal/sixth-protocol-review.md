# Sixth protocol review

A model that had not written the code attacked version 3, after the [fifth review](fifth-protocol-review.md), whose fixes and untested leads it started with. Each figure is from one deterministic run.
A test that still fails has the prefix `open_defect_` and is ignored. A *halt* lasted until the run ended.

Tests of the DAG are in `crates/node/engine/tests/engine/`, and have one signer. Those of the Bitcoin backend are in `crates/lab/simulator/tests/bitcoin/`.

## Inclusion

All three extend I9, in which a censor keeps honest blocks from referencing each other. The delay is 60 s, and the tests are in `unreferenced_blocks.rs`.

| | Attack | Result | Control | State |
|---|---|---|---|---|
| I12 | The miner lags by 10 s. A censor of 69% gives it its blocks only after every fourth honest one. | Halt: a deposit is not final after 240 s | 102 s after every one | Fixed |
| I13 | The censor has 80%, which is outside the fault model. | Halt: not final after 240 s | 112 s with 75% | Open; a stated limit |
| I14 | A censor of 69% fills three of four honest blocks. The fourth includes the deposit. | Halt: not final after 240 s | 118 s with one of two | Open; a stated limit |

Rule I1 counts an unreferenced transaction only while a quarter of the live blocks hold it. With 30% of the blocks, an honest miner must then include it in five of six.
In I12 the honest blocks form chains, and only the first of each holds the deposit. Its fix counts the descendants too.
I14 and P28 were inside promise P6 as it was worded. Neither is fixed: P6 now excludes them.

## Links and quotas

Only P26 mines, and only P26 and B8 need stake. P26 and P28 need a long delay on one honest link.

| | Attack | Result | Control | State | Test file |
|---|---|---|---|---|---|
| P21 | 33 new links a second each send the miner 512 forged transfers. 10,000 accounts of one unit have a transfer pending. | Halt: a deposit stays in the mempool for 120 s | 3.4 s with 10 links a second | Fixed | `forged_batches.rs` |
| P22 | The same flood, while the signer relays short ids only | Halt: the miner has not requested the deposit after 40 s | 3.4 s | Fixed | `forged_batches.rs` |
| P23 | Each second, one link that opened early sends the signer 1,664 forged address records, and closes. | At 300 transfers a second, the signer lacks 130 blocks after 90 s | It follows with 384 records | Fixed | `forged_records.rs` |
| P24 | P21 after its fix, with 16 accounts that outrank the depositor | Halt: the deposit stays in the mempool for 40 s | 3.6 s | Fixed; a lottery, whose wait is a stated limit | `forged_batches.rs` |
| P25 | P22 after its fix. One more link claims a tip, and stays silent. | Halt: the miner has not requested the deposit after 40 s | 3.6 s | Fixed | `forged_batches.rs` |
| P26 | Four members connect to a node with a round trip of 20 s, and refuse each request after 6 s. | The node lacks 267 of 300 blocks of 84 kB | 60 beside three members | Fixed | `distant_links.rs` |
| P27 | Against the first fix of the quotas, before it was landed: 100 links each use one burst, and close. A miner then connects. | Halt: no checkpoint for 60 s | 3.8 s without the links | Never landed | `inherited_debt.rs` |
| P28 | The only miner accepts no connection, and lags by 15 s. One account gives it 300 transfers a second, and the signer conflicting ones. | The signer stores 37 of 289 blocks in 150 s | 195 if it has dialed the miner | Open; a stated limit | `distant_links.rs` |
| B7 | The members evict a miner's every subscription to `relay`. | Halt: 37 of 56 deposits are not mined after 150 s more | All are final with 64 slots | Fixed | `relay_slots.rs` |
| B8 | B7 after its fix, with a grace of 150 s. One member reconnects before each reading of the template. | Deposits wait up to 122 s more | 47 s | Fixed: 32 s | Not kept |

The engine tests model one thread of verification, at the estimated cost. A node has up to eight, and the floods would have to be as many times larger. That of P21 is 2.6 MB/s, and that of P23 is 0.4 MB/s.
A forged transfer counts four times: a batch of 512 took 4.4 times as long as a valid one, in three pairs on a loaded machine. B7 has a limit of no slots in place of a flood of subscriptions.

**P21 to P25** share a cause. Rule S9 bounded each link and not their sum: a new link got one message whatever the others had used, an old one got a whole burst, and a closed one was not charged.
So peers without stake could saturate a node, and each rule for a saturated node then became an attack:

- A limited block took senders in a random order (P21), and has as few as 16 transactions (P24).
- Pushed batches refilled the queue before a request could start (P22).
- No transaction was requested while any link owed headers (P25).
- Bodies and address records shared one queue of verifications (P23).

**P23.** The test began to pass with the fix of P25, because gossip then brought the bodies' transactions. It now gives the signer conflicting ones, which left it 63 blocks behind after 40 s until closed links counted toward the quota.

**P26, P28.** The four newest distant links were the ones that prefetch. Now only a node's own relay peers are, so a miner that no signer dials gets 1 MiB per round trip.

**P27.** That fix removed the cap on the debt that a new link inherits.

**B7.** A member sent transactions only on relay links. The DAG also sends what is pending at each new subscription.

**B8.** The members were asked in the order of their connections, so a new one always came next.

## Attacks that did not halt

| Attack | Result | Test file |
|---|---|---|
| A member serves a new node six outdated manifests, or six whole snapshots and false leases | Current after 8.0 s; 8.5 s without it | `stale_snapshots.rs` |
| 20% of the stake in small keys of 8 to 40 size classes, beside 20 honest classes | At most 64 seats in 2,000 draws per table | `crates/gadget/finality/tests/committee/capture.rs` |
| P28 without the conflicts, at 1,000 transfers a second and a lag of 10 s | The signer trails by at most 65 blocks at three readings | Not kept |
| B7 on the DAG | Three deposits take 27 to 31 s | Not kept |

P16 beyond 288 source addresses is a [stated limit](../docs/security.md#what-faulty-peers-can-delay). At 1,000 dials a second, `link_churn.rs` gives these longest times without a checkpoint, in runs of 120 s:

| Source addresses | Seed 2 | Seed 3 | Seed 4 |
|---|---|---|---|
| 280 | 16 s | 16 s | 16 s |
| 320 | 28 s | 27 s | 59 s |
| 1,000 | 120 s | 91 s | 120 s |

## From reading only

Each item describes the code at the time of reading.

- **B17.** Forged stake proofs had no limit but the quota, so their queue could grow without bound. There is a limit now.
- **B13, C19.** A key shrinks when one of its outputs expires, so it can stay in the table with less than a seat's share. C18 still bounds the gain.
- **L16, S11.** A reorg restarts a transaction's age in the mempool. A shard or a minimum age should therefore keep it out of most honest blocks, as the flood of I14 does.
- **S7.** Vote links take turns. A signer without an honest relay link may therefore ask 99 silent members first, for 40 s or more, although the stated bound is 4 s.
- **S16.** One member that claims a later checkpoint keeps a signer's first dials paced in a stall, for up to 75 s with 300 members.
- **S9.** Pushed batches that wait in the inbox are verified whatever their link's debt. Valid, conflicting transfers should therefore still saturate a node, at 7 MB/s per thread.
- **S2.** Members that send leases and no blocks cause no probe. With 99 faulty seats, both of a node's members are such for a ninth of the time, and they can also fill its address book. A rotation ends that after minutes.

These were read without a finding, and without a test:

| Rules | Reasoning |
|---|---|
| L16 | A miner that forges tags moves the honest ranges, but each block takes what has waited 4 s. |
| A12 | A selection is one message per member, and a proposer fetches only for more than 99 seats. |
| C16, C17 | At most one key is suspended in part, so suspensions make no small keys. |
| N3 | Each field of a manifest is bound by the root, by a certificate or by the record. |
