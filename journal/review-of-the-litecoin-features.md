# Review of the outbox, the gateway, activation and the supervision of nodes

An independent tester (a model) read the four changes, and ran pairs of features on processes beside litecoind 0.21. All figures are measured on processes, on a shared machine.
This entry corrects `mining-gateway.md` on pauses, `activation.md` on an expired genesis, and `supervising-bitcoin-nodes.md` on what remains.

## Finds

Each repeated on the unchanged binary, and did not occur without its trigger.

| Find | Cause | Fix |
|---|---|---|
| A pool with an empty disk and an expired genesis gave a template on a refused fork within 3 s after its only peer had stopped. | The refusal depended on the present links. | It lasts until the history is no longer expired. It is not stored, so that a restart undoes a faulty member's false claim. After a restart without peers, the node knows as little as with an empty disk. |
| A template came 5.3 s after a pause without a lease, where the control waited 30.1 s. | The 30 s restarted only if miners were admitted, which they are not while the node is down. | The deadline is derived from the start of the catch-up, and its own field is gone. |
| The gateway answered `inconclusive` during an 18 s stall of the event loop, and the block never arrived. | Abandoned requests for grants had filled the queue, and the timeout cancelled the wait for room. | Blocks have their own queue, which takes or refuses one without waiting. |
| A whole `submitblock` was dropped if the pool had disconnected: 8 of 8 when its last bytes and the end of the stream were read together, against 0 of 8 at litecoind. | hyper drops the handler at the end of the stream. | A request is a task, and a disconnection ends only its other calls. hyper's `half_close` would have left abandoned long polls in the 64 connections. |
| With a pool's long poll at the node's port, one lost `getblocktemplate` was unnoticed after 45 s, and no transaction reached the node. The control took 12 s. | `getrpcinfo` lists the long poll under the same method. | That method counts only while the validation lock is held. |

The gateway's process tests stop the whole process, and so its thread too. Its unit tests now take the place of a hanging event loop.

**Wrong guess.** The dropped block first appeared in 3 of 55 attempts, and looked like the load of the machine. It became certain once the last 100 bytes were sent during the pause.

## Without a find

- Three runs of 120 to 240 s with conflicting and chained payments, mining through four gateways, forks, kills, pauses and empty disks. Every acknowledged payment ended `final` or `failed`, each named conflict was right, and no template omitted a final block.
- Payments of a final-only wallet, also inside MWEB, through a heavier fork, conflicts and lost mempools.
- Three signers of b94fd333 with pending, chained and conflicting payments upgraded, approved version 5, and credited 99 of 99 deposits once.
- Activation with a future genesis, an old backup, an empty disk, and four signers that approve in turn after 1,700 signalling blocks.
- In defense, none of 2,976 calls for a template failed or took over 50 ms.

## Changed tests

| Test | Judgment |
|---|---|
| `wallet_payments_under_a_censor_become_final` | It resends nothing again, so it is as strict as the original, but for a wallet on the final-only node. The original's wallet on the enforcing node is not restored: that case still resends, under a name that says so, and is a known issue. |
| `miners_get_no_template_while_pawl_is_paused` | Weaker than its name. A stopped process cannot answer, and the signer is reachable afterwards, so only a race tests the admission. The same holds for the test of a pause during the handshake. No coverage is lost: the old test is unchanged as `node_port_gives_no_template_once_the_connection_of_a_paused_pawl_expires`, and the simulator tests the admission. `last_grant_gives_no_template_while_the_event_loop_hangs` adds the missing case. |
| The two open defects of a miner at the node's own port | Replaced by tests of the gateway. The defects remain for such a miner, and are now limits in `docs/mining.md` without a test. |
| `invalidated_fork_does_not_displace_an_acknowledged_peg_in` | Rightly changed. I took the removal of its backoff phase for a weakening, and restored it. It then timed out, because the outbox does not resubmit a row that the mempool has, so this peg-in has no backoff. |
| The tests of cancellation, of unread border forks and of the old mempool reader | They follow promises or code that were removed. Those of cancellation now require that exactly one payment is paid. Expiry after 14 days has only a unit test. |
| The script for a reorg of one block | Stricter. It plays the same events, and requires the exact credits, where the old one accepted a false credit if `/ready` failed. It passes with the public defaults, with only `min_confirmation_count`, and as the control, and fails on b94fd333. |

## Leads from reading, not reproduced

- Litecoin may count MWEB inputs, which no hash covers, for `bad-txns-inputs-duplicate`. A peer's altered copy could then set the flag for a rejected certified block until the right copy connects.
- A second manual `invalidateblock` of one certified block in one session can set that flag too, until the block is reconsidered.
- A transaction from before the anchor that a resynchronizing final-only node has in its mempool would stay `pending`, because no scan reaches its block.
