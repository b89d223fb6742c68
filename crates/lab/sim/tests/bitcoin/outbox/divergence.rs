//! No payment is `failed` while the border node's chain lacks its conflict (rule O7).

use pawl_api::BorderState;

use super::*;

const BORDER: NodeRole = NodeRole::Border;

/// Checks that the failure of each of `payments` by `conflict` is withheld, and is reported once the final chain has
/// overtaken the border node's fork.
#[track_caller]
pub fn expect_failure_after_divergence(
    network: &mut Network,
    payments: &[&Transaction],
    conflict: &Transaction,
) {
    for payment in payments {
        assert_eq!(network.get_answer(payment), create_dispute(conflict));
    }
    let (tip, border_tip) =
        (network.get_tip(MINER), network.simulation.get_node(PAYER, BORDER).get_tip());
    let bodies = (tip.height..=border_tip.height).map(|_| Vec::new());
    network.mine_branch((MINER, NodeRole::Enforcing), tip, bodies);
    network.run_for(20);
    for payment in payments {
        assert_eq!(network.get_answer(payment), create_failure(conflict));
    }
}

fn create_dispute(conflict: &Transaction) -> Answer {
    Answer::Unfinalized(TransactionState::Disputed(compute_hash(conflict)))
}

fn acknowledge_payment(network: &mut Network) -> (Transaction, Transaction) {
    let payment = network.create_payment();
    network.acknowledge(&payment);
    let conflict = create_conflict(&payment, FEE);
    (payment, conflict)
}

/// The border node answers only after pawl has executed the conflict's checkpoint.
#[test]
fn payment_that_the_diverged_public_chain_has_mined_is_not_failed() {
    let mut network = Network::new();
    let (payment, conflict) = acknowledge_payment(&mut network);
    let bodies = vec![vec![payment.clone()], Vec::new(), Vec::new()];
    network.mine_unread_fork(BORDER, vec![conflict.clone()], bodies);
    let pause = BitcoinAction::PauseNode { machine: PAYER, role: BORDER, duration: seconds(6) };
    network.simulation.apply_action(pause);
    network.start_pawl(PAYER);
    for _ in 0..3000 {
        network.simulation.run_for(Duration::from_millis(10));
        let answer = network.simulation.get_answer(PAYER, &compute_hash(&payment));
        assert_ne!(answer, Some(create_failure(&conflict)));
    }
    let status = get_status(&network.simulation, PAYER).work_chain.unwrap();
    assert_eq!(status.border_state, BorderState::Diverged);
    assert!(matches!(network.submit_transaction(&payment), SubmissionResult::Unknown(_)));

    network.simulation.apply_action(BitcoinAction::KillNode { machine: PAYER, role: BORDER });
    network.stop_pawl(PAYER);
    network.start_pawl(PAYER);
    assert_eq!(network.get_answer(&payment), create_dispute(&conflict));
    network.run_for(30);
    assert_eq!(network.get_answer(&payment), create_dispute(&conflict));
    let start =
        BitcoinAction::StartNode { machine: PAYER, role: BORDER, disk: NodeDisk::Reindexed };
    network.simulation.apply_action(start);
    expect_failure_after_divergence(&mut network, &[&payment], &conflict);
}

#[test]
fn border_node_that_loses_its_fork_ends_no_divergence() {
    let mut network = Network::new();
    let (payment, conflict) = acknowledge_payment(&mut network);
    let bodies = vec![vec![payment.clone()], Vec::new(), Vec::new()];
    network.mine_unread_fork(BORDER, vec![conflict.clone()], bodies);
    network.start_pawl(PAYER);
    network.run_for(10);
    let (machine, role) = (PAYER, BORDER);
    network.simulation.apply_action(BitcoinAction::KillNode { machine, role });
    let start = BitcoinAction::StartNode { machine, role, disk: NodeDisk::Empty };
    network.simulation.apply_action(start);
    // The final chain gets as much work as the fork had, and then more.
    for expected in
        [create_dispute(&conflict), create_dispute(&conflict), create_failure(&conflict)]
    {
        network.mine_block(Vec::new());
        network.run_for(20);
        assert_eq!(network.simulation.get_node(machine, role).get_tip(), network.get_tip(MINER));
        assert_eq!(network.get_answer(&payment), expected);
    }
}

#[test]
fn payment_stays_failed_if_the_diverged_public_chain_has_its_conflict() {
    let mut network = Network::new();
    let (payment, conflict) = acknowledge_payment(&mut network);
    network.mine_block(vec![conflict.clone()]);
    network.run_for(20);
    network.mine_unread_fork(BORDER, Vec::new(), vec![Vec::new(); 3]);
    network.start_pawl(PAYER);
    network.run_for(30);
    let status = get_status(&network.simulation, PAYER).work_chain.unwrap();
    assert_eq!(status.border_state, BorderState::Diverged);
    assert_eq!(network.get_answer(&payment), create_failure(&conflict));
}

#[test]
fn border_node_that_is_down_or_hangs_withholds_no_failure() {
    let (machine, role) = (PAYER, BORDER);
    let pause = BitcoinAction::PauseNode { machine, role, duration: seconds(3600) };
    for fault in [BitcoinAction::KillNode { machine, role }, pause] {
        let mut network = Network::new();
        let (payment, conflict) = acknowledge_payment(&mut network);
        network.simulation.apply_action(fault);
        network.mine_block(vec![conflict.clone()]);
        network.run_for(25);
        assert_eq!(network.get_answer(&payment), create_failure(&conflict));
    }
}
