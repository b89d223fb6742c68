# An independent check of release 0.4.0 beside Litecoin

An independent tester (a model) listed the promises, recorded real processes under faults, and checked the record with its own checker.
It used commits 0dde0570 and 9732aecb beside Litecoin Core 0.21.2 on regtest, with MWEB. The records broke no promise. Directed runs found three faults, which are fixed.

The machine was shared and busy. A sync took up to 5 s, so a preloaded library skipped the syncs, and no time below is a benchmark.

## The promises

The tester made its list from the brief and the manual, and then compared it with the promises of 0.3.0. None of the brief's four is weaker.
Apart from the planned changes to crediting and cancellation, it found seven that the manual states more weakly. [The comparison with b94fd333](release-0.4.0-weaker-promises.md) says which are changes of behavior.

## The record

Six pawl nodes ran beside their enforcing nodes, with a border, a final-only and a stock node. The delay was 4 s. Five keys had 60 seats each, and one of them ran twice with a copied guard.
Each run started before the activation, where a heavier fork had to win, and the first saved disks came from that time.

Pools mined at every gateway. Clients sent single payments, chains and double spends, each only once. Wallets paid into, inside and out of MWEB, and from the final-only node. Two instances of `pawl deposits` shared one database.

Five runs had 171 faults, 7 to 10 of each of 20 kinds. In the last two, forks also came during other faults. A sixth run, with 25 faults, passed on a build with the three fixes, and is not in these counts.

| Target | Faults |
|---|---|
| pawl | Kill, pause, old disk, empty disk |
| litecoind | Kill, pause, old disk, empty disk, `-reindex` |
| Both | Old disks; power loss of one site, or of all |
| Links | One node cut off; the two copies of the key on different sides |
| Committee | 120 seats killed |
| Chain | Heavier forks above and below the checkpoint, with double spends; invalid blocks |
| Crediting | Kill; restore of an old backup |

A power loss cut pawl's segments to their last synced size, and returned each guard file to its last synced content. For litecoind it was a kill.

| Recorded | Count |
|---|---|
| Statuses | 30,428 |
| Certificates requested | 6,047 |
| Payments sent; acknowledged | 18,429; 15,520 |
| Queries of a payment | 108,765 |
| Templates requested; blocks submitted | 2,927; 2,725 |
| Calls that the gateway must refuse | 978 |
| Checkpoints; credits; sampled proofs | 823; 17,977; 500 |

## The checker

It takes the final chain from litecoind, and verifies signatures with another BLS library. It shares only the Python encodings of the black-box tests.
Before each verdict it must detect 28 doctored records, at least one for each of its 26 rules. It did so in every run.

| Promise | Doctored record |
|---|---|
| Nothing final is reverted, and a final height never falls. | Another final hash; a lower height |
| A certificate has 201 seats and extends its parent. | Fewer signers; another signature; another parent |
| The delay holds. Without a quorum finality pauses, and mining continues. | A block 0.1 s early; a checkpoint in a pause; a pause without blocks |
| No key signs twice, and a guard keeps each published signature. | A second checkpoint; a lower signed height after a restart |
| Nothing is certified before the activation. | An early checkpoint |
| Answers are at most 5 s stale. | A stale status |
| The gateway extends its checkpoint, accepts no invalid block and refuses other calls. | An old parent; an accepted invalid block; an answered call |
| The final-only node has only final blocks. | Another tip |
| An acknowledged payment is never forgotten, and ends `final` or `failed`, truly and for good. | Error 1004; `pending` at the end; a mined one that has failed; a changed status |
| Displaced and wallet payments are delivered. | One of each is unmined. |
| Each deposit is credited once, also for a reader through a restore. | A missing row; a repeated row; another amount |
| Proofs verify, and the wallet reconciles. | Another amount; a nonzero exit status |
| All nodes converge. | One stays behind. |

## Other runs

| Run | Result |
|---|---|
| An earlier tester's random faults, on three new seeds | All 815, 664 and 572 payments were credited once. |
| An earlier tester's mix of deposits, with kills | 12,528 outputs agree. |
| A network of b94fd333 upgrades and moves to version 5. One signer and one service upgrade after that. | Certificates, locks, credit ids and an old proof are unchanged. All 120 payments that only pawl had became final, and two with a final conflict failed. |
| Ten sites with full mempools of 300 MB, 50 payments a second with bursts of 150, and a heavier stock fork | All 22,500 became final. The wait had a median of 100 s and a p99 of 194 s, and 507 calls had to be repeated. Three cores ran this and other networks. |
| The same with mempools of 100 MB, and less other load | All 22,500 became final, with no refused call. The median was 20 s, and the p99 60 s. |
| A node and a database from before the activation are restored during a fork, under a credit limit. | The limit held, and the node served only the certified chain. |
| Compact blocks after five kinds of altered copy, invalid siblings, rivals and a fork | Every node had each valid block within 0.3 s. |
| Pools at the signers' gateways, against a 70% miner of empty blocks | Defense started, and all 136 deposits were credited. All 52 templates extended their node's checkpoint. |
| Half the seats sign on both sides of a partition. | Every node enters `conflict`, crediting stops, and `pawl verify` names both keys. |
| A recovery with payments in every state | All were delivered and credited once. One status was wrong; see below. |

## Finds

Each repeated in two of two runs, passed without its trigger, and passed once on a build with its fix.

| Fault | Cause | Fix |
|---|---|---|
| One stale block with an altered witness stopped the delivery of a displaced payment, even an acknowledged one. Sending that again returned its hash and changed nothing. | Any later copy replaced an unverified one, and no node validates a stale block. | 7c6c4a5d |
| A gateway with a border node and no peer served a refused fork, and stayed ready, so a pool did not fail over. | A border node counted as a sufficient source of blocks. | 895a1ba8 |
| After a recovery, a paid payment was `pending` if a refused fork also had it. | The outbox was never compared with blocks up to the anchor. | ed834eb1 |

All three came from reading the code, and none from the random faults. Nothing final and no credit was affected. These events caused them:

- **The altered witness.** A chain of 40 payments is displaced. The mempool takes 25, so the other rows stay unverified. A stale block has payment 30 with one flipped bit in its signature. That payment and its descendants then stay `pending`.
- **The isolated gateway.** A pool's pawl node restarts while its peer links are blocked, and keeps its border node. The committee finalizes 80 more blocks, and the border node adopts a heavier fork from below them. After 30 s, the templates extend that fork.
- **The recovery.** A payment is final, and a refused fork of the border node has it too, above the height of the later anchor. The network then recovers.

## Wrong guesses

- The altered witness first seemed harmless. The certified chain overtook the short fork, and the border node returned the original to its mempool.
- For the acknowledged payment, the stale block must come after the displaced blocks are dead. Until then, a second reading of those restores the original.
- The checker first reported 85 lost MWEB payments. `getblock` shows a kernel's hash in the reverse byte order.
- Litecoin Core 0.21.2 hung with `MMR_MISMATCH` after displacements, which is a [stated limit](../docs/security.md#what-a-bitcoin-family-node-decides). One run ended there without a verdict. The recorder now reindexes such a node, and did so five times when that seed ran again.

## Not covered

- Pruning exists only on the built-in chain, and so do the scenarios' misbehaving signers. The only faulty signers here were keys that ran twice.
- Signatures on links are encrypted. So a second signature shows only as a second certificate, an exclusion, or a guard that has lost a published signature.
- A real power loss, Litecoin Core 0.21.5.6, Bitcoin, PostgreSQL, a remote signer and a real mining client.
- Long polls, the renewal and withdrawal of stake, a full outbox, the expiry of rows, and a recovery after a conflict.
- The gateway of several pawl nodes that are cut off together, beside a fork.
- After a lost data directory, a payment whose conflict is already final gets errors 1004 and 1013, and never `failed`. By the manual of that time, its owner could never pay again. [The guide](../docs/bitcoin-payments.md) now says how to decide it (7608a9ae).

## After the last fixes

The tester's record and checker ran once more, unchanged and with a new seed, on commit 7f3a7ddc. It passed, with 3,497 credits.
