//! No step of the ledger grows with the unfinalized transfers. Rule L13.

use std::sync::atomic::Ordering::Relaxed;

use pawl_certificate::Hash;
use pawl_chain::{Transaction, ledger::StateView};

use crate::{epoch_quota::create_transfers, node::*};

const SENDER: u64 = 100;
const BODY_LENGTH: u64 = 50;
const BLOCK_COUNT: u64 = 100;
/// The backlog has this many transfers, and each is a row of the store.
const BACKLOG_LENGTH: usize = (BLOCK_COUNT * BODY_LENGTH) as usize;
const MAX_STEP_ROWS: usize = BACKLOG_LENGTH / 10;

/// Returns a node whose latest state is in the store, and whose slices hold one block.
fn create_node() -> Node {
    Node::new(Limits { latest_state_bytes: 2000, ..Limits::default() })
}

/// Mines an empty block, one with `first_body`, and the backlog. Returns the empty one.
fn mine_backlog(node: &mut Node, first_body: &[Transaction]) -> Hash {
    let pivot = node.extend(node.dag.get_tip().hash, 1, &[]);
    let mut tip = node.extend(pivot, 1, first_body);
    for body in
        create_transfers(node, SENDER, 0..BACKLOG_LENGTH as u64).chunks(BODY_LENGTH as usize)
    {
        tip = node.extend(tip, 1, body);
    }
    pivot
}

fn count_written_rows(node: &mut Node, step: impl FnOnce(&mut Node)) -> usize {
    let start_count = node.store.written_rows.load(Relaxed);
    step(node);
    node.store.written_rows.load(Relaxed) - start_count
}

/// Runs `first_step`, and then slices until the update is complete. Returns the rows of all steps.
fn run_bounded_steps(node: &mut Node, first_step: impl FnOnce(&mut Node)) -> usize {
    let mut row_counts = vec![count_written_rows(node, first_step)];
    while row_counts.len() == 1 || node.mempool.is_recovering() {
        let run_slice = |it: &mut Node| it.mempool.update_slice(&it.dag, &mut it.ledger).unwrap();
        row_counts.push(count_written_rows(node, run_slice));
    }
    let max_count = *row_counts.iter().max().unwrap();
    assert!(max_count <= MAX_STEP_ROWS, "one step has written {max_count} rows");
    row_counts.iter().sum()
}

/// Ends the term at `pivot`, with key 0 seated if `is_seated`. Returns the rows of all steps.
fn run_handoff(node: &mut Node, pivot: Hash, is_seated: bool) -> usize {
    let handoff = create_handoff(Vec::from_iter(is_seated.then(|| get_public_key(0))), Vec::new());
    let row_count = run_bounded_steps(node, |node| drop(node.finalize(pivot, Some(&handoff))));
    assert_eq!(get_latest_nonce(node), BACKLOG_LENGTH as u64);
    row_count
}

fn get_latest_nonce(node: &Node) -> u64 {
    node.ledger.get_account(&get_address(SENDER), StateView::Latest).unwrap().nonce
}

/// Returns a node at whose next handoff the stake of key 1, which account 1 owns, is released.
fn prepare_release() -> Node {
    let mut node = create_node();
    node.submit(&node.sign(1, 0, create_lock(1, 1, MINIMUM_STAKE))).unwrap();
    node.mine();
    node.submit(&node.sign(1, 1, create_unlock(1))).unwrap();
    node.mine();
    node.finalize_tip();
    assert_eq!(node.get_balance(1, StateView::Final), BALANCE - MINIMUM_STAKE);
    node
}

#[test]
fn handoff_executes_no_block_again_for_the_lock_of_a_new_key() {
    let mut node = create_node();
    let lock = node.sign(1, 0, create_lock(1, 1, MINIMUM_STAKE));
    let pivot = mine_backlog(&mut node, &[lock]);
    assert!(run_handoff(&mut node, pivot, true) <= MAX_STEP_ROWS);
}

#[test]
fn handoff_executes_no_block_again_for_a_release_to_an_idle_account() {
    let mut node = prepare_release();
    let pivot = mine_backlog(&mut node, &[]);
    assert!(run_handoff(&mut node, pivot, false) <= MAX_STEP_ROWS);
    assert_eq!(node.get_balance(1, StateView::Latest), BALANCE);
}

#[test]
fn handoff_that_alters_an_unlock_executes_the_backlog_in_slices() {
    let mut node = create_node();
    let unlock = node.sign(0, 0, create_unlock(0));
    let pivot = mine_backlog(&mut node, &[unlock]);
    run_handoff(&mut node, pivot, true);
    let stake = node.ledger.get_stake(&get_public_key(0), StateView::Latest).unwrap().unwrap();
    assert_eq!((stake.unlocked_term, stake.last_seated_term), (Some(1), Some(1)));
}

#[test]
fn release_that_funds_a_skipped_transfer_executes_the_backlog_in_slices() {
    let mut node = prepare_release();
    let transfer = node.sign_transfer(1, 2, 2, BALANCE);
    let pivot = mine_backlog(&mut node, &[transfer]);
    assert_eq!(node.get_balance(2, StateView::Latest), BALANCE);
    run_handoff(&mut node, pivot, false);
    assert_eq!(node.get_balance(2, StateView::Latest), 2 * BALANCE);
}

#[test]
fn stale_blocks_stay_stale_after_a_restart() {
    let mut node = create_node();
    let unlock = node.sign(0, 0, create_unlock(0));
    let pivot = mine_backlog(&mut node, &[unlock]);
    node.finalize(pivot, Some(&create_handoff(Vec::new(), Vec::new())));
    node.restart();
    let stake = node.ledger.get_stake(&get_public_key(0), StateView::Latest).unwrap().unwrap();
    assert_eq!(stake.unlocked_term, Some(1));
}

#[test]
fn reorg_and_checkpoint_on_another_branch_undo_the_backlog_in_slices() {
    for is_finalized in [false, true] {
        let mut node = create_node();
        let parent = mine_backlog(&mut node, &[]);
        let fork_length = if is_finalized { 1 } else { BLOCK_COUNT + 2 };
        let transfer = [node.sign_transfer(1, 0, 2, 1)];
        let first = node.insert_block(parent, &[], &transfer);
        (1..fork_length).fold(first, |parent, _| node.insert_block(parent, &[], &[]));
        run_bounded_steps(&mut node, |node| drop(is_finalized.then(|| node.finalize(first, None))));
        assert_eq!(get_latest_nonce(&node), 0);
        assert_eq!(node.mempool.count_pending_transactions(), BACKLOG_LENGTH);
    }
}
