//! Submissions that overlap in time, and the admission limit of an overloaded node.

use std::time::Duration;

use pawl_chain::{mempool::*, *};
use pawl_store::Table;

use crate::{client_limit::LimitedNode, mempool::assert_refused, node::*};

const ADDED: AdmissionResult = Ok(Admission::Added);
const KNOWN: AdmissionResult = Ok(Admission::Known);

fn forge_signature(transaction: &Transaction) -> Transaction {
    Transaction::new(transaction.get_body().clone(), [0; 64])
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
fn body_is_valid_only_if_every_part_is_and_the_last_part_has_the_result() {
    let node = Node::new(Limits::default());
    let valid = Vec::from_iter((0..1100).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    for forged_index in [None, Some(0), Some(valid.len() - 1)] {
        let mut body = valid.clone();
        forged_index.inspect(|&index| body[index] = forge_signature(&valid[index]));
        let parts = node
            .mempool
            .get_index()
            .prepare_body(&node.dag, Some(&node.ledger), body)
            .unwrap()
            .split_into_parts();
        let results =
            parts.into_iter().rev().map(|part| Some(node.verifier.verify_part(part)?.is_ok()));
        assert_eq!(Vec::from_iter(results), [None, Some(forged_index.is_none())]);
    }
}

#[test]
fn transaction_is_checked_again_if_its_sender_has_changed_during_the_verification() {
    let mut node = Node::new(Limits::default());
    let submission = node.prepare_submission(&[node.sign_transfer(1, 0, 2, 1)], Origin::Client);
    node.extend(node.chain_id, 1, &[node.sign_transfer(1, 0, 3, 1)]);
    assert_refused(node.complete_submission(submission).remove(0), "next nonce is 1");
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
fn transfer_of_a_peer_is_funded_by_one_that_awaits_its_verification() {
    let mut node = Node::new(Limits::default());
    let [first, second, third, unfunded] =
        [(1, 50), (50, 51), (51, 52), (60, 2)].map(|it| node.sign_transfer(it.0, 0, it.1, 5));
    let idle_submission = node.prepare_submission(std::slice::from_ref(&unfunded), Origin::Peer);
    assert_eq!(idle_submission.count_unverified(), 0);
    let submissions = [&[first][..], &[second, third], &[unfunded]]
        .map(|transfers| node.prepare_submission(transfers, Origin::Peer));
    let mut results = submissions.map(|it| node.complete_submission(it)).concat();
    assert_refused(results.remove(3), "available balance 0");
    assert_eq!(results, [ADDED; 3]);
}

#[test]
fn overloaded_node_refuses_only_new_transactions_and_verifies_none_of_them() {
    let mut limited = LimitedNode::new(1);
    let node = &mut limited.node;
    let transfers = Vec::from_iter((0..4).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.extend(node.chain_id, 1, &transfers[..1]);
    let evidence = node.sign(99, 0, node.create_evidence(0, 1));
    let mut submit = |transactions: &[Transaction]| {
        let is_overload = |error| matches!(error, TransactionError::Overloaded { .. });
        let results = limited.submit_batch(transactions).into_iter();
        Vec::from_iter(results.map(|result| result.map_err(is_overload)))
    };
    let (known, added, overloaded) = (Ok(Admission::Known), Ok(Admission::Added), Err(true));
    assert_eq!(submit(&transfers), [known, added, overloaded, overloaded]);
    assert_eq!(submit(&transfers), [known, known, overloaded, overloaded]);
    assert_eq!(submit(&[forge_signature(&transfers[2])]), [overloaded]);
    assert_eq!(submit(&[evidence]), [added]);
}

#[test]
fn limited_block_takes_the_senders_without_a_backlog_first() {
    let mut node = Node::new(Limits::default());
    for (sender, nonce) in [1, 2].into_iter().flat_map(|it| (0..8).map(move |nonce| (it, nonce))) {
        node.submit(&node.sign_transfer(sender, nonce, 4, 1)).unwrap();
    }
    let limits = mempool::SelectionLimits { max_count: 2, min_age: Duration::ZERO };
    node.mempool.set_selection_limits(Duration::ZERO, limits);
    assert_eq!(node.mine().len(), 2);
    let deposit = node.sign_transfer(3, 0, 4, 1);
    node.submit(&deposit).unwrap();
    assert_eq!(node.mine()[0], deposit);
}
