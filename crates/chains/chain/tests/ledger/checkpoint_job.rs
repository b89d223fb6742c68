//! A job gives a large checkpoint the same result and rows as its execution on the calling thread.

use std::task::Poll;

use pawl_certificate::Hash;
use pawl_store::{Batch, Table};

use crate::{epoch_quota::create_transfers, node::*};

/// Returns a node whose latest state has a block of 2,048 transfers, and that block.
fn create_node() -> (Node, Hash) {
    let mut node = Node::new(Limits::default());
    node.extend(node.chain_id, 1, &create_transfers(&node, 1, 0..2048));
    let pivot = node.dag.get_tip().hash;
    (node, pivot)
}

fn list_final_rows(node: &mut Node, pivot: &Hash) -> Vec<(u8, Vec<u8>, Option<Vec<u8>>)> {
    let mut batch = Batch::default();
    node.ledger.finalize(&node.dag, 1, pivot, None, &mut batch).unwrap();
    let index_rows = batch.writes.iter().filter(|it| it.table == Table::TransactionIndex);
    assert_eq!(index_rows.count(), 2048);
    let rows = batch.writes.into_iter();
    rows.map(|it| (it.table as u8, it.key.to_vec(), it.value.map(|it| it.to_vec()))).collect()
}

#[test]
fn job_has_the_result_and_the_rows_of_a_direct_execution() {
    let ((mut node, pivot), (mut reference, reference_pivot)) = (create_node(), create_node());
    assert!(node.ledger.poll_execution(&node.dag, &pivot).unwrap().is_pending());
    let job = node.ledger.take_checkpoint_job().unwrap();
    assert!(node.ledger.poll_execution(&node.dag, &pivot).unwrap().is_pending());
    assert!(node.ledger.take_checkpoint_job().is_none());
    node.ledger.complete_checkpoint_job(job.prepare_checkpoint());
    let expected = reference.ledger.execute(&reference.dag, &reference_pivot).unwrap();
    assert_eq!(node.ledger.poll_execution(&node.dag, &pivot).unwrap(), Poll::Ready(expected));
    assert!(
        list_final_rows(&mut node, &pivot) == list_final_rows(&mut reference, &reference_pivot)
    );
}

#[test]
fn result_for_a_height_that_has_become_final_is_discarded() {
    let (mut node, pivot) = create_node();
    assert!(node.ledger.poll_execution(&node.dag, &pivot).unwrap().is_pending());
    let job = node.ledger.take_checkpoint_job().unwrap();
    node.finalize(pivot, None);
    node.ledger.complete_checkpoint_job(job.prepare_checkpoint());
    assert_eq!(node.ledger.execute(&node.dag, &pivot).unwrap().receipt_count, 0);
}
