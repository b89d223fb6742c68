# An independent check of release 0.4.0 on the built-in chain

An independent tester (a model) that wrote none of the code recorded what clients sent and received while real processes failed, and checked the record with a checker that shares no code with pawl.
No record showed lost confirmed data or a wrong answer. One halt of crediting was found, and is fixed.

The binaries were those of 0dde0570 (23 records) and c9ff412f (11 records). The runs shared three cores, so no time here is a benchmark.

## The promises

The tester listed the promises from the brief and the manual, and then compared them with the list of release 0.3.0.

| Subject | Checked |
|---|---|
| Finality | Nothing final changes. Every certificate has a quorum, extends its parent and verifies from the record. No block is certified early or without a quorum, and mining continues. |
| Signers | An honest key casts one vote per height, round and phase. After a power loss, its guard has every signature that a client has seen. |
| Durability | A node's final height never falls. An acknowledged transaction stays known, and becomes final if it is funded and next. |
| RPC | Answers are at most 5 s stale. Balances, statuses, pages, searches and subscriptions equal a replay of the receipts. Errors 1004, 1007, 1011 and 1013 are true. |
| Pruning | Only a node with a retention deletes, and nothing within it. An only archive still gets the whole history. |
| Crediting | One row per deposit, in the table of its role. A reader of `id > :last` misses none. No key is both pending and credited. |
| Wallet and verifier | A key and nonce pay once, and statuses 0, 5 and 8 are true. Proofs and bundles verify, and altered proofs do not. |

The manual states eight promises more weakly than that list, beyond the planned changes to crediting, withdrawals and the first deep reorg. None affects P1 to P4.
[The comparison with b94fd333](release-0.4.0-weaker-promises.md) says which are changes of behavior. Three pages also linked to a known issue without a row; those links are gone.

## The networks and faults

Each network had seven nodes, five of them signers, and three crediting services on two SQLite databases.

| Network | What meets in it |
|---|---|
| Pruning | Terms of 4 checkpoints, seed groups, two pruning nodes, lost guards, and a `pawl signer` with a standby |
| One archive | All signers prune. The archive's disk hangs and then loses power. A new key's stake grows and is unlocked. |
| Defense | Private forks start defense, while a second node runs a copy of a key with 60 seats. |
| Adversaries | A signer with 80 seats equivocates, signs early and lies. A 70% pool uses `censor`, `balance`, `decoy`, `flip` or `restart`. Every signature is logged. |
| Leases | Two nodes reach at most one member, so they depend on signed leases. Their path is delayed by up to 6 s. |
| Upgrade | The network starts on b94fd333 or f9e6360, and moves to version 5 under faults. A signer, a relay and a database upgrade only afterwards. |

A preloaded library kept undo records of each positioned write to the store and the guard, until its `fsync`. A power loss killed the process, mostly during a slowed sync, and undid all or the newest of them.
As a control, the library ignored `fsync`: nodes then exited with `is corrupt`, signers reported missing or stale guards, and the run failed.

| Over the 34 records | Count |
|---|---|
| Faults, which overlapped | 1,574 |
| Processes that lost power; old or empty disks; lost guards | 562; 149; 40 |
| Pauses of nodes; partitions and private forks; losses of quorum | 152; 323; 149 |
| Kills, pauses and restores of the crediting service | 198 |
| RPC calls; pages of deposits; wallet commands | 1,617,817; 52,236; 2,931 |
| Checkpoints; final transfers; credits per database | 4,228; 736,731; about 110,800 |
| Terms that a seed group drew | 159 |
| Honest votes that were compared; equivocations of the malicious signer | 10,071; 416 |
| Answers that claim freshness; the stalest | 707,110; 4.59 s |
| Rounds of faults; the longest recovery of all nodes | 208; 12.7 s |

Two further tests ran:

- **Overload.** Four signers shared one core, and senders spread shuffled nonces over them and ignored retry hints. In five runs, with power losses of one or all nodes, there were 7.7 million errors 1012.
  All 1,250,000 transfers became final, although none was sent again after its acknowledgement. One run overflowed the mempools before mining began.
- **Migration.** A database of each of the four releases listed the hot wallets as deposit addresses. The new service was killed 70 times at random, and the old database was restored once.
  Every row kept its id and had the right role. A node that upgraded after the change to version 5 delivered the transactions that only it had acknowledged.

## The doctored records

The checker detected all 46 doctored records, for 42 rules. They include a changed final hash, a certificate without a quorum, finality during an outage, a second vote, a guard that was rolled back,
a stale answer, a lost acknowledged transaction, an omitted deposit, a repeated credit, a second payment and early pruning. The overload and migration tests have no doctored records.

## Finds

| Find | Evidence | State |
|---|---|---|
| After e0189741, one address that was appended to `--addresses` stopped all crediting until a long registration had ended. `AddressFile::advance_registration` ran to the end before it read the new rows. | With 2 million addresses and one more each second, the cursor stood still for 23.8 and 21.0 s. Without the append it was 1.2 s, and before that commit 1.4 s. | Fixed by da5d2139: 1.6 s |
| A sweep from an address of a long list was credited during its registration. This was known. | 73 of 240 sweeps on 0dde0570 | Fixed by e0189741: none |
| With two instances on one file, `pawl_staged_addresses` kept 33,571 rows, about 10 MB, after all registrations. | One run on c9ff412f, with kills. All of the addresses were registered, so no row was wrong. | Not fixed. The cause is not established. Probably one instance stages rows again behind the other's registration, and nothing deletes them. |

Seven further records failed because of the harness, and are not counted. Its mistakes:

- It exported guards without naming the keystore, and expected an intact guard of the malicious signer.
- It took the `checkpoint_height` of the `"finalized"` block for the node's height. In defense, later checkpoints repeat that block.
- It expected 1001 from a stale pruning node for an unknown hash, where 1007 is right.
- It stopped reading credits just before the last backfill, and the shell sent SIGHUP to a service that it had paused.

Two counted records first seemed to show finality without a quorum, because the harness had noted a wrong key for the new staker. They pass with the right key.

## Not covered

- Power loss of directory entries, of sorted files and manifests, and of the crediting databases; torn writes; failing disks
- PostgreSQL, the HTTP API, the webhook, descriptors, lying nodes and the TypeScript verifier
- Conflicts beyond the bound, recoveries, expired trust and wrong clocks
- Committees of more than six keys, where a seed group is larger than two or three members, and the default delay of 180 s
- Snapshots of large states, and rates above about 20,000 transfers a second

## After the last fixes

The tester's record and checker ran once more, unchanged and with a new seed, on commit 7f3a7ddc. All nine parts passed.
