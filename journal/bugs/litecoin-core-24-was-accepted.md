# N74, N75: Litecoin Core 24 passed the checks, and did not work

**Found by** an independent tester (a model) with a build of that unreleased version. A paid withdrawal from MWEB coins got error 1004, and `pawl stake lock --psbt` failed.

**Cause.** It names such a payment by a hash of the whole MWEB transaction, which no block has. Its `walletcreatefundedpsbt` returns version 2 by default.

**Fix.** On the built-in Litecoin networks, an enforcing or final-only node after the series 0.21 is refused, by name. Following its hashes needs a table from those to kernels, which is a feature. A stake command that gets a PSBT of another version asks again with `psbt_version` 0, a parameter that older nodes refuse.

**Not checked.** No such node has run since. The parameter's position is from its source, and both tests use mock nodes.

**Tests.** `enforcing_and_final_only_nodes_need_a_supported_version`, `psbt_is_funded_by_a_node_whose_default_is_version_2`.
