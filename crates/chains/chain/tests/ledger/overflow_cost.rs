//! Transactions that never take effect must not cost every node a pass over them per block.

use std::sync::atomic::Ordering::Relaxed;

use pawl_store::Table;

use crate::node::*;

const BLOCKED_COUNT: u64 = 5000;

/// Returns a node that has stored a block of transfers which follow a gap in the nonces.
fn create_flooded_node() -> Node {
    let mut node = Node::new(SMALL_LIMITS);
    let body = Vec::from_iter((1..=BLOCKED_COUNT).map(|nonce| node.sign_transfer(0, nonce, 1, 0)));
    node.extend(node.chain_id, 2, &body);
    assert!(node.count_rows(Table::OverflowTransactions) as u64 > BLOCKED_COUNT - 10);
    node
}

#[test]
fn empty_block_rewrites_a_bounded_part_of_the_overflow_queue() {
    let mut node = create_flooded_node();
    let previous_row_count = node.store.written_rows.load(Relaxed);
    node.extend(node.dag.get_tip().hash, 1, &[]);
    let row_count = node.store.written_rows.load(Relaxed) - previous_row_count;
    assert!(row_count < BLOCKED_COUNT as usize, "an empty block wrote {row_count} rows");
}

#[test]
fn ready_transactions_do_not_wait_for_blocked_ones_in_the_overflow_queue() {
    let mut node = create_flooded_node();
    let transfers = Vec::from_iter((0..8).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.observe_body(&transfers);
    let mined = Vec::from_iter((0..4).flat_map(|_| node.mine()));
    assert_eq!(mined, transfers);
}
