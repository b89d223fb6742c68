//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use pawl_bitcoin::NodeRole;
use pawl_sim::bitcoin::BitcoinSimulation;

use crate::{
    defense::create_slow_config, faults::reindex_node_with_displaced_branch, get_status, seconds,
};

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the enforcing node is on a displaced branch")]
fn open_defect_reindexed_node_starts_on_the_certified_chain() {
    let (simulation, status) = reindex_node_with_displaced_branch();
    let hash = simulation.get_node(4, NodeRole::Enforcing).get_active_hash(status.finalized_height);
    assert!(
        hash.is_none_or(|it| it == status.finalized_hash),
        "the enforcing node is on a displaced branch"
    );
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "defense has not started after 60 minutes")]
fn open_defect_defense_with_150_second_blocks_starts_within_an_hour() {
    for seed in 0..64 {
        let mut config = create_slow_config(0.7);
        config.base.seed = seed;
        let mut simulation = BitcoinSimulation::new(config);
        let has_started = (0..60).any(|_| {
            simulation.run_for(seconds(60));
            get_status(&simulation, 0).is_defending
        });
        assert!(has_started, "defense has not started after 60 minutes with seed {seed}");
    }
}
