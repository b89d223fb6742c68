# Before the activation, the outage of one stack stopped the pool's other stack (N180)

**Found by** an independent tester (a model), with `stack_restart_stops_other_stack.py`. Two stacks were each other's only peer. A stop of one for 15 s left both unready for 42 s. No release had it.

**Cause.** The fix of N70 required a peer at all times after the genesis time. That treated a process whose peers had just shown that no certificate exists like one with an empty store.

**Fix.** Without a certificate, a border node replaces the peers for an hour after pawl last had a lease or 30 s of contact, unless any peer has claimed a checkpoint since the start. The evidence is in memory, so a new data directory never has it.

**Rejected.** Evidence without an end, or on disk: a node that is cut off before the activation would follow every later fork, as in N70.

**Cost.** If the network activates within that hour, the isolated gateway can follow a refused fork for the rest of it. It fails `/current`, so the guide's proxy prefers a connected stack. A longer outage of the only peer, or a restart during it, still stops the gateway, so the upgrade step asks for a third node.

**Tests.** `pool_before_the_activation_mines_through_an_outage_of_its_peers` and `border_node_replaces_a_peer_only_for_an_hour_after_contact`.
