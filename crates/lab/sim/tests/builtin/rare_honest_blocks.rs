//! Inclusion when honest miners find far less than one block per confirmation delay.

use std::{collections::HashSet, sync::mpsc, time::Duration};

use pawl_adversary::{MinerConfig, Strategy};
use pawl_certificate::PROTOCOL_VERSION;
use pawl_engine::{DagMessage, Message};
use pawl_sim::{Action, Config, NodeConfig, Simulation};
use rayon::prelude::*;

const HONEST_MINER: usize = 0;
const HONEST_BLOCKS_PER_DELAY: f64 = 0.1;
/// Mean number of honest blocks while deposits are sent, and again afterward.
const HONEST_BLOCK_COUNT: f64 = 12.0;
/// A deposit is credited at most `MAX_DELAYS` after the `MAX_HONEST_BLOCKS`-th honest block that
/// follows it.
const MAX_HONEST_BLOCKS: usize = 3;
const MAX_DELAYS: f64 = 4.0;

/// Returns, for the slowest deposit, how many honest blocks were mined after its submission and
/// more than `MAX_DELAYS` before its credit.
fn count_insufficient_blocks(
    strategy: Strategy,
    hash_share: f64,
    delay: Duration,
    version: u16,
) -> usize {
    let honest_rate = HONEST_BLOCKS_PER_DELAY / delay.as_secs_f64();
    let duration = Duration::from_secs_f64(HONEST_BLOCK_COUNT / honest_rate);
    let mut config = Config::with_equal_signers(4, delay);
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    config.nodes[HONEST_MINER].block_rate = honest_rate;
    let malicious_rate = honest_rate * hash_share / (1.0 - hash_share);
    config
        .nodes
        .push(NodeConfig::create_malicious_miner(MinerConfig::new(strategy), malicious_rate));
    config.traffic.deposits_per_second = 4.0 * honest_rate;
    config.parameters.block_interval_ms = (1000.0 / (honest_rate + malicious_rate)) as u64;
    if version == 1 {
        (config.genesis_version, config.parameters) = (1, config.parameters.to_version(1));
    }
    config.heal_timeout = duration;

    let mut simulation = Simulation::new(config);
    let (time_sender, time_receiver) = mpsc::channel();
    let mut announced_hashes = HashSet::new();
    simulation.set_frame_filter(Some(Box::new(move |time, sender, _, message| {
        if let Message::Chain(DagMessage::Announce(announcement)) = message
            && announced_hashes.insert(announcement.header.compute_hash())
            && sender == HONEST_MINER
        {
            time_sender.send(time.as_secs_f64()).expect("the receiver outlives the simulation");
        }
        Some(Duration::ZERO)
    })));
    simulation.run_for(duration);
    // `finish` removes the filter.
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 0.0 });
    simulation.run_for(duration);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());

    let block_times = Vec::from_iter(time_receiver.try_iter());
    assert!(
        block_times.len() as f64 >= HONEST_BLOCK_COUNT && outcome.report.excess_waits.len() > 20
    );
    let count_blocks = |&(submission_time_us, excess_wait): &(u64, f64)| {
        let start = Duration::from_micros(submission_time_us).as_secs_f64();
        let end = start + excess_wait + (1.0 - MAX_DELAYS) * delay.as_secs_f64();
        block_times.iter().filter(|time| (start..end).contains(time)).count()
    };
    outcome.report.excess_waits.iter().map(count_blocks).max().unwrap_or(0)
}

fn assert_inclusion_is_bounded(strategy: Strategy, hash_share: f64, delay: Duration, version: u16) {
    let block_count = count_insufficient_blocks(strategy.clone(), hash_share, delay, version);
    assert!(block_count < MAX_HONEST_BLOCKS, "{strategy:?} censored {block_count} honest blocks");
}

#[test]
fn deposit_is_final_after_three_honest_blocks_under_each_miner_with_90_percent() {
    Strategy::list_censoring().into_par_iter().for_each(|(_, strategy)| {
        assert_inclusion_is_bounded(strategy, 0.9, Duration::from_millis(1600), PROTOCOL_VERSION);
    });
}

#[test]
fn deposit_is_final_after_three_honest_blocks_under_a_miner_with_99_percent() {
    [Strategy::Censor, Strategy::Withhold].into_par_iter().for_each(|strategy| {
        assert_inclusion_is_bounded(strategy, 0.99, Duration::from_secs(6), PROTOCOL_VERSION);
    });
}

#[test]
fn deposit_is_final_on_version_1_under_each_miner_with_90_percent() {
    Strategy::list_censoring().into_par_iter().for_each(|(_, strategy)| {
        assert_inclusion_is_bounded(strategy, 0.9, Duration::from_millis(1600), 1);
    });
}
