//! Epochs with more transactions than one epoch executes.

use std::ops::Range;

use pawl_certificate::{Hash, Parameters};
use pawl_chain::{Transaction, TransactionBody, ledger::*};

use crate::node::{Limits, Node};

const FULL_BODY_LENGTH: u64 = 13_000;
const FULL_BLOCK_COUNT: u64 = 11;

/// Returns transfers of 0 units. The DAG checks no signature, so all have that of the first.
pub fn create_transfers(node: &Node, sender: u64, nonces: Range<u64>) -> Vec<Transaction> {
    let first = node.sign_transfer(sender, 0, 0, 0);
    let create_transfer = |nonce| {
        let body = TransactionBody { nonce, ..first.get_body().clone() };
        borsh::from_slice(&borsh::to_vec(&(body, first.get_signature())).unwrap()).unwrap()
    };
    nonces.map(create_transfer).collect()
}

/// Adds a chain of full blocks beside the pivot chain, each with its own sender, and returns its tip.
fn add_full_blocks(node: &mut Node) -> Hash {
    node.extend(node.chain_id, 20, &[]);
    (0..FULL_BLOCK_COUNT).fold(node.chain_id, |parent, index| {
        let body = create_transfers(node, 100 + index, 0..FULL_BODY_LENGTH);
        node.insert_block(parent, &[], &body)
    })
}

#[test]
fn full_blocks_share_the_limit_and_displace_no_short_body() {
    let mut node = Node::new(Limits::default());
    let full_tip = add_full_blocks(&mut node);
    // The deposit follows all full blocks in the ledger order.
    let deposit = node.sign_transfer(1, 0, 2, 5);
    let deposit_block = node.insert_block(full_tip, &[], std::slice::from_ref(&deposit));
    let pivot = node.insert_block(node.dag.get_tip().hash, &[deposit_block], &[]);
    node.update();

    let quota =
        (u64::from(Parameters::DEFAULT.limits.max_epoch_transactions) - 1) / FULL_BLOCK_COUNT;
    let get_nonce = |node: &Node, view| {
        node.ledger.get_account(&crate::node::get_address(100), view).unwrap().nonce
    };
    assert_eq!(get_nonce(&node, StateView::Latest), quota);
    node.finalize(node.dag.get_pivot_hash(20).unwrap().unwrap(), None);
    let execution = node.ledger.execute(&node.dag, &pivot).unwrap();
    assert_eq!(u64::from(execution.receipt_count), FULL_BLOCK_COUNT * quota + 1);
    node.finalize_tip();
    assert!(node.is_final(&deposit));
    assert_eq!(get_nonce(&node, StateView::Final), quota);
}

#[test]
fn transactions_beyond_the_quota_are_mined_again() {
    let mut node = Node::new(Limits::default());
    add_full_blocks(&mut node);
    node.update();
    let get_nonces = |node: &Node| {
        let addresses = (0..FULL_BLOCK_COUNT).map(|index| crate::node::get_address(100 + index));
        let accounts =
            addresses.map(|address| node.ledger.get_account(&address, StateView::Latest));
        Vec::from_iter(accounts.map(|account| account.unwrap().nonce))
    };
    let mine_block = |node: &mut Node| {
        let template = node.dag.create_template().unwrap();
        let body = node.select_transactions(&template);
        node.insert_block(template.parent.hash, &template.references, &body);
        node.update();
    };
    mine_block(&mut node);
    assert!(
        get_nonces(&node).iter().sum::<u64>()
            <= u64::from(Parameters::DEFAULT.limits.max_epoch_transactions)
    );
    (0..4).for_each(|_| mine_block(&mut node));
    assert_eq!(get_nonces(&node), [FULL_BODY_LENGTH; FULL_BLOCK_COUNT as usize]);
}
