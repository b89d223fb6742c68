# A fast node hid a recovery, or blocked crediting

An independent tester (a model) found it. One node of two made a new database omit the halted chain by denying the recovery, or blocked crediting by reporting another network.

**Cause.** The service gave the other nodes 500 ms, and neither answer has a proof.

**Fix.** It gives them 10 s. A database that skips no deposit also asks each node for a recovery at every start until that node answers, and `--recovery-history` then credits the halted chains.

**Cost.** A hung node delays the first checkpoint of a new database by 10 s.

**Test.** `a_recovery_that_a_node_has_denied_is_credited_later`, `an_address_of_the_nodes_network_is_stored_and_reported_as_it_is_listed`.
