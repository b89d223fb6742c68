//! Locking, release, suspension and forfeiture.

use pawl_certificate::*;
use pawl_chain::{ledger::*, mempool::*, verifier::*, *};

use crate::{mempool::assert_refused, node::*};

/// An account with no balance.
const UNFUNDED_ACCOUNT: u64 = 99;

fn create_node() -> Node {
    Node::new(Limits::default())
}

fn get_stake(node: &Node, key_index: u8, view: StateView) -> Option<Stake> {
    node.ledger.get_stake(&get_public_key(key_index), view).unwrap()
}

#[test]
fn newcomer_enters_the_stake_table_and_only_its_owner_changes_it() {
    let mut node = create_node();
    assert_refused(node.submit(&node.sign(1, 0, create_lock(1, 1, 99))), "below minimum_stake");
    node.submit(&node.sign(1, 0, create_lock(1, 1, 100))).unwrap();
    let keys = node.end_term(&[0], &[]);
    assert!(keys.len() == 2 && keys.is_sorted() && keys.contains(&get_public_key(1)));

    assert_refused(node.submit(&node.sign(2, 0, create_lock(1, 2, 100))), "another account");
    assert_refused(node.submit(&node.sign(2, 0, create_unlock(1))), "another account");
    node.submit(&node.sign(1, 1, create_lock(1, 1, 5))).unwrap();
    node.end_term(&[0, 1], &[]);
    assert_eq!(get_stake(&node, 1, StateView::Final).unwrap().amount, Amount(105));
    assert_eq!(node.get_balance(1, StateView::Final), BALANCE - 105);
    assert_eq!(node.ledger.scan_receipts(0, 10), Ok(Vec::new()));
}

#[test]
fn registration_needs_both_proofs_and_a_real_key() {
    let mut node = create_node();
    let encode_identity = |bytes: &mut [u8]| bytes[0] = 0xc0;
    let (mut public_key, mut proof) = (PublicKey::ZERO, Signature::ZERO);
    encode_identity(&mut public_key.0);
    encode_identity(&mut proof.0);
    let identity = StakeRegistration { public_key, proof_of_possession: proof, owner_proof: proof };
    let valid = pawl_signer::create_registration(&get_signing_key(1), &get_address(1));
    let unproven = StakeRegistration { proof_of_possession: valid.owner_proof, ..valid.clone() };
    let cases = [
        (1, identity, "proof_of_possession"),
        (1, unproven, "proof_of_possession"),
        (2, valid, "owner_proof"),
    ];
    for (sender, registration, expected) in cases {
        let action = Action::LockStake { amount: Amount(100), registration: registration.into() };
        let transaction = node.sign(sender, 0, action);
        assert_refused(node.submit(&transaction), expected);
        assert!(node.verify_body(&[transaction]).is_err());
    }
}

#[test]
fn stake_is_released_after_its_last_seat_and_the_evidence_terms() {
    let mut node = create_node();
    node.submit(&node.sign(0, 0, create_unlock(0))).unwrap();
    assert_eq!(node.end_term(&[0], &[]), []);
    let stake = get_stake(&node, 0, StateView::Final).unwrap();
    assert_eq!(node.ledger.compute_release_term(&stake), Some(2 + EVIDENCE_TERMS));
    assert_refused(node.submit(&node.sign(0, 1, create_lock(0, 0, 100))), "already unlocked");
    for _ in 0..EVIDENCE_TERMS {
        node.end_term(&[], &[]);
        assert_eq!(node.get_balance(0, StateView::Final), BALANCE);
    }
    node.end_term(&[], &[]);
    assert_eq!(get_stake(&node, 0, StateView::Latest), None);
    assert_eq!(node.get_balance(0, StateView::Latest), BALANCE + 500);
}

#[test]
fn stake_that_wins_a_seat_after_its_unlock_stays_locked() {
    let mut node = create_node();
    node.submit(&node.sign(1, 0, create_lock(1, 1, 100))).unwrap();
    node.end_term(&[0], &[]);
    node.submit(&node.sign(1, 1, create_unlock(1))).unwrap();
    node.end_term(&[0, 1], &[]);
    assert_eq!(get_stake(&node, 1, StateView::Final).unwrap().last_seated_term, Some(2));
}

#[test]
fn absent_member_is_suspended_until_it_resumes() {
    let mut node = create_node();
    assert_eq!(node.end_term(&[0], &[0]), []);
    let wrong_term = node.sign(UNFUNDED_ACCOUNT, 0, node.create_resume(0, 1));
    assert_refused(node.submit(&wrong_term), "no suspension from term 1");
    let proof = Box::new(Signature::ZERO);
    let forged = Action::ResumeStake { public_key: get_public_key(0), suspended_term: 0, proof };
    assert_refused(node.submit(&node.sign(UNFUNDED_ACCOUNT, 0, forged)), "proof of resume_stake");

    let resume = node.sign(UNFUNDED_ACCOUNT, 7, node.create_resume(0, 0));
    node.submit(&resume).unwrap();
    assert_refused(node.submit(&node.sign(98, 0, node.create_resume(0, 0))), "same effect");
    assert_eq!(node.end_term(&[0], &[]), [get_public_key(0)]);

    node.end_term(&[0], &[0]);
    node.extend(node.dag.get_tip().hash, 1, &[resume]);
    assert_eq!(node.end_term(&[0], &[]), [], "a replayed resume_stake has no effect");
}

#[test]
fn two_copies_of_one_vote_are_no_evidence() {
    let mut node = create_node();
    let evidence = node.sign(UNFUNDED_ACCOUNT, 0, node.create_evidence(0, 0));
    assert!(matches!(node.submit(&evidence), Err(TransactionError::Invalid(_))));
    assert!(node.verify_body(&[evidence]).is_err());
}

#[test]
fn evidence_forfeits_leaving_stake_once() {
    let mut node = create_node();
    node.submit(&node.sign(0, 0, create_unlock(0))).unwrap();
    for _ in 0..EVIDENCE_TERMS {
        node.end_term(&[], &[]);
    }
    let copies = [98, 99].map(|sender| node.sign(sender, 0, node.create_evidence(0, 1)));
    node.verify_body(&copies).unwrap();
    node.extend(node.dag.get_tip().hash, 1, &copies);
    for _ in 0..3 {
        assert_eq!(node.end_term(&[], &[]), []);
    }
    assert!(node.is_final(&copies[0]) && !node.is_final(&copies[1]));
    assert_refused(node.submit(&copies[1]), "already forfeited");
    assert_refused(node.submit(&node.sign(0, 1, create_lock(0, 0, 100))), "already forfeited");
    assert_eq!(node.get_balance(0, StateView::Final), BALANCE);
}

#[test]
fn stake_of_a_displaced_branch_never_reaches_the_stake_table() {
    let mut node = create_node();
    let first_tip = node.extend(node.chain_id, 30, &[node.sign(1, 0, create_lock(1, 1, 100))]);
    node.ledger.execute(&node.dag, &first_tip).unwrap();
    assert!(get_stake(&node, 1, StateView::Latest).is_some());
    let fork_tip = node.extend(node.chain_id, 30, &[node.sign(1, 0, create_lock(2, 1, 100))]);
    node.extend(fork_tip, 1, &[]);
    assert_eq!(get_stake(&node, 1, StateView::Latest), None);

    let change = create_handoff(Vec::new(), vec![get_public_key(0)]);
    let entry = StakeEntry { public_key: get_public_key(2), amount: Amount(100) };
    assert_eq!(node.finalize(fork_tip, Some(&change)).unwrap().entries, [entry]);
}

#[test]
fn stake_transaction_that_cannot_take_effect_is_replaced() {
    let mut node = create_node();
    let unlocks = [0, 1].map(|nonce| node.sign(0, nonce, create_unlock(0)));
    node.submit_batch(&unlocks, Origin::Client);
    assert_eq!(node.mine(), unlocks[..1]);
    assert_eq!(node.mempool.get_next_nonce(&node.ledger, &get_address(0)), Ok(1));
    node.submit(&node.sign_transfer(0, 1, 1, 1)).unwrap();
    node.end_term(&[0], &[]);
    assert_eq!(node.get_state(&unlocks[1]), Some(TransactionState::Failed));
}

#[test]
fn blocks_hold_a_limited_number_of_pairings() {
    let mut node = create_node();
    let locks: Vec<_> = (0..70).map(|nonce| node.sign(0, nonce, create_lock(0, 0, 1))).collect();
    let oversized_body = &locks[..=MAX_BLOCK_PAIRING_TRANSACTIONS];
    assert!(node.verify_body(oversized_body).is_err());
    let results = node.submit_batch(&locks, Origin::Peer);
    assert_eq!(results[63..65], [Ok(Admission::Added), Err(TransactionError::MempoolFull)]);
    assert_eq!(node.mine(), locks[..MAX_BLOCK_PAIRING_TRANSACTIONS]);
}
