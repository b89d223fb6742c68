//! Defense under a lagging honest miner, after failed rounds, and with 150 s blocks (rules I2 to I7).

use std::{sync::Arc, time::Duration};

use pawl_adversary::{MinerConfig, SignerConfig, Strategy};
use pawl_agreement::VoterMessage;
use pawl_certificate::{Checkpoint, Hash, Parameters};
use pawl_engine::Message;
use pawl_sim::{Action, Attack, Config, NodeConfig, Outcome, Role, Simulation};
use rayon::prelude::*;

const DELAY: Duration = Duration::from_secs(180);
const HOUR: Duration = Duration::from_secs(3600);

/// Runs four honest signers with 40 ms links, a public censor with 70% of the hash power, and one honest
/// miner whose links have the one-way delay `lag`. Deposits are sent for 300 s of 1,200 s.
fn run_lagging_miner_with_delay(lag: Duration, delay: Duration) -> Outcome {
    let mut config = Config::with_equal_signers(4, delay);
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.0);
    let honest_miner = config.nodes.len();
    config.nodes.push(NodeConfig { block_rate: 0.6, ..NodeConfig::create_observer() });
    config.nodes.push(NodeConfig::create_malicious_miner(MinerConfig::new(Strategy::Censor), 1.4));
    config.traffic.deposits_per_second = 0.1;
    let mut simulation = Simulation::new(config);
    simulation.apply_action(Action::SetNodeLag { node: honest_miner, lag });
    simulation.run_for(Duration::from_secs(300));
    simulation.apply_action(Action::SetDepositRate { deposits_per_second: 0.0 });
    simulation.run_for(Duration::from_secs(900));
    // `finish` would remove the lag.
    simulation.create_outcome()
}

fn run_lagging_miner(lag: Duration) -> Outcome {
    let outcome = run_lagging_miner_with_delay(lag, DELAY);
    assert!(outcome.errors.is_empty() && outcome.defense_start.is_some(), "{:?}", outcome.errors);
    outcome
}

#[test]
fn deposits_become_final_if_the_honest_miner_lags_by_1_s() {
    let report = run_lagging_miner(Duration::from_secs(1)).report;
    assert_eq!(report.credited_count, report.deposit_count);
}

/// Promise P6 assumes only that message delay is below the timeout cap of 30 s.
#[test]
fn deposits_become_final_if_the_honest_miner_lags_by_5_s() {
    let report = run_lagging_miner(Duration::from_secs(5)).report;
    assert_eq!(
        report.credited_count, report.deposit_count,
        "{} checkpoints",
        report.checkpoint_height
    );
}

#[test]
fn deposits_become_final_if_the_honest_miner_lags_by_30_s() {
    let report = run_lagging_miner(Duration::from_secs(30)).report;
    assert_eq!(report.credited_count, report.deposit_count);
}

/// An honest block returns 24 s after its parent was mined, when the censor's sibling is already final.
#[test]
#[ignore = "a dead block is no evidence (rule I3)"]
#[should_panic(expected = "no deposit is credited")]
fn open_defect_deposits_become_final_if_honest_blocks_return_after_the_delay() {
    let report =
        run_lagging_miner_with_delay(Duration::from_secs(12), Duration::from_secs(20)).report;
    assert!(report.deposit_count > 0 && report.checkpoint_height > 100, "the setup has failed");
    assert!(report.credited_count > 0, "no deposit is credited");
    assert_eq!(report.credited_count, report.deposit_count);
}

/// Each download takes longer than the interval between checkpoints (rule S6).
#[test]
fn lagging_node_reaches_the_tip_after_a_downtime() {
    for seed in 0..8 {
        [0, 100]
            .into_iter()
            .for_each(|loss_s| expect_tip_after_downtime(seed, Duration::from_secs(loss_s)));
    }
}

/// The node receives no block or header for `first_loss_time` after its start.
fn expect_tip_after_downtime(seed: u64, first_loss_time: Duration) {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(60));
    config.seed = seed;
    config.nodes.push(NodeConfig::create_observer());
    let (node, mut simulation) = (4, Simulation::new(config));
    simulation.run_for(Duration::from_secs(1));
    simulation.apply_action(Action::Kill { node });
    simulation.apply_action(Action::SetNodeLag { node, lag: Duration::from_secs(3) });
    simulation.run_for(Duration::from_secs(90));
    simulation.apply_action(Action::start_intact(node));
    // A download that starts before the first certificate would bring the tip, so it must time out.
    simulation.set_frame_filter(Some(Box::new(move |_, _, receiver, message| {
        (receiver != node || !matches!(message, Message::Chain(_))).then_some(Duration::ZERO)
    })));
    simulation.run_for(first_loss_time);
    simulation.set_frame_filter(None);
    simulation.run_for(Duration::from_secs(120));
    let [tip_height, lagging_height] =
        [0, node].map(|it| simulation.get_engine(it).unwrap().get_dag().get_tip().height);
    assert!(
        lagging_height + 16 >= tip_height,
        "seed {seed}, {first_loss_time:?}: at {lagging_height} of {tip_height}"
    );
}

#[test]
fn deposits_become_final_under_each_censor_if_the_honest_miner_lags() {
    let cases = [
        (Strategy::Censor, 30),
        (Strategy::Preempt, 10),
        (Strategy::RollingReorg, 20),
        (Strategy::PartialDecoy, 5),
        (Strategy::Dilute { account: Attack::MINER_ACCOUNT }, 5),
    ];
    cases.into_par_iter().for_each(|(strategy, lag_s)| {
        let lag = Duration::from_secs(lag_s);
        // The miner needs up to 15 trips to open its links and to reach the tip.
        let duration = Duration::from_secs(200) + 15 * lag;
        let attack = Attack {
            strategy,
            hash_share: 0.7,
            has_malicious_seats: true,
            delay: DELAY,
            duration,
            seed: 0,
        };
        let config = Config { heal_timeout: 3 * DELAY, ..attack.create_config() };
        let outcome = attack.run_with_lagging_miner(config, lag);
        assert_eq!(outcome.list_failures(), Vec::<String>::new(), "{attack:?}");
        assert!(outcome.iter_defended_waits().count() >= 20, "{attack:?}");
    });
}

/// Makes each proposal of a malicious node repeat the parent's pivot and require the miner's newest block.
fn rewrite_proposals(simulation: &mut Simulation) {
    let required_block = simulation.get_outcome().iter_releases().last().map(|it| it.tip.hash);
    let context = simulation.get_engine(0).unwrap().get_election().get_context().clone();
    let pivot = context.parent.get_pivot();
    simulation.set_message_rewriter(Some(Box::new(move |message| {
        if let Message::Voter(message) = message
            && let VoterMessage::Proposal(proposal) = Arc::make_mut(message)
        {
            let (defense, defense_end_ms) =
                context.compute_defense_fields(required_block, proposal.checkpoint.time_ms);
            proposal.signature = None;
            proposal.checkpoint = Checkpoint {
                pivot_hash: pivot.hash,
                pivot_height: pivot.height,
                block_count: 0,
                receipt_count: 0,
                receipts_root: Hash::ZERO,
                required_block,
                defense,
                defense_end_ms,
                ..proposal.checkpoint.clone()
            };
        }
    })));
}

/// Returns a network in which one key has 99 seats, and its miner has 2% of the hash power.
fn create_stall_config() -> Config {
    let mut config = Config::with_equal_signers(3, DELAY);
    config.parameters.term_length = 1_000_000;
    config.nodes = vec![NodeConfig::create_signer(67, 1.96 / 3.0); 3];
    let role = Role::MaliciousSigner(SignerConfig::default());
    config.nodes.push(NodeConfig { role, ..NodeConfig::create_signer(99, 0.0) });
    config.nodes.push(NodeConfig::create_malicious_miner(MinerConfig::new(Strategy::Orphan), 0.04));
    config
}

/// Drops all proposals for 70 s, and then the honest ones, until a new required block is certified or
/// three delays have passed. Returns the most blocks by which the tip fell.
fn measure_displacement(simulation: &mut Simulation) -> u64 {
    let malicious_signer = 3;
    let (stall_start, stall_duration) = (simulation.get_time(), Duration::from_secs(70));
    simulation.set_frame_filter(Some(Box::new(move |time, sender, _, message| {
        let is_proposal =
            matches!(message, Message::Voter(it) if matches!(**it, VoterMessage::Proposal(_)));
        let is_allowed = sender == malicious_signer && time > stall_start + stall_duration;
        (!is_proposal || is_allowed).then_some(Duration::ZERO)
    })));
    let get_required_block = |simulation: &mut Simulation| {
        simulation.get_engine(0).unwrap().get_election().get_context().parent.required_block
    };
    simulation.run_for(stall_duration);
    let (mut max_depth, required_block) = (0, get_required_block(simulation));
    while get_required_block(simulation) == required_block
        && simulation.get_time() < stall_start + 3 * DELAY
    {
        rewrite_proposals(simulation);
        let previous_height = simulation.get_engine(0).unwrap().get_dag().get_tip().height;
        simulation.run_for(Duration::from_secs(1));
        let height = simulation.get_engine(0).unwrap().get_dag().get_tip().height;
        max_depth = max_depth.max(previous_height.saturating_sub(height));
    }
    assert_eq!(simulation.get_outcome().errors, Vec::<String>::new());
    max_depth
}

/// The stall is no evidence (I3), and its round changes do not remove the limit on depth (I7).
#[test]
fn one_block_does_not_displace_the_unfinalized_chain_after_failed_rounds() {
    let mut simulation = Simulation::new(create_stall_config());
    simulation.run_for(2 * DELAY);
    assert_eq!(simulation.get_outcome().defense_start, None);
    let max_depth = measure_displacement(&mut simulation);
    assert!(max_depth <= 32, "tip_height fell by {max_depth} blocks");
    assert_eq!(simulation.get_outcome().defense_start, None);
}

#[test]
fn one_block_does_not_displace_the_unfinalized_chain_after_failed_rounds_in_defense() {
    let mut config = create_stall_config();
    let censor = MinerConfig { end: Some(DELAY / 3), ..MinerConfig::new(Strategy::Censor) };
    config.nodes.push(NodeConfig::create_malicious_miner(censor, 6.0));
    let mut simulation = Simulation::new(config);
    simulation.run_for(DELAY / 2);
    assert!(simulation.get_outcome().defense_start.is_some());
    let max_depth = measure_displacement(&mut simulation);
    assert!(max_depth <= 32, "tip_height fell by {max_depth} blocks");
}

/// Returns a network with one block per 150 s, a delay of six blocks, and a 70% miner that withholds
/// until `attack_end`. With `block_count` it has version 2, whose block counts of rule I3 have that value.
fn create_slow_chain(block_count: Option<u32>, attack_end: Option<Duration>) -> Simulation {
    let mut config = Config::with_equal_signers(4, Duration::from_secs(900));
    config.parameters.inclusion_grace_ms = Parameters::DEFAULT.inclusion_grace_ms;
    config.parameters.block_interval_ms = 150_000;
    if let Some(block_count) = block_count {
        (config.genesis_version, config.parameters) = (2, config.parameters.to_version(2));
        config.parameters.defense.min_block_count = block_count;
        config.parameters.defense.lateness_block_count = block_count;
    }
    config.nodes.iter_mut().for_each(|node| node.block_rate = 0.3 / 150.0 / 4.0);
    let miner = MinerConfig {
        end: attack_end,
        mines_honestly_when_idle: true,
        ..MinerConfig::new(Strategy::Withhold)
    };
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 0.7 / 150.0));
    config.traffic.deposits_per_second = 0.005;
    config.heal_timeout = 12 * HOUR;
    Simulation::new(config)
}

/// Returns the longest wait beyond the delay, in seconds. An honest block takes 500 s on average.
fn measure_slow_chain_wait(block_count: Option<u32>) -> f64 {
    let mut simulation = create_slow_chain(block_count, None);
    simulation.run_for(12 * HOUR);
    let outcome = simulation.finish();
    assert_eq!(outcome.list_failures(), Vec::<String>::new());
    outcome.report.compute_excess_wait(..).max
}

#[test]
fn deposit_waits_at_most_ten_honest_blocks_with_150_s_blocks_and_scaled_counts() {
    let wait_s = measure_slow_chain_wait(Some(2));
    assert!(wait_s <= 5000.0, "{wait_s} s");
}

#[test]
fn deposit_waits_at_most_ten_honest_blocks_with_150_s_blocks() {
    let wait_s = measure_slow_chain_wait(None);
    assert!(wait_s <= 5000.0, "{wait_s} s");
}

/// Rule I4 and docs/security.md describe the window as about a day.
#[test]
fn defense_ends_within_two_days_of_the_attack_with_150_s_blocks() {
    let mut simulation = create_slow_chain(None, Some(2 * HOUR));
    simulation.run_for(50 * HOUR);
    let context = simulation.get_engine(0).unwrap().get_election().get_context();
    let Checkpoint { time_ms, defense_end_ms, .. } = context.parent;
    assert!(defense_end_ms > 0, "the attack starts no defense");
    assert!(!context.is_defending(), "time_ms is {time_ms}, and defense_end_ms {defense_end_ms}");
}

/// One signer replaces the nine, which saves CPU time.
#[test]
fn deposits_become_final_under_skip_if_the_honest_miner_lags_by_30_seconds() {
    let [duration, lag] = [600, 30].map(Duration::from_secs);
    (5..21).into_par_iter().for_each(|seed| {
        let strategy = Strategy::Skip;
        let attack = Attack {
            strategy,
            hash_share: 0.7,
            has_malicious_seats: false,
            delay: DELAY,
            duration,
            seed,
        };
        let mut config = Config { heal_timeout: 5 * DELAY, ..attack.create_config() };
        config.nodes.drain(1..9);
        config.nodes[0].block_rate = 0.6;
        let outcome = attack.run_with_lagging_miner(config, lag);
        assert_eq!(outcome.list_failures(), Vec::<String>::new(), "{attack:?}");
    });
}
