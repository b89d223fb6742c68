//! Networks in which every member has a remote guard and a standby (rules G7, G10 and G11).

use std::time::Duration;

use pawl_api::{SignerState, SignerStatus};
use pawl_sim::{Action, Campaign, Config, Medium, NodeConfig, Role, Scenario, Simulation};
use rayon::prelude::*;

/// In these, a request is cancelled just before its node regains the guard lease.
const REGRESSION_SEEDS: [u64; 2] = [54, 244];

/// `PAWL_STANDBY_SEED_COUNT` selects a longer campaign.
#[test]
fn every_key_votes_again_after_random_faults() {
    let seed_count = std::env::var("PAWL_STANDBY_SEED_COUNT").map_or(24, |it| it.parse().unwrap());
    let run_seed = |seed| (seed, Scenario::from_standby_seed(seed).run(|_| {}));
    let mut campaign = Campaign::default();
    let seeds = (0..seed_count).into_par_iter().chain(REGRESSION_SEEDS);
    for (seed, outcome) in seeds.map(run_seed).collect::<Vec<_>>() {
        campaign.add_outcome(seed, &outcome);
    }
    assert!(campaign.failed_seeds.is_empty(), "{:#?}", campaign.failed_seeds);
    let expected_faults = "guard_pause guard_restart guard_link_cut guard_link_lag missing_guard";
    for name in expected_faults.split(' ') {
        assert!(campaign.faults.get_count(name) > 0, "no seed injected {name}");
    }
}

/// Returns `member_count` equal members, followed by `other_nodes`, which are stopped.
fn start_network(member_count: usize, other_nodes: Vec<NodeConfig>) -> Simulation {
    let mut config = Config::with_equal_signers(member_count, Duration::from_secs(1));
    config.parameters.term_length = 1000;
    config.nodes.extend(other_nodes);
    let node_count = config.nodes.len();
    let mut simulation = Simulation::new(config);
    // All nodes have started by then, and no remote guard has granted a lease.
    simulation.run_for(Duration::from_millis(1500));
    (member_count..node_count).for_each(|node| simulation.apply_action(Action::Kill { node }));
    simulation.run_for(Duration::from_secs(15));
    simulation
}

fn create_standby(original: usize) -> NodeConfig {
    NodeConfig { role: Role::Standby { original }, has_key: true, ..NodeConfig::create_observer() }
}

fn get_signer_status(simulation: &mut Simulation, node: usize) -> SignerStatus {
    simulation.query_status(node).unwrap().signer.unwrap()
}

fn wait_for_state(simulation: &mut Simulation, node: usize, expected: SignerState) {
    let has_state = |it: &mut Simulation| get_signer_status(it, node).state == expected;
    assert!(simulation.wait_until(Duration::from_secs(20), has_state), "expected {expected:?}");
}

#[test]
fn voting_nodes_are_linked_after_a_takeover_at_every_member() {
    const MEMBER_COUNT: usize = 12;
    let standbys = MEMBER_COUNT..2 * MEMBER_COUNT;
    let mut simulation =
        start_network(MEMBER_COUNT, (0..MEMBER_COUNT).map(create_standby).collect());
    standbys.clone().for_each(|node| simulation.apply_action(Action::start_intact(node)));
    simulation.run_for(Duration::from_secs(15));
    for node in 0..MEMBER_COUNT {
        simulation.apply_action(Action::Pause { node, duration: Duration::from_secs(3) });
        simulation.run_for(Duration::from_secs(4));
    }
    simulation.run_for(Duration::from_secs(15));
    for node in standbys {
        let signer = get_signer_status(&mut simulation, node);
        let actual = (signer.state, signer.can_stop, signer.tolerated_failure_count);
        assert_eq!(actual, (SignerState::Active, true, Some(3)), "node {node}");
    }
}

#[test]
fn member_whose_remote_guard_hangs_is_not_in_contact() {
    let mut simulation = start_network(2, vec![create_standby(0)]);
    assert!(get_signer_status(&mut simulation, 1).is_ready);
    simulation.apply_action(Action::PauseGuard { node: 0, duration: Duration::from_secs(60) });
    simulation.run_for(Duration::from_secs(10));
    let signer = get_signer_status(&mut simulation, 1);
    assert!(!signer.is_ready && signer.reason.is_some_and(|it| it.contains("contact with 150")));
}

/// Node 0 recovers its guard, and the blocks stop before it can cast its first Prepare.
#[test]
fn start_of_a_standby_does_not_stop_a_recovered_signer() {
    let mut simulation = start_network(4, vec![create_standby(0)]);
    let set_block_rates = |simulation: &mut Simulation, block_rate| {
        (0..4).for_each(|node| simulation.apply_action(Action::SetBlockRate { node, block_rate }));
    };
    set_block_rates(&mut simulation, 0.0);
    simulation.run_for(Duration::from_secs(15));
    simulation.apply_action(Action::RestartGuard { node: 0, guard: Medium::Empty });
    wait_for_state(&mut simulation, 0, SignerState::SignOnly);
    while get_signer_status(&mut simulation, 0).state == SignerState::SignOnly {
        let tip_height = simulation.query_status(0).unwrap().tip_height;
        set_block_rates(&mut simulation, 0.05);
        let has_block = |it: &mut Simulation| it.query_status(0).unwrap().tip_height > tip_height;
        assert!(simulation.wait_until(Duration::from_secs(600), has_block));
        set_block_rates(&mut simulation, 0.0);
        simulation.run_for(Duration::from_secs(5));
    }
    wait_for_state(&mut simulation, 0, SignerState::Active);
    simulation.apply_action(Action::start_intact(4));
    let has_stopped = |it: &mut Simulation| get_signer_status(it, 0).state != SignerState::Active;
    assert!(!simulation.wait_until(Duration::from_secs(60), has_stopped));
}

#[test]
fn key_without_a_seat_recovers_beside_its_standby() {
    let signer = NodeConfig::create_signer(0, 0.0);
    let mut simulation = start_network(4, vec![signer, create_standby(4)]);
    simulation.apply_action(Action::start_intact(4));
    simulation.apply_action(Action::LockStake { node: 4, stake: 1, private_miner: None });
    simulation.run_for(Duration::from_secs(20));
    simulation.apply_action(Action::start_intact(5));
    simulation.apply_action(Action::RestartGuard { node: 4, guard: Medium::Empty });
    simulation.run_for(Duration::from_secs(60));
    let signers = [4, 5].map(|node| get_signer_status(&mut simulation, node));
    assert!(
        signers.iter().any(|it| it.state == SignerState::Active && it.seats == 0),
        "{signers:?}"
    );
}
