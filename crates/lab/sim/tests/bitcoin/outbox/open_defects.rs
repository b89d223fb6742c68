//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use super::*;

#[test]
#[ignore = "no certificate binds the miners that run no pawl"]
#[should_panic(expected = "the public chain has mined a failed payment")]
fn open_defect_failed_payment_is_not_mined_by_a_later_fork() {
    let mut network = Network::new();
    let (payment, parent) = (network.create_payment(), network.get_tip(PAYER));
    let conflict = create_conflict(&payment, FEE);
    network.acknowledge(&payment);
    network.mine_block(vec![conflict.clone()]);
    network.run_for(20);
    assert_eq!(network.get_answer(&payment), create_failure(&conflict));
    let tip = network.mine_branch((PAYER, NodeRole::Border), parent, [vec![payment], Vec::new()]);
    let border_tip = network.simulation.get_node(PAYER, NodeRole::Border).get_tip();
    assert_ne!(border_tip, tip, "the public chain has mined a failed payment");
}

/// The miner's node does not accept replacements.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the replaced payment is paid")]
fn open_defect_replaced_payment_is_not_paid() {
    let mut network = Network::new();
    let policy = MempoolPolicy { has_replacement: true, ..MempoolPolicy::default() };
    network.simulation.apply_action(BitcoinAction::SetMempoolPolicy { machine: PAYER, policy });
    let payment = network.create_payment();
    network.acknowledge(&payment);
    network.run_for(10);
    network.acknowledge(&create_conflict(&payment, 10 * FEE));
    network.finalize_mempool(3);
    assert_ne!(network.get_answer(&payment), Answer::Final, "the replaced payment is paid");
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the payment is pending after 10 final blocks")]
fn open_defect_payment_with_the_lock_time_of_a_displaced_branch_gets_an_outcome() {
    let mut network = Network::new();
    network.mine_unread_fork(NodeRole::Enforcing, Vec::new(), vec![Vec::new(); 700]);
    let payment = network.create_payment();
    network.send_to_node(PAYER, NodeRole::Enforcing, &payment);
    network.start_pawl(PAYER);
    network.finalize_mempool(10);
    assert_eq!(get_status(&network.simulation, PAYER).finalized_hash, network.get_tip(MINER).hash);
    assert_ne!(
        network.get_answer(&payment),
        PENDING,
        "the payment is pending after 10 final blocks"
    );
}
