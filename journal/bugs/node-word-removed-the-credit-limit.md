# One node's answer removed the credit limit (N29, K14), and a silent node left the network unknown (N46)

**Found by** an independent tester (a model). A proxy answered `pawl_getWorkChain` with -32601 at the first start on a public network. The database stored `unlimited`, and the next start credited 100 coins with one confirmation. A database that was created while no node answered accepted a mainnet address on regtest.

**Cause.** The default limit and the network's name came from the nodes' unverified answers, and only at a start. A migration also stored `unlimited`, and the backfill never checked that a choice had been made.

**Fix.** `Unlimited` is stored only by the option, or if the bytes that hash to the chain id name regtest or the built-in chain. `network_proof.rs` downloads them in the background, and also stores the name, which no later answer replaces. `admit_checkpoints`, which the live stream and the backfill share, passes no receipt of a Bitcoin-family chain until then. An address in a network's format is refused with a temporary failure while the network is unknown.

**Rejected.** Requiring all nodes to agree: with one listed node that is still one answer.

**Cost.** Schema version 5 has one value for a chosen and a defaulted `unlimited`, so such a database on a public network exits until the option is passed once more. The error now follows the creation of the tables. A database reads the preimage once more.

**Test.** `public_network_needs_a_limit_whatever_its_node_reports`, `regtest_needs_no_limit_whatever_its_node_reports`, `unlimited_database_of_an_earlier_release_must_choose_again` and `database_that_was_created_without_a_node_refuses_addresses_of_another_network`.
