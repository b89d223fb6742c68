# Retention paid a cancelled payment in place of its replacement

> Replaced by [An outbox that only finality empties](../outbox.md).

**Found by** an independent tester (a model), in rule B20 before its release, on three paths: a replacement that shares only MWEB coins, a slow `pawl_sendTransaction` that overlaps a replacement, and a miner's pawl that is down during one.

**Cause.** Only the node decides which of two conflicting transactions is current. pawl inferred that from things that do not show it: a successful `sendrawtransaction`, which checks nothing for a known hash; the order in which answers arrived; and its own old copy of a peer's transaction.
[Two earlier repairs](retention-conflicts-and-copies.md) added a rule for each kind of answer.

**Fix.** One rule replaces those. A transaction counts as accepted only once the node has returned its bytes, as for blocks in B1. That answer removes the conflicts that pawl had recorded before it asked. If one was recorded later, nothing changes and pawl asks again.
So two accepted entries never conflict, and an invalid copy is neither stored nor relayed.

- The node where a transaction entered the network is responsible for it. Other nodes only restore it to a mempool that has lost it while their process ran.
- pawl reads the mempool at each connection, to learn of a replacement that it has missed.
- After a client's replacement, pawl calls `savemempool`. A crashed node would otherwise load the cancelled payment from an older `mempool.dat`.

**What no rule can fix.** Node A acknowledges P, node B acknowledges a conflicting Q, and they have no contact in between. Whether P cancels Q or Q cancels P, both nodes have the same inputs. Each keeps what it has acknowledged, so the manual says to send a replacement to the same node.

**Cost.** One more batch of `getrawtransaction` per batch of submissions, and a read of up to 8 MiB per connection; neither was measured. An evicted payment returns to a miner only from its first node.

**Tests.** `relayed_replacement_of_a_payment_from_mweb_survives_a_kill_of_the_node`, `delayed_send_of_a_payment_does_not_remove_its_replacement`, `replacement_during_a_restart_of_the_miners_pawl_is_mined` and `saved_mempool_does_not_restore_a_replaced_payment`.

**A test that measured luck.** The changed number of requests shifted the simulator's random numbers, and `chain_with_150_second_blocks_defends_against_a_censor` had a p99 wait of 4,389 s against a limit of 3,600 s. The p99 wait for the next honest block was 4,380 s in that run.
Of 22 seeds, 2 exceeded the limit before the change and 2 after it, and in all 44 runs the wait was at most 71 s above that for the next honest block. The limit is now that wait plus 300 s, which is lower than 3,600 s in 39 of them.
