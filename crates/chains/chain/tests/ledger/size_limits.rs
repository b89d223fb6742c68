//! Size limits that differ from the defaults.

use pawl_certificate::{Parameters, SizeLimits};
use pawl_chain::ledger::StateView;

use crate::node::*;

const LIMITS: SizeLimits = SizeLimits {
    max_block_transaction_bytes: 1 << 13,
    max_epoch_transactions: 1 << 14,
    max_checkpoint_transactions: 5,
};

fn create_node() -> Node {
    let mut node = Node::new(Limits::default());
    let parameters = Parameters { limits: LIMITS, ..create_genesis().parameters };
    assert_eq!(parameters.validate_ranges(2), Ok(()));
    node.dag.set_parameters(&parameters);
    node.ledger.set_parameters(2, &parameters).unwrap();
    node
}

#[test]
fn miners_and_verifiers_follow_max_block_transaction_bytes() {
    let mut node = create_node();
    let transfers = Vec::from_iter((0..60).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    let count = LIMITS.max_block_transaction_bytes as usize / transfers[0].get_byte_count();
    assert!(node.verify_body(&transfers[..count]).is_ok());
    assert!(node.verify_body(&transfers[..=count]).is_err());
    for transfer in &transfers {
        node.submit(transfer).unwrap();
    }
    assert_eq!(node.mine(), transfers[..count]);
}

#[test]
fn an_epoch_executes_max_epoch_transactions() {
    let mut node = create_node();
    let repeat_count = LIMITS.max_epoch_transactions as usize - 1;
    let mut body = vec![node.sign_transfer(1, 0, 2, 1); repeat_count];
    body.extend([1, 2].map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.extend(node.chain_id, 1, &body);
    assert_eq!(node.get_balance(2, StateView::Latest), BALANCE + 2);
    node.finalize_tip();
    assert_eq!(node.get_balance(2, StateView::Final), BALANCE + 2);
}

#[test]
fn a_checkpoint_ends_before_max_checkpoint_transactions() {
    let mut node = create_node();
    node.dag.set_parameters(&node.dag.get_parameters().to_version(3));
    let hashes = [0, 2, 4].map(|first_nonce| {
        let body = [0, 1].map(|offset| node.sign_transfer(1, first_nonce + offset, 2, 1));
        node.extend(node.dag.get_tip().hash, 1, &body)
    });
    let sibling = node.extend(hashes[1], 1, &[0, 1].map(|it| node.sign_transfer(1, it, 2, 1)));
    for (hash, expected) in [(hashes[2], hashes[1]), (sibling, sibling), (hashes[2], hashes[1])] {
        assert_eq!(node.dag.limit_checkpoint(&hash).unwrap().unwrap().hash, expected);
    }
}

#[test]
fn repeated_transactions_count_against_a_checkpoint_only_before_version_3() {
    let mut node = create_node();
    let body = [0, 1].map(|nonce| node.sign_transfer(1, nonce, 2, 1));
    let tip = (0..50).fold(node.chain_id, |parent, _| node.extend(parent, 1, &body));
    let limit = u64::from(LIMITS.max_checkpoint_transactions);
    assert_eq!(node.dag.limit_checkpoint(&tip).unwrap().unwrap().height, limit / 2);
    node.dag.set_parameters(&node.dag.get_parameters().to_version(3));
    assert_eq!(node.dag.limit_checkpoint(&tip).unwrap().unwrap().height, 16 * limit / 2);
}
