//! The mempool's recovery of displaced bodies in slices.

use pawl_chain::{
    Transaction,
    mempool::{RECOVERY_SLICE_TRANSACTIONS, TransactionState},
};

use crate::{
    epoch_quota::create_transfers,
    node::{Limits, Node},
};

/// Executes one block with a slice of transfers for each of `senders`, then stores a heavier fork and
/// runs the first slice. Returns the displaced transfers.
fn start_reorg(node: &mut Node, senders: &[u64]) -> Vec<Transaction> {
    let (mut tip, mut transfers) = (node.chain_id, Vec::new());
    for &sender in senders {
        let body = create_transfers(node, sender, 0..RECOVERY_SLICE_TRANSACTIONS as u64);
        tip = node.extend(tip, 1, &body);
        transfers.extend(body);
    }
    assert_eq!(node.mempool.count_pending_transactions(), 0);
    (0..=senders.len()).fold(node.chain_id, |parent, _| node.insert_block(parent, &[], &[]));
    node.mempool.update_slice(&node.dag, &mut node.ledger).unwrap();
    transfers
}

fn assert_recovered(node: &Node, transfers: &[Transaction]) {
    assert!(!node.mempool.is_recovering());
    for transfer in transfers {
        let state = node.mempool.get_transaction_state(&node.ledger, &transfer.get_hash());
        assert_eq!(state.unwrap(), Some(TransactionState::Pending));
    }
}

#[test]
fn each_slice_recovers_a_bounded_count() {
    let mut node = Node::new(Limits::default());
    let transfers = start_reorg(&mut node, &[100, 101, 102, 103]);
    for slice_count in 1..4 {
        assert!(node.mempool.is_recovering());
        let expected_count = slice_count * RECOVERY_SLICE_TRANSACTIONS;
        assert_eq!(node.mempool.count_pending_transactions(), expected_count);
        node.mempool.update_slice(&node.dag, &mut node.ledger).unwrap();
    }
    assert_recovered(&node, &transfers);
}

#[test]
fn update_completes_a_recovery_that_a_checkpoint_interrupts() {
    let mut node = Node::new(Limits::default());
    let transfers = start_reorg(&mut node, &[100, 101, 102, 103]);
    assert!(node.mempool.is_recovering());
    node.finalize_tip();
    node.update();
    assert_recovered(&node, &transfers);
}

#[test]
fn repeated_body_is_recovered_once() {
    let mut node = Node::new(Limits::default());
    let transfers = start_reorg(&mut node, &[100; 4]);
    assert_recovered(&node, &transfers);
}
