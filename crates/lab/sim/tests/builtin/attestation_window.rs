//! A signer adopts attested pivot times only in the current term, and soon after its start (rules T5 and T6).

use std::{sync::Arc, time::Duration};

use pawl_adversary::{Behavior, MinerConfig, SignerConfig, Strategy};
use pawl_agreement::VoterMessage;
use pawl_engine::{LinkMessage, Message};
use pawl_sim::{Action, Config, Medium, NodeConfig, Role, Simulation};

const DELAY: Duration = Duration::from_secs(180);
/// The seats of nodes 0 to 5.
const SEATS: [u64; 6] = [66, 66, 66, 99, 2, 1];
const MALICIOUS_SIGNER: usize = 3;
const ECLIPSED_SIGNER: usize = 4;
const OFFLINE_SIGNER: usize = 5;
const MINER: usize = 6;
/// The time for which the signers have run, without a restart, when the fork starts.
const FORK_START: Duration = Duration::from_secs(900);
/// The time for which only `ECLIPSED_SIGNER` receives the fork.
const ECLIPSE_DURATION: Duration = Duration::from_secs(170);

/// Returns how long the fork of a 70% miner was on the pivot chain of node 0 before it was final there.
/// `OFFLINE_SIGNER` stops at `stop_time`, and no other signer stops or restarts.
fn measure_confirmation_time(stop_time: Duration) -> Duration {
    let mut config = Config::with_equal_signers(1, DELAY);
    config.parameters.term_length = 1_000_000;
    config.traffic.deposits_per_second = 0.0;
    config.nodes = Vec::from(SEATS.map(|stake| NodeConfig::create_signer(stake, 0.0)));
    config.nodes[..3].iter_mut().for_each(|node| node.block_rate = 0.2);
    let (start, behaviors) = (FORK_START + ECLIPSE_DURATION, vec![Behavior::EarlySigner]);
    config.nodes[MALICIOUS_SIGNER].role =
        Role::MaliciousSigner(SignerConfig { start, end: None, behaviors });
    let miner = MinerConfig { start: FORK_START, ..MinerConfig::new(Strategy::Censor) };
    config.nodes.push(NodeConfig::create_malicious_miner(miner, 1.4));

    let mut simulation = Simulation::new(config);
    simulation.schedule_action(stop_time, Action::Kill { node: OFFLINE_SIGNER });
    // This answer counts toward the 101 seats of rule T5, and not toward the quorum of rule T6.
    simulation.set_message_rewriter(Some(Box::new(|message| {
        if let Message::Voter(message) = message
            && let VoterMessage::PivotTimeAnswer(answer) = Arc::make_mut(message)
        {
            answer.times_ms = answer.query.iter_sampled_heights().map(|_| u32::MAX).collect();
            answer.tip_height = u64::MAX;
        }
    })));
    simulation.run_until(FORK_START);
    simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, message| {
        let is_eclipsed = |node| node == ECLIPSED_SIGNER || node == MINER;
        let is_dropped =
            matches!(message, Message::Chain(_)) && is_eclipsed(sender) != is_eclipsed(receiver);
        (!is_dropped).then_some(Duration::ZERO)
    })));
    let fork_height = simulation.get_engine(0).unwrap().get_dag().get_tip().height + 1;
    // Certificates of the common prefix continue during the eclipse.
    simulation.run_for(ECLIPSE_DURATION);
    let get_pivot_hash = |simulation: &mut Simulation, node| {
        simulation.get_engine(node).unwrap().get_dag().get_pivot_hash(fork_height).unwrap()
    };
    let fork_hash = get_pivot_hash(&mut simulation, ECLIPSED_SIGNER).expect("the fork has a block");
    let dag = simulation.get_engine(0).unwrap().get_dag();
    assert_eq!(dag.get_arrival_index(&fork_hash), Ok(None), "node 0 must not hold the fork yet");

    simulation.set_frame_filter(None);
    assert!(simulation.wait_until(DELAY, |it| get_pivot_hash(it, 0) == Some(fork_hash)));
    let adoption_time = simulation.get_time();
    assert!(simulation.wait_until(2 * DELAY, |simulation| {
        simulation.get_engine(0).unwrap().get_dag().get_checkpoint().height >= fork_height
    }));
    assert_eq!(get_pivot_hash(&mut simulation, 0), Some(fork_hash));
    assert_eq!(simulation.get_outcome().errors, Vec::<String>::new());
    simulation.get_time() - adoption_time
}

#[test]
fn fork_waits_for_the_delay_if_all_honest_seats_answered_at_the_start() {
    let confirmation_time = measure_confirmation_time(Duration::from_secs(60));
    assert!(confirmation_time > DELAY - Duration::from_secs(2), "{confirmation_time:?}");
}

#[test]
fn fork_waits_for_the_delay_if_one_honest_seat_was_offline_at_the_start() {
    let confirmation_time = measure_confirmation_time(Duration::ZERO);
    assert!(confirmation_time > DELAY - Duration::from_secs(2), "{confirmation_time:?}");
}

/// Returns the pivot time that `node` has for the pivot block of node 1 at `height`.
fn get_pivot_time(simulation: &mut Simulation, node: usize, height: u64) -> Duration {
    let hash = simulation.get_engine(1).unwrap().get_dag().get_pivot_hash(height).unwrap().unwrap();
    let time = simulation.get_engine(node).unwrap().get_dag().get_pivot_time(&hash).unwrap();
    time.expect("the block is live")
}

fn assert_equal_pivot_times(simulation: &mut Simulation, node: usize, height: u64) {
    let [actual, expected] = [node, 1].map(|it| get_pivot_time(simulation, it, height));
    assert!(actual.abs_diff(expected) < Duration::from_secs(2), "{actual:?}, not {expected:?}");
}

/// Node 0 has over a third of `genesis_seats`, and attests false times once it has less than a third.
/// Node 3 then starts with an empty disk and `guard`, and receives the blocks before any certificate.
fn check_sync_from_a_past_term(genesis_seats: [u64; 4], guard: Medium) {
    let (delay, sync_duration) = (Duration::from_secs(60), Duration::from_secs(20));
    let mut config = Config::with_equal_signers(1, delay);
    (config.parameters.term_length, config.traffic.deposits_per_second) = (8, 0.0);
    config.nodes = Vec::from(genesis_seats.map(|stake| NodeConfig::create_signer(stake, 0.0)));
    config.nodes[1].block_rate = 0.5;
    let (start, behaviors) = (Duration::from_secs(200), vec![Behavior::FalsePivotTimes]);
    config.nodes[0].role = Role::MaliciousSigner(SignerConfig { start, end: None, behaviors });
    let mut simulation = Simulation::new(config);
    for node in [1, 2] {
        let action = Action::LockStake { node, stake: 1000, private_miner: None };
        simulation.schedule_action(Duration::from_secs(5), action);
    }
    simulation.run_until(start);
    let engine = simulation.get_engine(0).unwrap();
    assert!(engine.create_status().unwrap().signer.unwrap().seats < 100);
    let height = engine.get_dag().get_tip().height;

    simulation.set_message_rewriter(Some(Box::new(|message| match message {
        Message::Voter(message) => {
            if let VoterMessage::PivotTimeAnswer(answer) = Arc::make_mut(message) {
                (answer.times_ms, answer.tip_height) = (vec![u32::MAX], u64::MAX);
            }
        }
        Message::Link(LinkMessage::Hello(hello)) => hello.status.checkpoint_height = 1,
        Message::Link(LinkMessage::Status(status)) => status.checkpoint_height = 1,
        _ => {}
    })));
    simulation.set_frame_filter(Some(Box::new(|_, _, receiver, message| {
        let has_certificate = match message {
            Message::Voter(message) => matches!(**message, VoterMessage::Answer(_)),
            _ => matches!(message, Message::Certificate(_) | Message::Certificates { .. }),
        };
        (receiver != 3 || !has_certificate).then_some(Duration::ZERO)
    })));
    simulation.apply_action(Action::Kill { node: 3 });
    simulation.apply_action(Action::Start { node: 3, disk: Medium::Empty, guard });
    simulation.run_for(sync_duration);
    assert_eq!(simulation.get_engine(3).unwrap().get_dag().get_checkpoint().height, 0);
    let pivot_time = get_pivot_time(&mut simulation, 3, height);
    assert!(pivot_time <= sync_duration, "{pivot_time:?}");

    simulation.set_frame_filter(None);
    simulation.run_for(sync_duration);
    assert_equal_pivot_times(&mut simulation, 3, height);
}

#[test]
fn syncing_signer_adopts_no_time_from_a_third_of_a_past_committee() {
    check_sync_from_a_past_term([110, 64, 63, 63], Medium::Empty);
}

#[test]
fn syncing_signer_with_a_guard_completes_no_quorum_of_a_past_committee() {
    check_sync_from_a_past_term([110, 45, 45, 100], Medium::Intact);
}

#[test]
fn signer_that_restarts_without_a_quorum_has_current_times_once_it_returns() {
    let mut config = Config::with_equal_signers(7, DELAY);
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(20));
    (3..7).for_each(|node| simulation.apply_action(Action::Kill { node }));
    let height = simulation.get_engine(1).unwrap().get_dag().get_tip().height;
    // Node 4 starts 12 s after the fifth query of node 3.
    for node in [3, 4] {
        simulation.run_for(Duration::from_secs(28));
        simulation.apply_action(Action::start_intact(node));
    }
    simulation.run_for(Duration::from_secs(2));
    assert_equal_pivot_times(&mut simulation, 3, height);
}

#[test]
fn restarted_signer_adopts_times_without_links_to_a_quorum() {
    let mut config = Config::with_equal_signers(5, DELAY);
    config.traffic.deposits_per_second = 0.0;
    let mut simulation = Simulation::new(config);
    simulation.set_frame_filter(Some(Box::new(|_, sender, receiver, _| {
        (!matches!((sender, receiver), (2, 3) | (3, 2))).then_some(Duration::ZERO)
    })));
    simulation.run_for(Duration::from_secs(20));
    (3..5).for_each(|node| simulation.apply_action(Action::Kill { node }));
    let height = simulation.get_engine(1).unwrap().get_dag().get_tip().height;
    simulation.run_for(Duration::from_secs(20));
    simulation.apply_action(Action::start_intact(3));
    simulation.run_for(Duration::from_secs(5));
    assert_equal_pivot_times(&mut simulation, 3, height);
}
