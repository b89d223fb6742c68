//! Submissions that overlap in time, and the admission limit of an overloaded node.

use std::{slice, time::Duration};

use pawl_chain::{mempool::*, *};
use pawl_store::Table;

use crate::{mempool::assert_refused, node::*};

const RETRY_AFTER: Duration = Duration::from_millis(700);
const OVERLOADED: AdmissionResult = Err(TransactionError::Overloaded { retry_after: RETRY_AFTER });
const ADDED: AdmissionResult = Ok(Admission::Added);
const KNOWN: AdmissionResult = Ok(Admission::Known);

fn forge_signature(transaction: &Transaction) -> Transaction {
    Transaction::new(transaction.get_body().clone(), [0; 64])
}

/// Submits `transactions` from a client to a node that has time for `transaction_count` new ones.
fn submit_limited(
    node: &mut Node,
    transactions: &[Transaction],
    transaction_count: usize,
) -> Vec<AdmissionResult> {
    let mut tokens = 0..transaction_count;
    let acquire_token = |_, _| tokens.next().map(drop).ok_or(RETRY_AFTER);
    let submission =
        node.mempool.prepare_submission(&node.ledger, transactions, Origin::Client, acquire_token);
    node.complete_submission(submission.unwrap())
}

#[test]
fn repeated_transaction_is_verified_once() {
    for origin in [Origin::Peer, Origin::Client] {
        let mut node = Node::new(Limits::default());
        let copies = vec![node.sign_transfer(1, 0, 2, BALANCE); 3];
        let (first, second) = (
            node.prepare_submission(&copies, origin),
            node.prepare_submission(&copies, Origin::Peer),
        );
        assert_eq!([first.count_unverified(), second.count_unverified()], [1, 0]);
        assert_eq!(node.complete_submission(second), [KNOWN; 3]);
        assert_eq!(node.complete_submission(first), [ADDED, KNOWN, KNOWN]);
    }
}

#[test]
fn transaction_that_is_being_verified_is_not_taken_for_valid() {
    let mut node = Node::new(Limits::default());
    let forged = vec![forge_signature(&node.sign_transfer(1, 0, 2, 1)); 2];
    let from_peer = node.prepare_submission(&forged, Origin::Peer);
    assert!(node.verify_body(&forged).is_err());
    assert_eq!((node.get_state(&forged[0]), node.mine()), (None, Vec::new()));
    for result in node.submit_batch(&forged, Origin::Client) {
        assert_refused(result, "signature does not match");
    }
    assert_refused(node.complete_submission(from_peer).remove(0), "signature does not match");
}

#[test]
fn state_at_completion_decides() {
    let mut node = Node::new(Limits::default());
    let transfers = [1, 2, 3].map(|sender| node.sign_transfer(sender, 0, 4, 1));
    let submission = node.prepare_submission(&transfers, Origin::Client);
    node.extend(node.chain_id, 1, &[transfers[0].clone(), node.sign_transfer(2, 0, 5, 1)]);
    node.submit_batch(&[node.sign_transfer(3, 0, 5, 1)], Origin::Peer);
    let mut results = node.complete_submission(submission);
    assert_refused(results.remove(2), "conflicts and is pending");
    assert_refused(results.remove(1), "next nonce is 1");
    assert_eq!(results, [KNOWN]);
    assert_eq!(node.count_rows(Table::ClientTransactions), 1);
}

#[test]
fn forged_transaction_neither_funds_nor_blocks_another_of_its_submission() {
    let mut node = Node::new(Limits::default());
    let forged = forge_signature(&node.sign_transfer(1, 0, 50, BALANCE));
    let transfers = [forged, node.sign_transfer(50, 0, 2, 1), node.sign_transfer(1, 1, 2, BALANCE)];
    let mut results = node.submit_batch(&transfers, Origin::Client);
    assert_eq!(results[2], ADDED);
    assert_refused(results.remove(1), "available balance 0");
}

#[test]
fn overloaded_node_refuses_only_new_transactions_and_verifies_none_of_them() {
    let mut node = Node::new(Limits::default());
    let transfers = Vec::from_iter((0..4).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.extend(node.chain_id, 1, &transfers[..1]);
    assert_eq!(submit_limited(&mut node, &transfers, 1), [KNOWN, ADDED, OVERLOADED, OVERLOADED]);
    assert_eq!(submit_limited(&mut node, &transfers, 0), [KNOWN, KNOWN, OVERLOADED, OVERLOADED]);
    assert_eq!(submit_limited(&mut node, &[forge_signature(&transfers[2])], 0), [OVERLOADED]);
    let evidence = node.sign(99, 0, node.create_evidence(0, 1));
    assert_eq!(submit_limited(&mut node, &[evidence], 0), [ADDED]);
}

#[test]
fn overloaded_node_admits_the_nonces_that_admitted_transactions_wait_for() {
    let mut node = Node::new(Limits::default());
    let transfers = Vec::from_iter((0..5).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    assert_eq!(submit_limited(&mut node, &transfers[..3], 0), [OVERLOADED; 3]);
    node.submit(&transfers[3]).unwrap();
    // A distant nonce exempts none of those below it.
    node.submit(&node.sign_transfer(1, 1000, 2, 1)).unwrap();
    assert_eq!(submit_limited(&mut node, slice::from_ref(&transfers[1]), 0), [ADDED]);
    assert_eq!(submit_limited(&mut node, &transfers, 0), [ADDED, KNOWN, ADDED, KNOWN, OVERLOADED]);
    let below_distant = node.sign_transfer(1, 999, 2, 1);
    assert_eq!(submit_limited(&mut node, &[below_distant], 0), [OVERLOADED]);
    assert_eq!(node.mine(), transfers[..4]);
}
