//! What happens beyond the fault bound, and what it costs a signer to misbehave or to be absent.

use std::time::Duration;

use pawl_adversary::{Behavior, SignerConfig};
use pawl_api::FinalityState;
use pawl_chain::ledger::{Stake, StateView};
use pawl_history::{Id, Promise};
use pawl_sim::{Action, Config, NodeConfig, Partition, Role, Simulation};

const DELAY: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(600);
const TERM_LENGTH: u64 = 12;

/// Nodes 0 and 1 are honest, 2 and 3 are malicious, and 4 and 5 are their twins.
fn create_split_config(seats: [u64; 4]) -> Config {
    let mut config = Config::with_equal_signers(4, DELAY);
    config.nodes.iter_mut().zip(seats).for_each(|(node, stake)| node.stake = stake);
    config.nodes.extend([2, 3].map(NodeConfig::create_twin));
    config
}

/// Cuts off each honest node with one copy of the malicious keys.
fn split_network(simulation: &mut Simulation) {
    simulation.apply_action(Action::SetPartition(Some(Partition::isolate_group(6, &[0, 2, 3]))));
}

/// Splits the network until both sides have had time to certify.
fn run_split_network(seats: [u64; 4]) -> Simulation {
    let mut simulation = Simulation::new(create_split_config(seats));
    split_network(&mut simulation);
    simulation.run_for(Duration::from_secs(30));
    simulation
}

#[track_caller]
fn heal_until_conflict(simulation: &mut Simulation) {
    simulation.apply_action(Action::Heal);
    assert!(simulation.wait_until(TIMEOUT, |simulation| {
        (0..2)
            .all(|node| simulation.query_status(node).unwrap().finality == FinalityState::Conflict)
    }));
}

fn get_final_heights(simulation: &mut Simulation) -> [u64; 2] {
    [0, 1].map(|node| simulation.query_status(node).unwrap().checkpoint_height)
}

#[test]
fn with_102_malicious_seats_two_certificates_name_them_and_nodes_stop_in_conflict() {
    let mut simulation = run_split_network([99, 99, 51, 51]);
    assert!(get_final_heights(&mut simulation).iter().all(|&height| height > 0));
    heal_until_conflict(&mut simulation);
    let heights = get_final_heights(&mut simulation);
    simulation.run_for(Duration::from_secs(30));
    assert_eq!(get_final_heights(&mut simulation), heights);

    let mut double_signer_keys = [2, 3].map(|node| simulation.get_public_key(node).unwrap());
    double_signer_keys.sort();
    for node in 0..2 {
        let conflict =
            simulation.get_engine(node).unwrap().get_certificates().get_conflict().unwrap();
        let double_signers = conflict.find_double_signers();
        let named_keys = double_signers.members.iter().map(|member| member.public_key);
        assert_eq!(
            (Vec::from_iter(named_keys), double_signers.seats),
            (double_signer_keys.to_vec(), 102)
        );
    }
    let report = simulation.create_outcome().report;
    assert_eq!(report.violations[0].promise, Promise::P1);
    assert_eq!(report.double_signers, double_signer_keys.map(|key| (Id::from_bytes(&key.0), 51)));
}

#[test]
fn with_101_malicious_seats_the_same_attack_certifies_on_one_side_only() {
    let mut simulation = run_split_network([100, 99, 51, 50]);
    assert!(matches!(get_final_heights(&mut simulation), [(1..), 0]));
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

fn create_short_term_config() -> Config {
    let mut config = Config::with_equal_signers(7, DELAY);
    config.parameters.term_length = TERM_LENGTH;
    config
}

fn get_stake(simulation: &mut Simulation, node: usize) -> Stake {
    let key = simulation.get_public_key(node).unwrap();
    simulation
        .get_engine(0)
        .unwrap()
        .get_ledger()
        .get_stake(&key, StateView::Final)
        .unwrap()
        .unwrap()
}

fn is_seated(simulation: &mut Simulation, node: usize) -> bool {
    let key = simulation.get_public_key(node).unwrap();
    let committee = &simulation.get_engine(0).unwrap().get_election().get_context().committee;
    committee.find_member(&key).is_some()
}

#[test]
fn a_double_signer_forfeits_its_stake_and_loses_its_seats() {
    let mut config = create_short_term_config();
    let behaviors = vec![Behavior::EquivocatingVoter];
    config.nodes[6].role = Role::MaliciousSigner(SignerConfig { behaviors, ..Default::default() });
    let mut simulation = Simulation::new(config);
    assert!(simulation.wait_until(TIMEOUT, |simulation| simulation.get_final_height() > 0
        && get_stake(simulation, 6).is_forfeited));
    assert!(simulation.wait_until(TIMEOUT, |simulation| !is_seated(simulation, 6)));
    assert!((0..6).all(|node| !get_stake(&mut simulation, node).is_forfeited));
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

#[test]
fn an_absent_member_is_suspended_loses_its_seats_and_returns_by_itself() {
    let mut config = create_short_term_config();
    // Below the cap on suspension.
    config.nodes[6].stake = 60;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(10));
    simulation.apply_action(Action::Kill { node: 6 });
    assert!(
        simulation
            .wait_until(TIMEOUT, |simulation| get_stake(simulation, 6).suspended_term.is_some())
    );
    assert!(simulation.wait_until(TIMEOUT, |simulation| !is_seated(simulation, 6)));
    simulation.apply_action(Action::start_intact(6));
    assert!(simulation.wait_until(TIMEOUT, |simulation| is_seated(simulation, 6)));
    assert_eq!(get_stake(&mut simulation, 6).suspended_term, None);
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

#[test]
fn a_member_too_slow_for_any_certificate_is_never_suspended() {
    let mut config = create_short_term_config();
    config.parameters.term_length = 30;
    let mut simulation = Simulation::new(config);
    simulation.run_for(Duration::from_secs(3));
    simulation.apply_action(Action::SetNodeLag { node: 6, lag: Duration::from_secs(2) });
    assert!(simulation.wait_until(TIMEOUT, |simulation| {
        assert_eq!(get_stake(simulation, 6).suspended_term, None);
        simulation.get_final_height() > 8 * 30
    }));
    let key = simulation.get_public_key(6).unwrap();
    let certificates = simulation.get_engine(0).unwrap().get_certificates();
    for certificate in certificates.scan_certificates(10, 200).unwrap() {
        let committee = certificates.get_committee(certificate.checkpoint.height).unwrap().unwrap();
        assert!(!certificate.signers.contains(committee.find_member(&key).unwrap()));
    }
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

#[test]
fn chains_that_diverged_many_terms_ago_still_end_in_conflict() {
    let length_differences = [1.0, 0.3].map(assert_conflict_after_long_split);
    assert!(length_differences[1] > 10 * TERM_LENGTH, "{length_differences:?}");
}

/// Returns by how many checkpoints the chains differed in length. Node 1 mines at `block_rate`.
fn assert_conflict_after_long_split(block_rate: f64) -> u64 {
    let mut config = create_split_config([10, 10, 140, 140]);
    config.nodes[1].block_rate = block_rate;
    config.parameters.term_length = TERM_LENGTH;
    let mut simulation = Simulation::new(config);
    split_network(&mut simulation);
    simulation.run_for(Duration::from_secs(10));
    assert!(simulation.wait_until(TIMEOUT, |simulation| {
        get_final_heights(simulation).iter().all(|&height| height > 12 * TERM_LENGTH)
    }));
    let [left_hash, right_hash] = [0, 1].map(|node| {
        let certificates = simulation.get_engine(node).unwrap().get_certificates();
        certificates.get_committee(10 * TERM_LENGTH).unwrap().unwrap().get_hash()
    });
    assert_ne!(left_hash, right_hash);
    let [left_height, right_height] = get_final_heights(&mut simulation);

    heal_until_conflict(&mut simulation);
    for node in 0..2 {
        let certificates = simulation.get_engine(node).unwrap().get_certificates();
        assert!(certificates.get_conflict().unwrap().find_double_signers().seats >= 102);
    }
    left_height.abs_diff(right_height)
}
