# `rpcserialversion` passed the check on an empty node

**Found by** an independent tester (a model). A follower entered `conflict` at the first payment out of MWEB, and stayed there after the setting was removed.

**Cause.** The check compared the size of the tip only, and block 0 has one serialization. The mirror then stored blocks without the marker of the integrating transaction, and derived another `sender`.

**Fix.** The check is repeated before pawl becomes the node's peer, and a failure there stops pawl. The driver also compares the size of each block that commits to witnesses or an extension block which it lacks, so no incomplete block reaches the mirror.
Only `getblock` and `getrawtransaction` depend on the setting, so no call shows it on an empty node.

**Cost.** Each block that is read from a node is decoded once more. A data directory that already holds such a block is not repaired.

**Test.** `empty_node_with_rpcserialversion_is_refused_once_it_has_blocks`, for the values 0 and 1.
