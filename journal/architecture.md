# Architecture: one engine, a synchronous store, typed messages

## Why the design is what it is

The peers decided most of it before any code was written.

| Choice | What the peers showed |
|---|---|
| BFT rounds, then one Sign signature per height | Dash's single vote per height can split for good. Conflux's rounded endorsements wait for a multiple of 60 blocks. The vote model gave a p99 of 47.8 s and 58.9 s for those at 5 s of lag, and 4.4 s when a report counts for its ancestors, as in GRANDPA and F3. |
| Votes go to a collector; other nodes see certificates only | Gossiping 600 votes to 2,000 nodes costs 280 core-seconds per checkpoint before any pairing. |
| Committee from final state, seed from proposers' VRFs | Conflux had the same height-keyed cache bug twice, and seeds its draw with a block hash that a majority miner grinds. |
| Capped timeouts, separate retransmission | F3 stalled for days on doubling timeouts. |
| Guard: check, record, sync, sign | Every double signing that we found came from a lost or unsynced record, or from failover. |
| Headers forward from a common block | Bitcoin's header spam and Lighthouse's Holesky crash both stored before they checked. |
| An inclusion rule | Conflux states that a majority miner can halt confirmation. The attack model gives "never" for a censor without the rule. |

## Changes to the starting design

**`pawl-engine` is a crate of its own.** Sync and relay policy had no crate. The node and the simulator both drive one `Protocol`
trait, and test adversaries and link shaping are wrappers around it, so no fault switch exists in the node's path.

**State machines call a synchronous key-value `Store`.** The alternative was effects, as in Malachite: each read becomes a request and a
continuation. Spilled headers, bodies and accounts are read in the middle of fork choice and execution, so effects would have turned both into state machines of their
own. With a trait, the schema and recovery code are written once and the simulator runs them against a disk that loses unsynced batches.
The cost: a sync blocks the node's one thread. The engine therefore relays a certificate first, and executes and syncs it on the next timer.

**Pivot times and first-seen times live in the DAG's block record**, not in `pawl-finality`. They must spill to disk with the block and
change with each reorg; a second spilled structure keyed by block would have doubled the writes. The gadget reads them through `WorkChain`.

**A dead fork arrives forward, inside an epoch.** The design fetched it backward, one generation per round trip. The epoch of the live block
that references it is exactly the missing past, is bounded by `max_epoch_blocks`, and is what the peer already serves for forward sync. One request
type covers catch-up, certified history, a heavier live fork and a referenced dead fork.

**Only transfers have receipts.** A verifier that forgot to check a receipt's kind would credit a `lock_stake`. With no other kind it cannot.

**A checkpoint also holds `block_count`, `receipt_count` and `seed`.** The first lets a syncing node size a request so that one response is the whole past of a certified block,
which it can check before it fetches a body. The second fixes the Merkle tree's shape. The third lets an auditor read a draw's seed from one certificate.

**`lock_stake` also carries the key's signature on the owner's address.** A bare proof of possession can be copied from the mempool, and duplicate keys are refused, so
a copier could block any registration.

**Genesis seats are apportioned, not drawn.** Whoever writes the genesis could grind a draw.

**Anchors.** If a node replaces each lost link with a reachable peer, a partition that outlasts the link timeout leaves two overlays with every outbound slot full, and nothing
joins them after the heal. Anchors are drawn without regard to reachability and are redialed for ever.
