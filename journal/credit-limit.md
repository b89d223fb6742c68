# An exchange bounds what it credits ahead of a stock node

## Problem

Activation rests on signals and on people's word, and certificates rest on the signers' nodes. If either is wrong, certificates continue on a chain that the public has left, and `pawl deposits` credited all of it.
Stopping at a divergence is no answer: a 70% attacker produces the same blocks, and crediting through that attack is the main job. So the exchange chooses an amount.

## Invariant

No transaction raises the sum of deposits in unconfirmed checkpoints above the limit. A checkpoint is confirmed once it or a later one has had N confirmations on a stock node, so credits exceed those of counting N confirmations by at most the limit.
A seeded test checks that against an oracle, with two crashing instances, late addresses, and a stock node that forks and stops, on both databases.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where | In the transaction that scans, for the live stream and the backfill | Only a gate on the cursor, as designed. With a limit of 0 the cursor passes checkpoints that have no deposit *yet*, and a late address would then be credited without any limit. A gate outside the lock also lets each instance spend the whole limit. |
| What counts | Every receipt to a deposit address | The rows of `pawl_credits`. The rule that holds a transfer runs after the limit is checked. |
| The sum | A short list in the stored state, one entry per checkpoint, which a rescan only raises | `SELECT sum(...)`, which needs an index by height on every credit. Beyond 256 entries the oldest merge into a later one, which only delays their release. |
| A confirmation that a reorg takes back | Stays confirmed | Counting it again. An exchange that counts confirmations has credited it too. |
| Asking the node | A task, with a binary search over the waiting blocks | A call in the worker: a node that hangs would delay credits that the limit allows |
| A border node given by mistake | The service exits if the node has pawl as a whitelisted or only peer | Any peer with pawl's user agent, with which a stranger could stop crediting |
| The alert | Fires if the limit holds *and* the node is down, lacks the block, or has released nothing for 4 hours | Firing whenever it holds. With a limit of 0 that is the normal state. `/ready` does fail then. |

The crediting crate may not depend on the driver, so it takes the node as a trait, which the command line implements with the driver's client.

## What an independent tester (a model) broke

Each was shown on processes beside `litecoind`, and the seeded test had no action for it.

| Events | Result | Cause | Now |
|---|---|---|---|
| A payment to an `own` address, `set-role deposit`, `resolve credit` | 50 coins with a limit of 0 and no confirmation | Counting held transfers at the scan assumed that roles do not change. | Every checkpoint that may have a row gets an entry, and `resolve` waits until it is gone. Counting transfers to own addresses instead would let each sweep use up the limit. |
| A restore, while the service runs, to before the option | 50 coins with `--max-unconfirmed-amount 0` | Only a start read the option. | Each transaction fails if the stored limit is weaker than the options. Storing them again instead would silently undo another instance's `unlimited` during an attack. |
| The stock node is down, a restart, one added address | A deposit of 1 coin waited with a limit of 10 | The confirmed height was in memory, so the backfill counted old credits. | It is in the stored state. |

## Limits

The service trusts its stock node, and nodes' unverified word that a network is regtest when it chooses the default. A history file of a halted network has no pivot blocks, so its deposits are not limited.
