//! Pruning on a chain whose first checkpoints have no certified time. Rule N1.

use std::time::Duration;

use pawl_certificate::Announcement;
use pawl_sim::{Config, Simulation};

#[test]
fn history_of_version_1_is_kept_for_the_retention_after_the_upgrade() {
    for (retention_s, expected_pruned_count) in [(3600, 0), (10, 1)] {
        let mut config = Config::with_equal_signers(4, Duration::from_secs(3));
        config.parameters.term_length = 6;
        (config.genesis_version, config.parameters) = (1, config.parameters.to_version(1));
        let change = Announcement { version: 2, parameters: config.parameters };
        config.changes.push((change, (0..4).collect()));
        config.nodes[3].retention = Some(Duration::from_secs(retention_s));
        let mut simulation = Simulation::new(config);
        simulation.run_for(Duration::from_secs(90));

        let outcome = simulation.finish();
        assert_eq!(outcome.list_failures(), Vec::<String>::new());
        assert_eq!(outcome.coverage.get_count("upgrades"), 1);
        assert_eq!(outcome.coverage.get_count("pruned_nodes"), expected_pruned_count);
    }
}
