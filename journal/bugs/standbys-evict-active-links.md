# Two standbys evicted the links of the active node

An independent tester (a model) started a second standby. Without any fault, the active node then lacked a quorum of links in 8 to 53% of the samples.

A member kept two links per key and closed the oldest, whichever node voted. Each evicted node redialed, and evicted the next.

A member now keeps four, and never evicts the direct link that last carried a message which no standby sends. More than three standbys evict only each other. A member sends each vote on up to four links per key instead of two.

A first attempt kept the link to the address in the key's record. With five standbys the test still found moments without an active node; the record follows a failover only after up to 5 s.

The test is `standbys_close_no_link_of_the_active_node` in `crates/lab/simulator/tests/remote_guard.rs`, with two and five standbys. `indirect_link_beyond_the_limit_of_a_key_is_closed` now opens four direct links before the indirect one.
