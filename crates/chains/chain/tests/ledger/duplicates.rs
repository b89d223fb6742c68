//! A transaction is verified, stored and executed once, however many blocks repeat it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use pawl_certificate::Hash;
use pawl_chain::{mempool::*, *};
use pawl_store::{StoreReader, Table};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::node::*;

const BODY_TABLES: [Table; 3] = [Table::Bodies, Table::BodyLayouts, Table::SegmentReferences];

fn sign_transfers(node: &Node, count: u64) -> Vec<Transaction> {
    (0..count).map(|nonce| node.sign_transfer(1, nonce, 2, 1)).collect()
}

fn count_body_bytes(node: &Node) -> usize {
    let rows =
        BODY_TABLES.iter().flat_map(|table| node.store.scan(*table, &[], usize::MAX).unwrap());
    rows.map(|(key, value)| key.len() + value.len()).sum()
}

#[test]
fn ten_concurrent_blocks_store_their_transfers_once() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 200);
    for length in (110..=200).step_by(10) {
        node.insert_block(node.chain_id, &[], &transfers[..length]);
    }
    let transfer_bytes: usize = transfers.iter().map(Transaction::get_byte_count).sum();
    assert!(count_body_bytes(&node) < transfer_bytes * 5 / 4);
}

#[test]
fn short_body_does_not_depend_on_a_long_segment() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 200);
    node.insert_block(node.chain_id, &[], &transfers);
    node.insert_block(node.chain_id, &[], &transfers[..12]);
    assert_eq!(node.count_rows(Table::BodyLayouts), 0);
}

#[test]
fn shared_bodies_survive_discards_and_restarts_and_leave_no_rows() {
    for seed in 0..8 {
        let (mut node, mut rng) = (Node::new(Limits::default()), ChaCha8Rng::seed_from_u64(seed));
        let transfers = sign_transfers(&node, 60);
        // Every later child of the genesis block is dead, and is kept only while it is pinned.
        node.extend(node.chain_id, 1, &[]);
        node.finalize_tip();
        let (mut blocks, mut max_layout_count) = (Vec::<(Hash, Vec<Transaction>)>::new(), 0);
        for _ in 0..100 {
            let length = rng.random_range(0..12);
            let body =
                Vec::from_iter((0..length).map(|_| transfers.choose(&mut rng).unwrap().clone()));
            blocks.push((node.insert_block(node.chain_id, &[], &body), body));
            blocks.retain(|_| rng.random_bool(0.85));
            node.dag.discard_dead_blocks(&Vec::from_iter(blocks.iter().map(|it| it.0))).unwrap();
            if rng.random_bool(0.1) {
                node.reopen();
            }
            for (hash, body) in &blocks {
                assert_eq!(node.dag.get_transactions(hash).unwrap().as_ref(), Some(body));
            }
            max_layout_count = max_layout_count.max(node.count_rows(Table::BodyLayouts));
        }
        assert!(max_layout_count > 3, "seed {seed} shares too few segments to show anything");
        node.dag.discard_dead_blocks(&[]).unwrap();
        assert_eq!(count_body_bytes(&node), 0);
    }
}

#[test]
fn missing_segment_is_reported_as_corruption() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 4);
    let hashes = [4, 3].map(|length| node.insert_block(node.chain_id, &[], &transfers[..length]));
    node.delete_rows(Table::Bodies);
    node.reopen();
    assert!(hashes.iter().all(|hash| node.dag.get_body(hash).unwrap_err().is_corruption()));
}

#[test]
fn missing_layout_is_reported_as_corruption() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 4);
    let hashes = [3, 4].map(|length| node.insert_block(node.chain_id, &[], &transfers[..length]));
    node.delete_rows(Table::BodyLayouts);
    node.reopen();
    assert!(node.dag.get_body(&hashes[1]).unwrap_err().is_corruption());
}

#[test]
fn body_leaves_only_distinct_unknown_transactions_for_the_verifier() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 4);
    let estimate_cost = |node: &Node, body: &[Transaction]| {
        node.mempool
            .get_index()
            .prepare_body(&node.dag, Some(&node.ledger), body.to_vec())
            .unwrap()
            .estimate_cost()
    };
    let signature_cost = estimate_cost(&node, &transfers[..1]);
    node.extend(node.chain_id, 1, &transfers[..1]);
    node.finalize_tip();
    node.extend(node.dag.get_tip().hash, 1, &transfers[1..2]);
    node.restart();
    node.submit_batch(&transfers[2..3], Origin::Peer);
    let conflicting = [node.sign_transfer(1, 0, 3, 1)];
    node.extend(node.dag.get_tip().hash, 1, &conflicting);
    assert_eq!(estimate_cost(&node, &[&transfers[..3], &conflicting].concat()), Duration::ZERO);
    assert_eq!(estimate_cost(&node, &[&transfers[..], &transfers].concat()), signature_cost);
}

#[test]
fn unfinalized_block_writes_at_most_one_row_until_finality_is_overdue() {
    let mut node = Node::new(Limits { latest_state_bytes: 64_000, ..Limits::default() });
    let transfers = sign_transfers(&node, 200);
    let tip =
        transfers.chunks(20).fold(node.chain_id, |tip, body| node.insert_block(tip, &[], body));
    let written_rows = node.store.written_rows.load(Relaxed);
    node.update();
    assert_eq!(node.store.written_rows.load(Relaxed) - written_rows, 10);
    // No block is executed before the next update.
    node.reopen();
    assert_eq!(node.get_balance(2, ledger::StateView::Latest), BALANCE + 200);
    for seconds in [0, 241] {
        node.dag.advance_clock(Duration::from_secs(seconds)).unwrap();
    }
    node.extend(tip, 1, &[]);
    assert_eq!(node.count_rows(Table::LatestTransactions), transfers.len());
}

#[test]
fn old_body_stays_decoded_until_finality_has_advanced() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 3);
    let hash = node.extend(node.chain_id, 1, &transfers[..1]);
    let is_decoded = |node: &Node| {
        let [first, second] = [(); 2].map(|()| node.dag.get_body(&hash).unwrap().unwrap());
        std::sync::Arc::ptr_eq(&first, &second)
    };
    // Two minutes pass.
    node.wait_blocks(240);
    node.extend(node.dag.get_tip().hash, 1, &transfers[1..2]);
    assert!(is_decoded(&node));
    for _ in 0..32 {
        node.mine();
        node.finalize_tip();
    }
    node.extend(node.dag.get_tip().hash, 1, &transfers[2..]);
    assert!(!is_decoded(&node));
}

#[test]
fn concurrent_blocks_at_most_triple_the_limit_of_a_saturated_miner() {
    let mut node = Node::new(Limits::default());
    let transfers = sign_transfers(&node, 200);
    node.submit_batch(&transfers, Origin::Peer);
    // One block a second arrives from miners that are all 20 blocks behind.
    let mut hashes = vec![node.chain_id; 20];
    for index in 0..200 {
        node.dag.advance_clock(Duration::from_secs(index as u64)).unwrap();
        hashes.push(node.insert_block(hashes[index], &[], &[]));
    }
    let limits = SelectionLimits { max_count: 16, ..SelectionLimits::NONE };
    node.mempool.set_selection_limits(Duration::from_secs(199), limits);
    assert_eq!(node.mine().len(), 48);
}
