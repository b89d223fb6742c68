//! Signers whose guard is lost, or restored together with their disk (rules G6 to G8).

use std::time::Duration;

use pawl_api::{FinalityState, SignerState, Status};
use pawl_sim::{Action, Config, Medium, Simulation};

const SETTLE_DURATION: Duration = Duration::from_secs(15);

fn get_status(simulation: &mut Simulation, node: usize) -> Status {
    simulation.query_status(node).unwrap()
}

fn get_signer_state(simulation: &mut Simulation, node: usize) -> SignerState {
    get_status(simulation, node).signer.unwrap().state
}

fn apply_actions(simulation: &mut Simulation, actions: impl IntoIterator<Item = Action>) {
    actions.into_iter().for_each(|action| simulation.apply_action(action));
    simulation.run_for(SETTLE_DURATION);
}

fn restart_node(simulation: &mut Simulation, node: usize, disk: Medium, guard: Medium) {
    apply_actions(simulation, [Action::Kill { node }, Action::Start { node, disk, guard }]);
}

#[test]
fn finality_resumes_when_the_second_of_two_lost_guards_is_back() {
    let mut simulation = Simulation::new(Config::with_equal_signers(4, Duration::from_secs(1)));
    let list_rate_changes =
        |block_rate| (0..4).map(move |node| Action::SetBlockRate { node, block_rate });
    simulation.run_for(SETTLE_DURATION);
    apply_actions(&mut simulation, list_rate_changes(0.0));
    simulation.apply_action(Action::TakeBackup { node: 1 });
    for (node, expected) in [(0, SignerState::SignOnly), (1, SignerState::Recovering)] {
        restart_node(&mut simulation, node, Medium::Intact, Medium::Empty);
        assert_eq!(get_signer_state(&mut simulation, node), expected);
    }
    apply_actions(&mut simulation, list_rate_changes(0.5));
    let status = get_status(&mut simulation, 1);
    assert_eq!(status.finality, FinalityState::Paused);
    assert!(status.reason.contains("have lost their guards too"), "{}", status.reason);

    simulation.apply_action(Action::Kill { node: 1 });
    simulation.restore_backup_guard(1);
    apply_actions(&mut simulation, [Action::start_intact(1)]);
    assert_eq!(
        [0, 1].map(|node| get_signer_state(&mut simulation, node)),
        [SignerState::Active; 2]
    );
    assert_eq!(simulation.finish().list_failures(), Vec::<String>::new());
}

/// Returns a network whose node 0 has `stake`, beside 300 of others, and has a backup that lacks votes.
fn start_network_with_backup(stake: u64) -> Simulation {
    let mut config = Config::with_equal_signers(4, Duration::from_millis(500));
    (config.nodes[0].stake, config.nodes[0].block_rate) = (stake, 4.0);
    let mut simulation = Simulation::new(config);
    simulation.run_for(SETTLE_DURATION);
    apply_actions(&mut simulation, [Action::TakeBackup { node: 0 }]);
    simulation
}

fn assert_single_history(simulation: &mut Simulation) {
    for node in 0..4 {
        assert_ne!(get_status(simulation, node).finality, FinalityState::Conflict, "node {node}");
    }
}

#[test]
fn restored_signer_learns_of_its_votes_before_it_certifies_another_checkpoint() {
    for (stake, expected) in [(100, SignerState::Active), (900, SignerState::Recovering)] {
        let mut simulation = start_network_with_backup(stake);
        simulation.apply_action(Action::SetNodeLag { node: 0, lag: Duration::from_millis(200) });
        restart_node(&mut simulation, 0, Medium::Backup, Medium::Backup);
        assert_single_history(&mut simulation);
        assert_eq!(get_signer_state(&mut simulation, 0), expected, "stake {stake}");
    }
}

/// Without an answer, a signer cannot tell a restored disk and guard from current ones.
#[test]
fn restored_signer_in_a_partition_reverts_nothing_on_other_nodes() {
    // Only a signer that is a quorum by itself can certify another checkpoint.
    for (stake, expected) in [(100, FinalityState::Advancing), (900, FinalityState::Conflict)] {
        let mut simulation = start_network_with_backup(stake);
        let partition = pawl_sim::Partition::isolate_group(4, &[0]);
        simulation.apply_action(Action::SetPartition(Some(partition)));
        let before = get_status(&mut simulation, 1);
        restart_node(&mut simulation, 0, Medium::Backup, Medium::Backup);
        apply_actions(&mut simulation, [Action::SetPartition(None)]);
        for node in 1..4 {
            assert_eq!(get_status(&mut simulation, node).finality, expected, "stake {stake}");
            let certificates = simulation.get_engine(node).unwrap().get_certificates();
            let certificate = certificates.get_certificate(before.checkpoint_height).unwrap();
            assert_eq!(certificate.unwrap().checkpoint_hash, before.checkpoint_hash);
        }
    }
}
