# N161: a payment that was abandoned while pawl was down was restored and paid

**Found by** an independent tester (a model) who attacked the fix of K34. No release has it.

**How it showed.** With pawl stopped, an operator restarted the node without its mempool, abandoned a payment and paid again from another coin. pawl started and submitted its stored copy, and both became final.

**Cause.** A restart of the node, read from `uptime`, counted as proof of an accidental loss. It is also how a payment is cancelled.

**Fix.** That part of K34's fix is undone, with the call of `uptime`. pawl restores only a transaction that the same process has seen in the mempool. Any other stored copy is deleted at the first listing that lacks it, unless it has an MWEB part and is mined.

**Rejected.** Asking the wallets for `abandoned` proves nothing if the wallet is not loaded yet, is hidden by `rpcwhitelist`, or is on another node. With that evidence missing, no money may move.

**Cost.** As in 0.4.0, a relayed payment that no peer has is lost if pawl and its node are both killed. Nobody has acknowledged it, and its sender can send it again, so this is the lesser fault. `open_defect_relayed_payment_that_no_peer_has_survives_a_loss_of_both_processes` shows it.

**Test.** `payment_that_a_restart_of_the_node_has_dropped_while_pawl_was_down_is_not_restored`.
