# A node of another chain was reported as invalid data

**Found by** an independent tester (a model). With an `--rpc-url` of another chain, as after a recovery, `pawl deposits` logged only that the node had sent invalid data.

**Cause.** The service never asked for a node's chain id, so it saw only certificates that did not verify.

**Fix.** At its start it asks each node, and logs both chain ids if they differ.

**Cost.** One call per node and start.

**Test.** `deposits_reports_a_node_of_another_chain`.
