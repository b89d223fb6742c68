//! Admission, selection and recovery of transfers.

use std::sync::atomic::Ordering::Relaxed;

use pawl_certificate::Hash;
use pawl_chain::{ledger::*, mempool::*, *};
use pawl_store::{StoreReader, Table};

use crate::node::*;

fn create_node() -> Node {
    Node::new(Limits::default())
}

#[track_caller]
pub fn assert_refused(result: Result<Admission, TransactionError>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

fn start_search(node: &Node, recipient: u64) -> TransferSearch {
    TransferSearch::new(&node.mempool, &node.ledger, get_address(recipient)).unwrap()
}

fn finish_search(
    node: &Node,
    search: TransferSearch,
    limit: usize,
) -> Vec<(TransactionState, Transaction)> {
    let search = search.read_bodies(&dag::DagReader(&*node.store)).unwrap();
    search.list_transfers(&node.mempool, &node.ledger, limit).unwrap()
}

#[test]
fn search_reads_bodies_only_from_its_snapshot_and_reports_the_states_at_its_end() {
    let mut node = create_node();
    let transfers =
        Vec::from_iter((0..6).map(|nonce| node.sign_transfer(1, nonce, 2 + nonce % 2, 1)));
    node.submit_batch(&transfers[..2], Origin::Client);
    node.mine();
    node.submit_batch(&transfers[2..], Origin::Client);
    let expected = [2, 4].map(|index| (TransactionState::Pending, transfers[index].clone()));
    assert_eq!(
        start_search(&node, 2).list_transfers(&node.mempool, &node.ledger, 10).unwrap(),
        expected
    );
    assert_eq!(finish_search(&node, start_search(&node, 2), 2), expected);
    assert_eq!(finish_search(&node, start_search(&node, 2), 10)[2].1, transfers[0]);

    let search = start_search(&node, 2);
    node.finalize_tip();
    node.mine();
    let state = TransactionState::Mined { block_hash: node.dag.get_tip().hash };
    assert_eq!(finish_search(&node, search, 10), expected.map(|(_, transfer)| (state, transfer)));
    node.finalize_tip();
    assert!(start_search(&node, 2).is_empty());
}

#[test]
fn transfer_goes_from_pending_to_mined_to_final() {
    let mut node = create_node();
    let transfer = node.sign_transfer(1, 0, 2, 10);
    let list_transfers = |node: &Node| finish_search(node, start_search(node, 2), 10);
    assert_eq!(node.submit(&transfer), Ok(Admission::Added));
    assert_eq!(list_transfers(&node), [(TransactionState::Pending, transfer.clone())]);
    assert_eq!(node.mempool.get_next_nonce(&node.ledger, &get_address(1)), Ok(1));

    node.mine();
    let state = TransactionState::Mined { block_hash: node.dag.get_tip().hash };
    assert_eq!(list_transfers(&node), [(state, transfer.clone())]);
    let short_id = u64::from_be_bytes(*transfer.get_hash().0.first_chunk().unwrap());
    assert_eq!(
        node.mempool.get_index().find_by_short_id(&node.dag, short_id),
        Some(transfer.clone())
    );
    assert_eq!(node.mempool.get_index().find_by_short_id(&node.dag, short_id - 1), None);
    assert_eq!(node.get_balance(2, StateView::Latest), BALANCE + 10);
    assert_eq!(node.get_balance(2, StateView::Final), BALANCE);
    assert_eq!(node.submit(&transfer), Ok(Admission::Known));

    node.finalize_tip();
    let state = TransactionState::Final { checkpoint_height: 1, receipt_index: Some(0) };
    assert_eq!(node.get_state(&transfer), Some(state));
    assert_eq!(node.submit(&transfer), Ok(Admission::Known));
    assert_eq!(list_transfers(&node), []);
    assert_eq!(node.count_rows(Table::ClientTransactions), 0);
}

#[test]
fn nonces_that_arrive_in_reverse_are_mined_in_order() {
    let mut node = create_node();
    let transfers: Vec<_> = (0..5).map(|nonce| node.sign_transfer(1, nonce, 2, 1)).collect();
    for transfer in transfers[1..].iter().rev() {
        assert_eq!(node.submit(transfer), Ok(Admission::Added));
    }
    assert_eq!(node.mine(), []);
    node.submit(&transfers[0]).unwrap();
    assert_eq!(node.mine(), transfers);
}

#[test]
fn transaction_that_is_included_early_and_skipped_is_mined_again() {
    let mut node = create_node();
    let transfers = [node.sign_transfer(1, 0, 2, 1), node.sign_transfer(1, 1, 2, 1)];
    node.extend(node.chain_id, 1, &transfers[1..]);
    node.finalize_tip();
    assert_eq!(node.get_state(&transfers[1]), Some(TransactionState::Pending));
    node.submit(&transfers[0]).unwrap();
    assert_eq!(node.mine(), transfers);
}

#[test]
fn payment_may_spend_a_pending_or_mined_transfer() {
    let mut node = create_node();
    assert_refused(node.submit(&node.sign_transfer(50, 0, 51, 7)), "available balance 0");
    let chain = [(1, 50), (50, 51), (51, 2)].map(|(from, to)| node.sign_transfer(from, 0, to, 7));
    node.submit(&chain[0]).unwrap();
    node.mine();
    node.submit(&chain[1]).unwrap();
    node.submit(&chain[2]).unwrap();
    assert_eq!(node.mine(), chain[1..]);
}

#[test]
fn emptied_account_may_only_cancel_its_nonces() {
    let mut node = create_node();
    node.submit(&node.sign_transfer(1, 0, 2, BALANCE)).unwrap();
    assert_eq!(node.mine().len(), 1);
    assert_refused(node.submit(&node.sign_transfer(1, 1, 2, 0)), "balance is 0");
    assert_refused(node.submit(&node.sign_transfer(1, 1, 1, 1)), "available balance 0");
    assert_refused(node.submit(&node.sign_transfer(50, 0, 50, 0)), "balance is 0");
    let cancellations = [1, 2].map(|nonce| node.sign_transfer(1, nonce, 1, 0));
    cancellations.iter().rev().for_each(|it| _ = node.submit(it).unwrap());
    assert_eq!(node.mine(), cancellations);
}

#[test]
fn refusals_name_their_cause() {
    let mut node = create_node();
    node.submit(&node.sign_transfer(1, 0, 2, 600)).unwrap();
    assert_refused(node.submit(&node.sign_transfer(1, 1, 2, 600)), "available balance 400");
    assert_refused(node.submit(&node.sign_transfer(1, 1, 2, u64::MAX)), "available balance 400");
    assert_refused(node.submit(&node.sign_transfer(1, 0, 3, 1)), "conflicts and is pending");
    assert_refused(node.submit(&node.sign_transfer(50, 0, 3, 0)), "balance is 0");
    node.submit(&node.sign_transfer(1, u64::MAX, 2, 1)).unwrap();
    assert_eq!(node.mine().len(), 1);
    assert_refused(node.submit(&node.sign_transfer(1, 0, 3, 1)), "next nonce is 1");
}

#[test]
fn invalid_signature_fails_alone_in_a_batch_and_invalidates_a_body() {
    let mut node = create_node();
    let mut transfers: Vec<_> = (0..4).map(|nonce| node.sign_transfer(1, nonce, 2, 1)).collect();
    let action = transfers[2].get_body().action.clone();
    transfers[2] = AccountKey::derive_test_key(1).sign_transaction(&Hash::ZERO, 2, action);
    assert!(matches!(node.verify_body(&transfers), Err(TransactionError::Invalid(_))));
    let mut results = node.submit_batch(&transfers, Origin::Peer);
    assert_refused(results.remove(2), "signature does not match");
    assert_eq!(results, [const { Ok(Admission::Added) }; 3]);
    let mut results = create_node().submit_batch(&transfers, Origin::Client);
    assert_refused(results.remove(2), "signature does not match");
    assert_eq!(results, [const { Ok(Admission::Added) }; 3]);
    assert!(node.verify_body(&transfers).is_err());
}

#[test]
fn blocks_stay_within_the_size_limit() {
    let mut node = create_node();
    let transfers: Vec<_> = (0..14_000).map(|nonce| node.sign_transfer(1, nonce, 1, 0)).collect();
    assert!(node.verify_body(&transfers).unwrap_err().to_string().contains("size in bytes"));
    node.observe_body(&transfers);
    let max_bytes = node.dag.get_parameters().limits.max_block_transaction_bytes as usize;
    let count = max_bytes / transfers[0].get_byte_count();
    assert_eq!(node.mine(), transfers[..count]);
    assert_eq!(node.mine(), transfers[count..]);
}

#[test]
fn checkpoint_holds_a_limited_number_of_transactions_but_at_least_one_epoch() {
    let mut node = create_node();
    let body = vec![
        node.sign_transfer(1, 0, 2, 1);
        Parameters::DEFAULT.limits.max_checkpoint_transactions as usize / 8
    ];
    let mut blocks = vec![node.chain_id];
    for _ in 0..9 {
        blocks.push(node.insert_block(*blocks.last().unwrap(), &[], &body));
    }
    let merger = node.insert_block(node.chain_id, &blocks[9..], &[]);
    let get_limit = |hash| node.dag.limit_checkpoint(hash).unwrap().unwrap().hash;
    assert_eq!(get_limit(&blocks[9]), blocks[8]);
    assert_eq!(get_limit(&merger), merger);
}

#[test]
fn blocked_transactions_leave_capacity_for_the_one_that_closes_the_gap() {
    let mut node = Node::new(SMALL_LIMITS);
    let mut fill = |sender, first_nonce| {
        let mut results =
            (first_nonce..100).map(|nonce| node.submit(&node.sign_transfer(sender, nonce, 2, 1)));
        results.position(|result| result == Err(TransactionError::MempoolFull)).unwrap()
    };
    assert_eq!(fill(1, 1), 8);
    assert_eq!(fill(1, 0), 8);
    assert_eq!(node.mine().len(), 8);
    assert_eq!(node.mine(), [node.sign_transfer(1, 8, 2, 1)]);
}

#[test]
fn distant_nonces_leave_capacity_for_those_near_the_gap() {
    let mut node = Node::new(Limits { mempool_bytes: 64_000, ..SMALL_LIMITS });
    let mut count_admitted = |nonces: Vec<u64>| {
        let transfers =
            Vec::from_iter(nonces.iter().map(|&nonce| node.sign_transfer(1, nonce, 2, 1)));
        let results = node.submit_batch(&transfers, Origin::Peer);
        results.iter().filter(|result| result.is_ok()).count()
    };
    assert_eq!(count_admitted((100_000..100_200).collect()), 128);
    assert_eq!(count_admitted((0..20).rev().collect()), 20);
    // A submission in nonce order is ready as a whole, whatever the distance of its last nonce.
    assert_eq!(count_admitted((20..60).collect()), 40);
    assert_eq!(node.mine().len(), 60);
}

#[test]
fn blocked_transactions_expire_when_they_take_up_capacity() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers = Vec::from_iter((1..5).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.submit_batch(&transfers, Origin::Peer);
    node.wait_blocks(7000);
    assert_eq!(node.mempool.count_pending_transactions(), 4);
    node.wait_blocks(301);
    assert_eq!(node.mempool.count_pending_transactions(), 0);
}

#[test]
fn discarded_transfers_are_mined_again_although_the_mempool_is_full() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers: Vec<_> = (0..208).map(|nonce| node.sign_transfer(1, nonce, 2, 1)).collect();
    transfers[..200].chunks(1).fold(node.chain_id, |parent, body| node.extend(parent, 1, body));
    for transfer in &transfers[200..] {
        node.submit(transfer).unwrap();
    }
    assert_eq!(node.submit(&node.sign_transfer(1, 208, 2, 1)), Err(TransactionError::MempoolFull));
    let old_tip = node.dag.get_tip().hash;
    node.extend(node.chain_id, 201, &[]);
    node.finalize_tip();
    assert_eq!(node.dag.get_status(&old_tip), Ok(None));
    assert!(
        transfers
            .iter()
            .all(|transfer| node.get_state(transfer) == Some(TransactionState::Pending))
    );

    let mined: Vec<_> = (0..40).flat_map(|_| node.mine()).collect();
    assert_eq!(mined, transfers);
    assert_eq!(node.count_rows(Table::OverflowTransactions), 0);
    assert_eq!(node.count_rows(Table::DisplacedTransactions), 0);
}

#[test]
fn one_side_of_a_double_spend_becomes_final_and_the_other_fails() {
    let mut node = create_node();
    let (deposit, conflicting) =
        (node.sign_transfer(1, 0, 2, 900), node.sign_transfer(1, 0, 3, 900));
    node.submit(&deposit).unwrap();
    node.mine();
    node.extend(node.chain_id, 2, std::slice::from_ref(&conflicting));
    assert_eq!(node.get_state(&deposit), Some(TransactionState::Pending));
    node.mine();
    node.finalize_tip();
    node.restart();
    assert!(node.is_final(&conflicting));
    assert_eq!(node.get_state(&deposit), Some(TransactionState::Failed));
    assert_eq!(node.get_balance(2, StateView::Final), BALANCE);
}

#[test]
fn client_transactions_survive_a_restart() {
    let mut node = create_node();
    let transfers = [node.sign_transfer(1, 0, 2, 1), node.sign_transfer(1, 1, 2, 1)];
    node.submit_batch(&transfers[..1], Origin::Peer);
    assert_eq!(node.submit(&transfers[0]), Ok(Admission::Known));
    node.submit(&transfers[1]).unwrap();
    node.submit(&transfers[1]).unwrap();
    assert_eq!(node.count_rows(Table::ClientTransactions), 2);
    node.restart();
    assert_eq!(node.mine(), transfers);
}

#[test]
fn client_transaction_that_is_already_mined_survives_its_block_and_a_restart() {
    let mut node = create_node();
    let transfers = [node.sign_transfer(1, 0, 2, 1)];
    node.extend(node.chain_id, 1, &transfers);
    for _ in 0..2 {
        assert_eq!(node.submit(&transfers[0]), Ok(Admission::Known));
    }
    assert_eq!(node.count_rows(Table::ClientTransactions), 1);
    node.extend(node.chain_id, 3, &[]);
    node.finalize_tip();
    node.restart();
    assert_eq!(node.mine(), transfers);
}

#[test]
fn repeated_mined_transactions_do_not_grow_the_client_queue_without_limit() {
    let mut node = create_node();
    let transfers = Vec::from_iter((0..4100).map(|nonce| node.sign_transfer(1, nonce, 2, 0)));
    node.extend(node.chain_id, 1, &transfers);
    for _ in 0..2 {
        let results = node.submit_batch(&transfers, Origin::Client);
        assert!(results.iter().all(|result| *result == Ok(Admission::Known)));
        node.restart();
    }
    // An entry is a transaction and a height.
    let rows = StoreReader::scan(&*node.store, Table::ClientTransactions, &[], usize::MAX).unwrap();
    let byte_count: usize = rows.iter().map(|(_, value)| value.len()).sum();
    assert_eq!(byte_count, transfers.len() * (transfers[0].get_byte_count() + 8));
    node.finalize_tip();
    assert_eq!(node.submit(&transfers[4096]), Ok(Admission::Known));
    assert_eq!(node.count_rows(Table::ClientTransactionIndex), 0);
    assert_eq!(node.count_rows(Table::ClientTransactions), 0);
}

#[test]
fn side_branch_that_is_discarded_after_a_restart_is_mined_again() {
    let mut node = create_node();
    let transfers = [node.sign_transfer(1, 0, 2, 1)];
    node.extend(node.chain_id, 3, &[]);
    node.extend(node.chain_id, 2, &transfers);
    node.restart();
    node.finalize_tip();
    assert_eq!(node.mine(), transfers);
}

#[test]
fn miner_does_not_repeat_what_its_references_contain() {
    let mut node = create_node();
    let transfers = [node.sign_transfer(1, 0, 2, 1), node.sign_transfer(1, 1, 2, 1)];
    node.extend(node.chain_id, 3, &[]);
    node.extend(node.chain_id, 2, &transfers[..1]);
    node.submit(&transfers[1]).unwrap();
    assert_eq!(node.mine(), transfers[1..]);
    assert_eq!(node.mempool.count_pending_transactions(), 0);
}

#[test]
fn stale_transactions_are_the_applicable_ones_and_then_the_blocked_ones() {
    let mut node = create_node();
    let transfers = [1, 0, 3, 2].map(|nonce| node.sign_transfer(1, nonce, 2, 1));
    node.submit_batch(&transfers[..3], Origin::Peer);
    assert_eq!(node.mempool.collect_stale_transactions(10), []);
    node.submit(&transfers[3]).unwrap();
    assert_eq!(
        node.mempool.collect_stale_transactions(10),
        [1, 0, 2].map(|index| transfers[index].clone())
    );
    assert_eq!(node.mempool.collect_stale_transactions(1), [transfers[1].clone()]);
}

#[test]
fn pause_spills_the_latest_state_and_a_restart_continues_from_it() {
    let mut node = Node::new(SMALL_LIMITS);
    for nonce in 0..300 {
        let transfer = node.sign_transfer(1, nonce, 2, 1);
        node.submit(&transfer).unwrap();
        assert_eq!(node.mine(), [transfer]);
    }
    assert!(node.count_rows(Table::LatestTransactions) > 295);
    let written_rows = node.store.written_rows.load(Relaxed);
    node.restart();
    assert!(node.store.written_rows.load(Relaxed) - written_rows < 10);
    assert_eq!(node.get_balance(2, StateView::Latest), BALANCE + 300);
    assert_eq!(node.mine(), []);
    node.finalize_tip();
    for table in [Table::LatestRecords, Table::LatestBlocks, Table::ClientTransactions] {
        assert_eq!(node.count_rows(table), 0);
    }
}

#[test]
fn transfers_behind_a_stake_transaction_that_is_skipped_cannot_fill_the_mempool() {
    let mut node = Node::new(SMALL_LIMITS);
    let unlocks = (0..2).map(|nonce| node.sign(0, nonce, create_unlock(0)));
    let transfers = (2..20).map(|nonce| node.sign_transfer(0, nonce, 1, 1));
    let transactions: Vec<_> = unlocks.chain(transfers).collect();
    node.submit_batch(&transactions, Origin::Peer);
    node.mine();
    for nonce in 0..4 {
        assert_eq!(node.submit(&node.sign_transfer(1, nonce, 2, 1)), Ok(Admission::Added));
    }
}

#[test]
fn transfers_whose_funds_a_conflicting_one_spent_do_not_keep_the_mempool_full() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers: Vec<_> = (0..20).map(|nonce| node.sign_transfer(1, nonce, 2, 1)).collect();
    node.submit_batch(&transfers, Origin::Peer);
    node.extend(node.chain_id, 1, &[node.sign_transfer(1, 0, 2, BALANCE)]);
    let others: Vec<_> = (0..8).map(|nonce| node.sign_transfer(3, nonce, 2, 1)).collect();
    node.submit_batch(&others, Origin::Peer);
    assert_eq!(node.mine(), others);
}

#[test]
fn one_block_takes_all_transfers_of_two_accounts_that_fund_each_other() {
    let mut node = Node::new(Limits::default());
    // Each transfer after the first needs the one before it. The second account has the worse rank.
    let accounts = [1, ACCOUNT_COUNT];
    for index in 0..40 {
        let (sender, recipient) = (accounts[index % 2], accounts[1 - index % 2]);
        node.submit(&node.sign_transfer(sender, index as u64 / 2, recipient, BALANCE)).unwrap();
    }
    assert_eq!(node.mine().len(), 40);
}
