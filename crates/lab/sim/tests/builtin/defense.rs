//! What starts defense, what does not, and what a small miner or a malicious proposer gains from it.

use std::{collections::HashSet, time::Duration};

use pawl_adversary::{Activity, MinerConfig, PrivateForkConfig, ReleaseTrigger, Strategy};
use pawl_engine::{DagMessage, LinkMessage, Message};
use pawl_history::Percentiles;
use pawl_sim::{Action, Attack, Config, NodeConfig, Outcome, Partition, Simulation};
use rayon::prelude::*;

const SIGNER_COUNT: usize = 4;
const DELAY: Duration = Duration::from_secs(30);

fn finish_simulation(simulation: Simulation) -> Outcome {
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    outcome
}

/// Returns four signers, and a malicious miner with `hash_share` as the last node.
fn create_config(delay: Duration, miner: MinerConfig, hash_share: f64) -> Config {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, delay);
    config.nodes.iter_mut().for_each(|node| node.block_rate *= 1.0 - hash_share);
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 2.0 * hash_share));
    config
}

fn is_defending(simulation: &mut Simulation) -> bool {
    simulation.get_engine(0).unwrap().create_status().unwrap().is_defending
}

#[test]
fn calm_operation_with_double_spends_starts_no_defense() {
    let mut config = Config::with_equal_signers(SIGNER_COUNT, DELAY);
    config.traffic.double_spend_probability = 0.5;
    let mut simulation = Simulation::new(config);
    simulation.run_for(8 * DELAY);
    assert_eq!(finish_simulation(simulation).defense_start, None);
}

#[test]
fn healed_partition_and_mining_halt_start_no_defense() {
    [&[][..], &[3], &[2, 3]].into_par_iter().for_each(|isolated_nodes| {
        let delay = 3 * DELAY;
        let mut simulation = Simulation::new(Config::with_equal_signers(SIGNER_COUNT, delay));
        let set_block_rates = |simulation: &mut Simulation, block_rate| {
            (0..SIGNER_COUNT).for_each(|node| {
                simulation.apply_action(Action::SetBlockRate { node, block_rate })
            });
        };
        simulation.run_for(delay + DELAY);
        if isolated_nodes.is_empty() {
            set_block_rates(&mut simulation, 0.0);
        } else {
            let partition = Partition::isolate_group(SIGNER_COUNT, isolated_nodes);
            simulation.apply_action(Action::SetPartition(Some(partition)));
        }
        simulation.run_for(3 * delay);
        simulation.apply_action(Action::Heal);
        set_block_rates(&mut simulation, 0.5);
        simulation.run_for(delay);
        assert_eq!(finish_simulation(simulation).defense_start, None, "{isolated_nodes:?}");
    });
}

#[test]
fn single_reorg_of_30_blocks_wins_and_starts_no_defense() {
    (0..3).into_par_iter().for_each(|seed| {
        let fork = PrivateForkConfig {
            release: ReleaseTrigger::Depth(30),
            double_spend_accounts: vec![0, 1],
            ..PrivateForkConfig::default()
        };
        let miner = MinerConfig {
            start: DELAY,
            mines_honestly_when_idle: true,
            ..MinerConfig::new(Strategy::PrivateFork(fork))
        };
        let mut simulation =
            Simulation::new(Config { seed, ..create_config(6 * DELAY, miner, 0.7) });
        simulation.run_for(4 * DELAY);
        let outcome = finish_simulation(simulation);
        assert!(outcome.iter_releases().any(|release| release.displaced_depth >= 30));
        assert_eq!(outcome.defense_start, None);
    });
}

/// Only the signers and the small miner receive transactions, so honest miners skip every deposit.
#[test]
fn miner_with_10_percent_starts_no_defense_with_transactions_that_honest_miners_lack() {
    let strategies = [Strategy::Censor, Strategy::Skip, Strategy::Throttle, Strategy::Orphan];
    let cases = Vec::from_iter(
        strategies.map(|it| (it, 0.1)).into_iter().chain([(Strategy::Orphan, 0.01)]),
    );
    cases.into_par_iter().for_each(|(strategy, hash_share)| {
        let mut config = create_config(2 * DELAY, MinerConfig::new(strategy.clone()), hash_share);
        config.nodes[..SIGNER_COUNT].iter_mut().for_each(|node| node.block_rate = 0.0);
        let (honest_miner, block_rate) = (config.nodes.len(), 2.0 * (1.0 - hash_share));
        config.nodes.push(NodeConfig { block_rate, ..NodeConfig::create_observer() });
        let mut simulation = Simulation::new(config);
        simulation.set_frame_filter(Some(Box::new(move |_, _, receiver, message| {
            let is_transaction = matches!(message, Message::Chain(DagMessage::Batches(_)));
            (!is_transaction || receiver != honest_miner).then_some(Duration::ZERO)
        })));
        simulation.run_for(8 * DELAY);
        let outcome = finish_simulation(simulation);
        assert!(outcome.report.compute_excess_wait(..).max > 10.0, "{strategy:?}");
        assert_eq!(outcome.defense_start, None, "{strategy:?}");
    });
}

/// A censor starts defense and stops. The small miner's blocks cover every transaction, and 99 seats
/// propose them.
#[test]
fn miner_with_10_percent_and_99_seats_displaces_no_chain_and_gains_no_pivot_blocks() {
    let (strategy, delay) = (Strategy::Orphan, 2 * DELAY);
    let attack = Attack {
        strategy,
        hash_share: 0.1,
        has_malicious_seats: true,
        delay,
        duration: delay,
        seed: 0,
    };
    let mut config = attack.create_config();
    let small_miner = config.nodes.len() - 1;
    let censor = MinerConfig {
        start: delay,
        end: Some(delay + DELAY),
        ..MinerConfig::new(Strategy::Censor)
    };
    config.nodes.push(NodeConfig::create_malicious_miner(censor, 6.0));
    let mut simulation = Simulation::new(config);
    simulation.run_for(delay - Duration::from_secs(10));
    let early_tip = simulation.get_engine(0).unwrap().get_dag().get_tip();
    simulation.run_for(6 * DELAY);
    assert!(is_defending(&mut simulation));

    let mut mined_hashes = HashSet::new();
    for (node, report) in &simulation.get_outcome().adversary_reports {
        if let Activity::Released(release) = &report.activity
            && *node == small_miner
        {
            mined_hashes.insert(release.tip.hash);
        }
    }
    let dag = simulation.get_engine(0).unwrap().get_dag();
    let is_mined =
        |&height: &u64| mined_hashes.contains(&dag.get_pivot_hash(height).unwrap().unwrap());
    let pivot_count = (1..=dag.get_tip().height).filter(is_mined).count() as u64;
    assert!(mined_hashes.len() > 20, "{}", mined_hashes.len());
    assert!(10 * pivot_count < dag.get_tip().height, "{pivot_count}");
    assert_eq!(dag.get_pivot_hash(early_tip.height), Ok(Some(early_tip.hash)));
    finish_simulation(simulation);
}

#[test]
fn window_ends_in_certified_time_and_survives_a_restart() {
    let mut config = create_config(DELAY / 3, MinerConfig::new(Strategy::Censor), 0.7);
    config.parameters.defense_window_ms = 20_000;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(1));
    for _ in 0..2 {
        assert!(simulation.wait_until(4 * DELAY, is_defending));
        simulation.apply_action(Action::Kill { node: 0 });
        simulation.apply_action(Action::start_intact(0));
        simulation.run_for(Duration::from_secs(10));
        assert!(is_defending(&mut simulation));
        let timeout = Duration::from_secs(15);
        assert!(simulation.wait_until(timeout, |simulation| !is_defending(simulation)));
    }
    finish_simulation(simulation);
}

#[test]
fn window_of_version_2_ends_survives_a_restart_and_doubles() {
    let mut config = create_config(DELAY / 3, MinerConfig::new(Strategy::Censor), 0.7);
    (config.genesis_version, config.parameters) = (2, config.parameters.to_version(2));
    config.parameters.defense.initial_window_heights = 20;
    config.parameters.defense.max_window_heights = 60;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(1));
    for expected_length in [20, 40, 60] {
        assert!(simulation.wait_until(4 * DELAY, is_defending));
        simulation.apply_action(Action::Kill { node: 0 });
        simulation.apply_action(Action::start_intact(0));
        simulation.run_for(Duration::from_millis(10));
        let context = simulation.get_engine(0).unwrap().get_election().get_context();
        let window = context.defense.unwrap();
        assert_eq!(window.last_height + 1 - window.first_height, expected_length);
        assert_eq!(context.parent.defense, Some(window));
        assert!(simulation.wait_until(4 * DELAY, |simulation| !is_defending(simulation)));
    }
    finish_simulation(simulation);
}

#[test]
fn decoys_do_not_limit_the_throughput_of_defense() {
    let (strategy, duration) = (Strategy::PartialDecoy, 3 * DELAY);
    let attack = Attack {
        strategy,
        hash_share: 0.7,
        has_malicious_seats: true,
        delay: DELAY,
        duration,
        seed: 0,
    };
    let mut config = attack.create_config();
    config.nodes.last_mut().unwrap().block_rate = 6.0;
    config.traffic.deposits_per_second = 10.0;
    let outcome = attack.run_config(config);
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    assert!(outcome.iter_defended_waits().count() > 500);
    let wait = Percentiles::from_samples(outcome.iter_defended_waits()).p99;
    assert!(wait <= 15.0, "{wait} s");
}

/// No block is eligible yet, so a proposer that lacks the newest block has nothing to propose (rule A12).
#[test]
fn proposer_fetches_the_block_that_other_signers_would_require() {
    let censor = MinerConfig { end: Some(2 * DELAY), ..MinerConfig::new(Strategy::Censor) };
    let mut config = create_config(20 * DELAY, censor, 0.7);
    config.parameters.inclusion_grace_ms = DELAY.as_millis() as u64;
    config.traffic.deposits_per_second = 2.0;
    let mut simulation = Simulation::new(config);
    simulation.run_for(2 * DELAY);
    assert!(is_defending(&mut simulation));
    for node in 0..SIGNER_COUNT {
        simulation.apply_action(Action::SetBlockRate { node, block_rate: 0.0 });
    }
    simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, message| {
        let names_block = matches!(
            message,
            Message::Chain(DagMessage::Announce(_)) | Message::Link(LinkMessage::Status(_))
        );
        Some(
            Duration::from_secs(8)
                * u32::from(names_block && sender.min(2) / 2 != receiver.min(2) / 2),
        )
    })));
    let get_tip =
        |simulation: &mut Simulation| simulation.get_engine(0).unwrap().get_dag().get_tip();
    for _ in 0..12 {
        simulation.run_for(Duration::from_secs(10));
        let previous_tip = get_tip(&mut simulation);
        simulation.apply_action(Action::SetBlockRate { node: 0, block_rate: 1.0 });
        assert!(simulation.wait_until(DELAY, |simulation| get_tip(simulation) != previous_tip));
        simulation.apply_action(Action::SetBlockRate { node: 0, block_rate: 0.0 });
        let is_required = |simulation: &mut Simulation| {
            let engine = simulation.get_engine(0).unwrap();
            let required_block = engine.get_election().get_context().parent.required_block;
            let summary = engine.get_dag().get_summary(&required_block.unwrap()).unwrap();
            summary.unwrap().header.height > previous_tip.height
        };
        assert!(
            simulation.wait_until(Duration::from_secs(4), is_required),
            "after {previous_tip:?}"
        );
    }
}
