//! Stake transactions and evidence in the mempool. Rules L14 and L17.

use pawl_chain::mempool::{Admission, TransactionState};

use crate::node::*;

#[test]
fn top_ups_below_a_pending_nonce_leave_capacity_for_other_senders() {
    let mut node = Node::new(Limits::default());
    node.submit(&node.sign_transfer(0, 10_000, 1, 1)).unwrap();
    let top_up = create_lock(0, 0, 0);
    let accepted_count =
        (0..520).filter(|nonce| node.submit(&node.sign(0, *nonce, top_up.clone())).is_ok()).count();
    assert_eq!(accepted_count, 256);
    assert_eq!(
        node.submit(&node.sign(1, 0, create_lock(1, 1, MINIMUM_STAKE))),
        Ok(Admission::Added)
    );
    assert_eq!(node.submit(&node.sign(2, 0, node.create_evidence(0, 1))), Ok(Admission::Added));
}

#[test]
fn evidence_is_admitted_and_mined_while_locks_fill_the_capacity_for_pairings() {
    let (mut genesis, senders) = (create_genesis(), 0..513);
    let create_account = |index| pawl_chain::GenesisAccount {
        address: get_address(index),
        balance: pawl_certificate::Amount(BALANCE),
    };
    genesis.accounts = senders.clone().map(create_account).collect();
    let mut node = Node::from_genesis(genesis, Limits::default());
    let locks =
        Vec::from_iter(senders.map(|it| node.sign(it, 0, create_lock(1, it, MINIMUM_STAKE))));
    assert_eq!(locks.iter().filter(|lock| node.submit(lock).is_ok()).count(), 512);
    let evidence = node.sign(2, 0, node.create_evidence(0, 1));
    assert_eq!(node.submit(&evidence), Ok(Admission::Added));
    node.restart();
    assert!(node.mine().contains(&evidence));
}

#[test]
fn next_nonce_follows_a_lock_whose_funding_is_pending() {
    let (mut node, sender) = (Node::new(Limits::default()), ACCOUNT_COUNT);
    node.submit(&node.sign_transfer(0, 0, sender, MINIMUM_STAKE)).unwrap();
    node.submit(&node.sign(sender, 0, create_lock(1, sender, MINIMUM_STAKE))).unwrap();
    assert_eq!(node.get_next_nonce(sender), 1);
}

#[test]
fn acknowledged_evidence_has_a_state_after_equivalent_evidence_is_final() {
    let mut node = Node::new(Limits::default());
    let [acknowledged, mined] =
        [1, 2].map(|sender| node.sign(sender, 0, node.create_evidence(0, 1)));
    node.submit(&acknowledged).unwrap();
    node.extend(node.chain_id, 1, &[mined]);
    assert_eq!(node.get_state(&acknowledged), Some(TransactionState::Pending));
    node.finalize_tip();
    node.restart();
    assert_eq!(node.get_state(&acknowledged), Some(TransactionState::Failed));
    assert_eq!(node.count_rows(pawl_store::Table::ClientTransactions), 0);
}

#[test]
fn acknowledged_resume_has_a_state_after_an_equivalent_one_is_final() {
    let mut node = Node::new(Limits::default());
    node.end_term(&[0], &[0]);
    let [acknowledged, mined] = [1, 2].map(|sender| node.sign(sender, 0, node.create_resume(0, 0)));
    node.submit(&acknowledged).unwrap();
    node.extend(node.dag.get_tip().hash, 1, &[mined]);
    assert_eq!(node.get_state(&acknowledged), Some(TransactionState::Pending));
    node.finalize_tip();
    assert_eq!(node.get_state(&acknowledged), Some(TransactionState::Failed));
    node.restart();
    assert_eq!(node.get_state(&acknowledged), Some(TransactionState::Failed));
    assert_eq!(node.count_rows(pawl_store::Table::ClientTransactions), 0);
}

#[test]
fn acknowledged_evidence_is_pending_while_its_key_has_no_stake() {
    let mut node = Node::new(Limits::default());
    node.extend(node.chain_id, 1, &[node.sign(1, 0, create_lock(1, 1, MINIMUM_STAKE))]);
    let evidence = node.sign(2, 0, node.create_evidence(1, 1));
    node.submit(&evidence).unwrap();
    node.extend(node.chain_id, 2, &[]);
    node.finalize_tip();
    assert_eq!(node.get_state(&evidence), Some(TransactionState::Pending));
}

#[test]
fn acknowledged_evidence_is_mined_after_its_reorged_lock_becomes_final() {
    let mut node = Node::new(Limits::default());
    let lock = node.sign(1, 0, create_lock(1, 1, MINIMUM_STAKE));
    node.extend(node.chain_id, 1, std::slice::from_ref(&lock));
    let evidence = node.sign(2, 0, node.create_evidence(1, 1));
    node.submit(&evidence).unwrap();
    node.extend(node.chain_id, 2, &[]);
    node.finalize_tip();
    node.restart();
    node.extend(node.dag.get_tip().hash, 1, &[lock]);
    node.finalize_tip();
    assert_eq!(node.mine(), [evidence]);
    node.finalize_tip();
    assert_eq!(node.count_rows(pawl_store::Table::ClientTransactions), 0);
}
