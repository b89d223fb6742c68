//! Honest networks that must not start defense. The example `false_start_figures` measures more cases.

use std::{collections::BTreeMap, time::Duration};

use pawl_engine::Message;
use pawl_sim::{Action, Config, NodeConfig, Partition, Simulation};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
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

/// An honest miner with 70% is cut off for 25 s, which is within the grace.
#[test]
fn short_partition_starts_no_defense() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut config =
            Config { seed, ..Config::with_equal_signers(SIGNER_COUNT, Duration::from_secs(180)) };
        config.nodes.iter_mut().for_each(|node| node.block_rate *= 0.3);
        config.nodes.push(NodeConfig { block_rate: 1.4, ..NodeConfig::create_observer() });
        let mut simulation = Simulation::new(config);
        let partition = Partition::isolate_group(SIGNER_COUNT + 1, &[SIGNER_COUNT]);
        for (time_s, partition) in [(200, Some(partition)), (225, None)] {
            simulation
                .schedule_action(Duration::from_secs(time_s), Action::SetPartition(partition));
        }
        simulation.run_for(Duration::from_secs(500));
        assert_eq!(simulation.finish().defense_start, None, "seed {seed}");
    });
}

/// Returns whether defense starts while each of 24 signers, which all mine, receives the chain's messages
/// later by a fixed and a random part of 2.5 s.
fn starts_defense_under_gossip_lag(seed: u64) -> bool {
    let config = Config { seed, ..Config::with_equal_signers(24, Duration::from_secs(180)) };
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let mut draw_lag = move || Duration::from_secs_f64(2.5 * rng.random::<f64>());
    let fixed_lags = Vec::from_iter(config.nodes.iter().map(|_| draw_lag()));
    let (mut simulation, mut release_times) = (Simulation::new(config), BTreeMap::new());
    simulation.set_frame_filter(Some(Box::new(move |now, sender, receiver, message| {
        if !matches!(message, Message::Chain(_)) || !(30..400).contains(&now.as_secs()) {
            return Some(Duration::ZERO);
        }
        let release_time = release_times.entry((sender, receiver)).or_insert(now);
        *release_time = (now + fixed_lags[receiver] + draw_lag()).max(*release_time);
        Some(*release_time - now)
    })));
    simulation.run_for(Duration::from_secs(420));
    simulation.finish().defense_start.is_some()
}

#[test]
#[ignore = "honest forks then sometimes split the signers for the grace"]
#[should_panic(expected = "under gossip lag")]
fn open_defect_gossip_lag_of_5_seconds_starts_no_defense() {
    let seed = (0..96).into_par_iter().find_any(|&seed| starts_defense_under_gossip_lag(seed));
    assert_eq!(seed, None, "defense started under gossip lag");
}
