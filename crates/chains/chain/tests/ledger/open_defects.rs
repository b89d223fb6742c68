//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use pawl_chain::{ledger::StateView, mempool::TransactionState};

use crate::node::*;

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "evidence against a released stake is pending")]
fn open_defect_evidence_against_a_released_stake_gets_an_outcome() {
    let mut node = Node::new(Limits::default());
    node.submit(&node.sign(0, 0, create_unlock(0))).unwrap();
    node.end_term(&[0], &[]);
    let evidence = node.sign(2, 0, node.create_evidence(0, 1));
    node.submit(&evidence).unwrap();
    // No block has the evidence before the release.
    for _ in 0..=EVIDENCE_TERMS {
        let tip = node.extend(node.dag.get_tip().hash, 1, &[]);
        node.finalize(tip, Some(&create_handoff(Vec::new(), Vec::new())));
        node.update();
    }
    assert_eq!(node.ledger.get_stake(&get_public_key(0), StateView::Final), Ok(None));
    (0..=EVIDENCE_TERMS).for_each(|_| drop(node.end_term(&[], &[])));
    let is_pending = node.get_state(&evidence) == Some(TransactionState::Pending);
    assert!(!is_pending, "evidence against a released stake is pending");
}

/// Each of 512 accounts with the minimum stake has a pending lock.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a lock of a better rank is refused")]
fn open_defect_slots_for_stake_transactions_follow_the_rank() {
    let mut genesis = create_genesis();
    let create_account = |index| pawl_chain::GenesisAccount {
        address: get_address(index),
        balance: pawl_certificate::Amount(if index < 512 { MINIMUM_STAKE } else { 16 * BALANCE }),
    };
    genesis.accounts = (0..=512).map(create_account).collect();
    let mut node = Node::from_genesis(genesis, Limits::default());
    let mut submit_lock = |it| node.submit(&node.sign(it, 0, create_lock(1, it, MINIMUM_STAKE)));
    assert!((0..512).all(|sender| submit_lock(sender).is_ok()));
    assert!(submit_lock(512).is_ok(), "a lock of a better rank is refused");
}
