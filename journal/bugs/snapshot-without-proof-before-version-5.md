# Before version 5, a returning node installed a snapshot without proof (K82)

This was a known [exception](../archives-and-leaves.md#leaves-that-an-earlier-release-deleted). If its newest checkpoint preceded version 5 and its peers said for 30 s that they lacked its leaf, a node installed their snapshot, and so missed a conflict with its own history.

Peers that have deleted the leaf cannot be told from peers that hide it. So the exception is deleted, and the node waits at every version. Its status says that no peer has proven the snapshot, and what to do.

The cost falls on a network whose nodes all pruned with release 0.3.0 or earlier, and that has no archive from which to fetch the leaves. A node that returns there within `evidence_terms` terms must start on a new `data_directory`.

The test is `node_of_any_version_waits_until_a_peer_has_its_leaf` in `crates/node/engine/tests/engine/returning_nodes.rs`. It failed before the fix. It replaces a test that required the exception, and includes `node_of_an_earlier_version_finds_a_conflict_if_a_later_peer_has_its_leaf`.
