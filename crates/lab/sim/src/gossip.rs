//! A constant rate of transfers across four sites, and what it costs to relay them.

use std::time::Duration;

use crate::{Config, NodeConfig, Outcome};

const SITE_COUNT: usize = 4;

impl Config {
    /// Returns `node_count` equal miners, up to 100 ms apart. Nodes 0 to 3 sign.
    pub fn with_relay_network(
        node_count: usize,
        outbound_peer_count: usize,
        deposits_per_second: f64,
    ) -> Self {
        let mut config = Self::with_equal_signers(4, Duration::from_secs(3));
        config.nodes.resize(node_count, NodeConfig::create_observer());
        for (index, node) in config.nodes.iter_mut().enumerate() {
            (node.site, node.outbound_peer_count) = (index % SITE_COUNT, outbound_peer_count);
            node.block_rate = 2.0 / node_count as f64;
        }
        let get_delay = |from: usize, to| Duration::from_millis(1 + 33 * from.abs_diff(to) as u64);
        let create_row = |from| (0..SITE_COUNT).map(|to| get_delay(from, to)).collect();
        config.site_delays = (0..SITE_COUNT).map(create_row).collect();
        config.traffic.deposits_per_second = deposits_per_second;
        config.traffic.account_count = 2000;
        config
    }
}

impl Outcome {
    /// Returns how often each of `node_count` nodes, except the entry node, was sent a deposit.
    pub fn compute_copy_count(&self, node_count: usize) -> f64 {
        let delivery_count = self.report.deposit_count as f64 * (node_count - 1) as f64;
        self.messages.get_count("transaction_copies") as f64 / delivery_count
    }
}
