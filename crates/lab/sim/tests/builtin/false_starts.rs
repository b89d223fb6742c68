//! Honest networks that must not start defense. The example `false_start_figures` measures more cases.

use std::time::Duration;

use pawl_sim::{Action, Config, NodeConfig, Simulation};
use rayon::prelude::*;

const SIGNER_COUNT: usize = 4;

/// Returns whether defense starts beside an honest miner with 40% whose frames take 5 s each way.
fn starts_defense_beside_lagging_miner(seed: u64) -> bool {
    let mut config =
        Config { seed, ..Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(180)) };
    let total_block_rate: f64 = config.nodes.iter().map(|node| node.block_rate).sum();
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.6);
    let block_rate = 0.4 * total_block_rate;
    config.nodes.push(NodeConfig { block_rate, ..NodeConfig::create_observer() });
    let mut simulation = Simulation::new(config);
    let lag = Action::SetNodeLag { node: SIGNER_COUNT, lag: Duration::from_secs(5) };
    simulation.schedule_action(Duration::from_secs(200), lag);
    simulation.run_for(Duration::from_secs(600));
    let outcome = simulation.finish();
    assert!(outcome.list_failures().is_empty(), "seed {seed}: {:?}", outcome.list_failures());
    outcome.defense_start.is_some()
}

#[test]
fn honest_miner_that_lags_by_5_seconds_starts_no_defense() {
    let seeds: Vec<_> =
        (0..8).into_par_iter().filter(|&seed| starts_defense_beside_lagging_miner(seed)).collect();
    assert!(seeds.is_empty(), "defense started without an attacker for the seeds {seeds:?}");
}
