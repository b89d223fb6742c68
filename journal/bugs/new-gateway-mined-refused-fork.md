# A gateway on a new data directory mined a refused fork (N70, K30)

**Found by** an independent tester (a model), with `new_gateway_mines_refused_fork.py`. Without a peer, `/ready` was 200 and templates followed the border node's fork.

**Cause.** Rule B21 let a border node replace a peer while the node had no certificate. An empty store is no evidence that no certificate exists.

**Fix.** A border node replaces a peer only before the genesis time, when no honest signer can have signed.

**Rejected.** Reading the activation from the signals in the enforcing node's blocks: that node can be new too, a fork has no signals, and a network can activate without any. A setting that says "not activated": it stays in the config file after the activation.

**Cost.** Between the genesis time and the activation, and with an expired genesis, a pool needs one pawl peer. Its other stack is one, and `peer-outage-stopped-other-stack.md` covers that one's outage. Two new stacks that know only each other still give templates, as any group that is cut off does, and fail `/current`.

**Test.** `pool_with_a_new_data_directory_and_no_peer_gets_no_template_on_a_refused_fork`.

**Changed tests.** Four expected a template without a peer after the genesis time, which is this defect:

| Test | Change |
|---|---|
| `pool_without_a_certificate_needs_a_peer_or_a_border_node` | Runs before the genesis time, as `pool_before_the_genesis_time_needs_a_peer_or_a_border_node`. |
| `pool_with_only_the_expired_genesis_of_an_activated_network_gets_no_template` | Expects no template in its first phase either. |
| `pool_is_served_from_30_days_before_the_genesis_time_and_after_its_expiry` | The expired pool has a second stack as its peer. |
| `pool_guide.sh` | The new stack must report that it has no peer. The fallback to `/ready` is tested by stopping the signer. |
