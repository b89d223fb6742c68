//! Pruning on a chain that starts without certified time and without snapshots. Rule N1.

use std::time::Duration;

use pawl_certificate::{Announcement, Parameters};
use pawl_sim::{Action, Config, NodeConfig, Simulation};
use rayon::prelude::*;

/// Runs a chain of version 1 that upgrades to `version`, for 90 s. Returns whether a node has pruned.
fn run_upgraded_chain(version: u16, retention: Duration, blocks_per_s: f64) -> bool {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(3));
    config.parameters.term_length = 6;
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.nodes[0].block_rate = blocks_per_s;
    (config.genesis_version, config.parameters) = (1, config.parameters.to_version(1));
    for version in 2..=version {
        let revision = u32::from(version) - 2;
        let parameters = Parameters { revision, ..config.parameters };
        config.changes.push((Announcement { version, parameters }, (0..4).collect()));
    }
    config.nodes[3].retention = Some(retention);
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(90));

    let context = simulation.get_engine(3).unwrap().get_election().get_context();
    assert_eq!(context.get_version(), version);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    outcome.coverage.get_count("pruned_nodes") == 1
}

#[test]
fn history_of_version_1_is_kept_for_the_retention_after_the_upgrade() {
    [(3600, false), (10, true)].into_par_iter().for_each(|(retention_s, is_pruned)| {
        assert_eq!(run_upgraded_chain(3, Duration::from_secs(retention_s), 100.0), is_pruned);
    });
}

/// A snapshot needs version 3, and `reference_depth` heights after the upgrade.
#[test]
fn history_is_kept_until_a_snapshot_can_replace_it() {
    for version in [2, 3] {
        assert!(!run_upgraded_chain(version, Duration::from_secs(10), 2.0), "version {version}");
    }
}

/// Rule N10. The signers certify 20 terms while the only archive is down.
#[test]
fn archive_catches_up_after_an_outage_that_exceeds_the_retention() {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(3));
    (config.parameters.term_length, config.parameters.reference_depth) = (6, 16);
    config.nodes.iter_mut().for_each(|node| node.retention = Some(Duration::from_secs(1)));
    config.nodes.insert(0, NodeConfig::create_observer());
    let mut simulation = Simulation::new(config);
    let get_first_height = |simulation: &mut Simulation, node| {
        simulation.get_engine(node).unwrap().get_certificates().get_first_retained_height()
    };
    simulation.run_for(Duration::from_secs(60));
    simulation.apply_action(Action::Kill { node: 0 });
    let archived_height = simulation.get_final_height();
    let is_done = |it: &mut Simulation| it.get_final_height() >= archived_height + 120;
    let has_finished = simulation.wait_until(Duration::from_secs(600), is_done);
    assert!(has_finished, "{:?}", simulation.get_outcome().list_failures());
    for node in 1..5 {
        assert!((2..=archived_height + 1).contains(&get_first_height(&mut simulation, node)));
    }
    simulation.apply_action(Action::start_intact(0));
    simulation.run_for(Duration::from_secs(90));
    assert!((1..5).all(|node| get_first_height(&mut simulation, node) > archived_height + 120));
    assert_eq!(get_first_height(&mut simulation, 0), 0);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}
