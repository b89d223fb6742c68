//! An acknowledged transaction that can take effect is mined, by whichever path it returns.

use std::ops::Range;

use pawl_chain::{Transaction, mempool::*};
use pawl_store::Table;

use crate::{epoch_quota::create_transfers, mempool::assert_refused, node::*};

/// More than one step of the reload of the client queue.
const BACKLOG_LENGTH: u64 = 17_000;

/// Returns a transfer with nonce 1 that exceeds its sender's balance, and its replacement.
fn submit_replacement(node: &mut Node) -> [Transaction; 2] {
    let [first, replaced] = [0, 1].map(|nonce| node.sign_transfer(1, nonce, 2, 600));
    node.submit(&replaced).unwrap();
    node.submit(&first).unwrap();
    assert_eq!(node.mine(), [first]);
    node.finalize_tip();
    let replacement = node.sign_transfer(1, 1, 2, 5);
    assert_eq!(node.submit(&replacement), Ok(Admission::Added));
    [replaced, replacement]
}

#[test]
fn replacement_is_mined_after_a_restart() {
    for has_funding in [false, true] {
        let mut node = Node::new(Limits::default());
        let [replaced, replacement] = submit_replacement(&mut node);
        if has_funding {
            node.extend(node.dag.get_tip().hash, 1, &[node.sign_transfer(3, 0, 1, 600)]);
        }
        node.restart();
        assert_eq!(node.mine(), [replacement]);
        node.finalize_tip();
        assert_eq!(node.get_state(&replaced), Some(TransactionState::Failed));
        assert_eq!(node.mempool.count_pending_transactions(), 0);
    }
}

#[test]
fn replaced_transaction_is_acknowledged_again_until_it_has_failed() {
    let mut node = Node::new(Limits::default());
    let [replaced, replacement] = submit_replacement(&mut node);
    assert_eq!(node.submit(&replaced), Ok(Admission::Known));
    assert_eq!(node.mine(), [replacement]);
    assert_eq!(node.submit(&replaced), Ok(Admission::Known));
    node.finalize(node.dag.get_tip().hash, None);
    assert_refused(node.submit(&replaced), "next nonce is 2");
}

/// Release 0.3.0 kept a replaced transaction only in the client queue.
#[test]
fn replacement_is_mined_from_a_store_without_the_overflow_row_of_the_replaced_transaction() {
    let mut node = Node::new(Limits::default());
    let [_, replacement] = submit_replacement(&mut node);
    node.delete_rows(Table::OverflowTransactions);
    node.restart();
    assert_eq!(node.mine(), [replacement]);
}

#[test]
fn update_is_incomplete_until_the_whole_client_queue_is_reloaded() {
    let mut node = Node::new(Limits::default());
    let payment = node.sign_transfer(0, 0, 2, 1);
    node.submit(&payment).unwrap();
    let backlog = create_transfers(&node, 1, 0..BACKLOG_LENGTH);
    // A pending transaction is acknowledged without a check of its signature.
    node.observe_body(&backlog);
    assert!(node.submit_batch(&backlog, Origin::Client).iter().all(Result::is_ok));
    for is_sliced in [false, true] {
        node.reopen();
        let update = if is_sliced { Mempool::update_slice } else { Mempool::update };
        update(&mut node.mempool, &node.dag, &mut node.ledger).unwrap();
        assert_eq!(node.mempool.is_recovering(), is_sliced);
        while node.mempool.is_recovering() {
            update(&mut node.mempool, &node.dag, &mut node.ledger).unwrap();
        }
        assert_eq!(node.get_state(&payment), Some(TransactionState::Pending));
        assert_eq!(node.get_next_nonce(0), 1);
    }
}

#[test]
fn transfer_is_relayed_and_mined_after_a_reorg_frees_its_nonce() {
    let mut node = Node::new(Limits::default());
    let transfer = node.sign_transfer(1, 0, 3, 1);
    node.submit(&transfer).unwrap();
    let fork_body = [node.sign_transfer(2, 0, 1, 100), node.sign_transfer(1, 0, 3, BALANCE + 100)];
    node.extend(node.chain_id, 1, &fork_body);
    node.extend(node.chain_id, 2, &[node.sign_transfer(2, 0, 3, 7)]);
    node.finalize_tip();
    assert!(node.mempool.take_restored_transactions().contains(&transfer));
    assert_eq!(node.mine(), [transfer]);
}

#[test]
fn released_stake_is_spendable_while_its_owner_has_a_pending_transaction() {
    let mut node = Node::new(Limits::default());
    node.submit(&node.sign(0, 0, create_unlock(0))).unwrap();
    node.submit(&node.sign_transfer(0, 9, 1, 1)).unwrap();
    for _ in 0..=EVIDENCE_TERMS {
        node.end_term(&[], &[]);
    }
    let transfer = node.sign_transfer(0, 1, 1, BALANCE + 500);
    assert_eq!(node.submit(&transfer), Ok(Admission::Added));
    assert_eq!(node.mine(), [transfer]);
}

#[test]
fn catching_up_expires_no_transaction() {
    let mut node = Node::new(SMALL_LIMITS);
    node.wait_blocks(7300);
    let transfers = Vec::from_iter((0..5).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.submit_batch(&transfers[1..], Origin::Client);
    node.extend(node.dag.get_tip().hash, 7300, &[]);
    node.finalize_tip();
    node.submit(&transfers[0]).unwrap();
    assert_eq!(node.mine(), transfers);
}

/// Fills the mempool with transfers of a better rank than any of account 50, which gets 15 units.
/// Returns the node and the evicted transfers of that account, with the nonces 0 to 2.
fn create_node_with_evictions() -> (Node, Vec<Transaction>) {
    let mut node = Node::new(SMALL_LIMITS);
    let funding = [node.sign_transfer(0, 0, 50, 15), node.sign_transfer(0, 1, 51, 1)];
    node.extend(node.chain_id, 1, &funding);
    // This transfer has the worst rank, and so gets the only reservation.
    node.submit_batch(&[node.sign_transfer(51, 0, 0, 1)], Origin::Peer);
    let evicted = Vec::from_iter((0..3).map(|nonce| node.sign_transfer(50, nonce, 0, 1)));
    node.submit_batch(&evicted, Origin::Client);
    let others = (0..8).map(|index| node.sign_transfer(1 + index % 4, index / 4, 0, 1));
    node.submit_batch(&Vec::from_iter(others), Origin::Peer);
    assert_eq!(node.count_rows(Table::OverflowTransactions), evicted.len());
    (node, evicted)
}

#[test]
fn evicted_transfer_is_not_replaced() {
    let (mut node, evicted) = create_node_with_evictions();
    // The restart frees the memory, and the overflow table returns to it only with the first update.
    node.reopen();
    node.finalize(node.dag.get_tip().hash, None);
    assert_refused(node.submit(&node.sign_transfer(50, 0, 0, 2)), "conflicts and is pending");
    assert_eq!(node.mine(), evicted);
}

#[test]
fn next_nonce_follows_transactions_that_alternate_between_memory_and_the_overflow_table() {
    let mut node = Node::new(Limits::default());
    // A blocked transaction that costs a pairing has no capacity beyond 256 of them.
    let lock = create_lock(1, 1, MINIMUM_STAKE);
    node.observe_body(&Vec::from_iter((1..=256).map(|nonce| node.sign(2, nonce, lock.clone()))));
    let transactions = (0..7).map(|nonce| match nonce % 2 {
        0 => node.sign_transfer(1, nonce, 2, 1),
        _ => node.sign(1, nonce, lock.clone()),
    });
    node.observe_body(&Vec::from_iter(transactions));
    assert_eq!(node.count_rows(Table::OverflowTransactions), 2);
    assert_eq!(node.get_next_nonce(1), 7);
}

#[test]
fn acknowledged_transfer_behind_a_nonce_gap_is_kept_until_it_is_final() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers = Vec::from_iter((0..5).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.submit_batch(&transfers[1..], Origin::Client);
    node.wait_blocks(7301);
    node.submit(&transfers[0]).unwrap();
    assert_eq!(node.mine().len(), transfers.len());
}

#[test]
fn blocked_transfers_do_not_expire_after_a_restart_or_a_reorg() {
    for has_reorg in [false, true] {
        let mut node = Node::new(SMALL_LIMITS);
        let transfers = Vec::from_iter((0..6).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
        node.submit_batch(&transfers[1..], Origin::Client);
        if has_reorg {
            node.extend(node.chain_id, 1, &transfers);
            node.extend(node.chain_id, 2, &[node.sign_transfer(1, 0, 3, BALANCE)]);
        } else {
            node.restart();
        }
        node.wait_blocks(7400);
        node.finalize_tip();
        let prerequisite =
            if has_reorg { node.sign_transfer(3, 0, 1, 10) } else { transfers[0].clone() };
        node.extend(node.dag.get_tip().hash, 1, &[prerequisite]);
        assert_eq!(node.mine(), transfers[1..], "has_reorg: {has_reorg}");
    }
}

#[test]
fn flood_of_blocked_transfers_has_bounded_storage_and_spares_other_senders() {
    let mut node = Node::new(SMALL_LIMITS);
    for round in 0..12 {
        let nonces = (0..8).map(|offset| (1 << (40 - 2 * round)) + offset);
        let transfers = Vec::from_iter(nonces.map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
        node.submit_batch(&transfers, Origin::Client);
        if round == 6 {
            node.restart();
        }
    }
    // With `SMALL_LIMITS`, a sender may have 9 transfers, of which memory holds 8.
    let row_count = node.count_rows(Table::OverflowTransactions);
    assert_eq!(row_count, 1);
    let transfers = [1, 0].map(|nonce| node.sign_transfer(2, nonce, 3, 1));
    for transfer in transfers.iter().chain([&node.sign_transfer(1, 0, 3, 1)]) {
        node.submit(transfer).unwrap();
    }
    assert_eq!(node.mine().len(), 3);
}

#[test]
fn full_overflow_table_refuses_transfers_behind_an_unaffordable_one() {
    let mut node = Node::new(Limits { mempool_bytes: 40_000, ..SMALL_LIMITS });
    for (nonce, amount) in [(100, 1), (1, BALANCE), (0, BALANCE)] {
        node.submit(&node.sign_transfer(2, nonce, 3, amount)).unwrap();
    }
    strand_transfers(&mut node, 20, false);
    assert!(node.count_rows(Table::OverflowTransactions) >= 40_000 / 350);
    let accepted_count =
        (2..40).filter(|nonce| node.submit(&node.sign_transfer(2, *nonce, 3, 1)).is_ok()).count();
    assert!(accepted_count < 16, "accepted_count: {accepted_count}");
}

#[test]
fn transfers_that_become_blocked_have_bounded_storage() {
    let mut node = Node::new(Limits { mempool_bytes: 40_000, ..SMALL_LIMITS });
    node.extend(node.chain_id, 1, &[node.sign_transfer(1, 0, ACCOUNT_COUNT, BALANCE)]);
    for sender in ACCOUNT_COUNT..ACCOUNT_COUNT + 12 {
        let transfers =
            Vec::from_iter((0..60).map(|nonce| node.sign_transfer(sender, nonce, 3, 1)));
        node.submit_batch(&transfers, Origin::Client);
        let sweep = node.sign_transfer(sender, 0, sender + 1, BALANCE);
        node.extend(node.dag.get_tip().hash, 1, &[sweep]);
        node.finalize_tip();
    }
    let row_count = node.count_rows(Table::OverflowTransactions);
    assert!(row_count <= 5 * 114, "{row_count} stored rows exceed the limit");
}

/// The unit of the overflow table's limits is 114 rows, and one sender may have 86 transactions.
const STORAGE_LIMITS: Limits = Limits { mempool_bytes: 40_000, ..SMALL_LIMITS };

/// Passes the balance of account 1 through `sender_count` new accounts. Before a block takes the funds
/// of each, it submits 20 transfers, first as a peer if `is_relayed_first`. Returns the acknowledged ones.
fn strand_transfers(
    node: &mut Node,
    sender_count: u64,
    is_relayed_first: bool,
) -> Vec<Transaction> {
    node.extend(node.dag.get_tip().hash, 1, &[node.sign_transfer(1, 0, ACCOUNT_COUNT, BALANCE)]);
    let mut acknowledged = Vec::new();
    for sender in ACCOUNT_COUNT..ACCOUNT_COUNT + sender_count {
        let transfers =
            Vec::from_iter((0..20).map(|nonce| node.sign_transfer(sender, nonce, 3, 1)));
        if is_relayed_first {
            node.submit_batch(&transfers, Origin::Peer);
        }
        let results = node.submit_batch(&transfers, Origin::Client);
        let accepted = transfers.into_iter().zip(results).filter(|(_, result)| result.is_ok());
        acknowledged.extend(accepted.map(|(transfer, _)| transfer));
        let sweep = node.sign_transfer(sender, 0, sender + 1, BALANCE);
        node.extend(node.dag.get_tip().hash, 1, &[sweep]);
        node.finalize_tip();
        if sender % 40 == 0 {
            node.restart();
        }
    }
    acknowledged
}

#[test]
fn stranded_transfers_of_any_number_of_accounts_are_bounded_and_never_lost() {
    for is_relayed_first in [false, true] {
        let mut node = Node::new(STORAGE_LIMITS);
        let mut stranded = strand_transfers(&mut node, 120, is_relayed_first);
        stranded.retain(|transfer| transfer.get_body().nonce > 0);
        assert!((3 * 114..=8 * 114).contains(&stranded.len()), "{} transfers", stranded.len());
        let row_count = node.count_rows(Table::OverflowTransactions);
        assert!(row_count < 8 * 114, "{row_count} stored rows exceed the limit");
        let payment = node.sign_transfer(2, 0, 3, 1);
        assert_eq!(node.submit(&payment), Ok(Admission::Added));
        assert_eq!(node.mine(), [payment]);
        for transfer in &stranded {
            assert_eq!(node.get_state(transfer), Some(TransactionState::Pending));
        }
    }
}

#[test]
fn one_account_leaves_the_storage_for_blocked_transfers_to_the_others() {
    let mut node = Node::new(STORAGE_LIMITS);
    for round in 0..8 {
        let nonces = (0..80).map(|offset| (1 << (40 - 2 * round)) + offset);
        let transfers = Vec::from_iter(nonces.map(|nonce| node.sign_transfer(1, nonce, 3, 1)));
        node.submit_batch(&transfers, Origin::Client);
    }
    let transfers = Vec::from_iter((0..28).map(|nonce| node.sign_transfer(2, nonce, 3, 1)));
    for transfer in transfers.iter().rev() {
        assert_eq!(node.submit(transfer), Ok(Admission::Added));
    }
    assert_eq!(node.mine(), transfers);
}

#[test]
fn sender_whose_blocked_transfers_use_their_allowance_fills_its_gap_in_batches() {
    let mut node = Node::new(STORAGE_LIMITS);
    let transfers = Vec::from_iter((0..200).map(|nonce| node.sign_transfer(1, nonce, 3, 1)));
    // Lower nonces evict higher ones to the overflow table, so memory is not the limit.
    node.submit_batch(&transfers[100..], Origin::Client);
    let results = node.submit_batch(&transfers[3..100], Origin::Client);
    assert!(results.last().unwrap().is_err(), "the allowance is not used");
    for transfer in &transfers[..3] {
        assert_eq!(node.submit(transfer), Ok(Admission::Added));
    }
}

/// Submits transfers behind a gap from each of `senders`, in rounds of nonces that evict the previous ones.
fn submit_blocked_flood(node: &mut Node, senders: Range<u64>) {
    let nonce = node.get_next_nonce(1);
    let funding = (nonce..).zip(senders.clone()).map(|(n, to)| node.sign_transfer(1, n, to, 8));
    node.extend(node.dag.get_tip().hash, 1, &Vec::from_iter(funding));
    for (sender, round) in
        senders.flat_map(|sender| [(sender, 2 * sender), (sender, 2 * sender + 1)])
    {
        let nonces = (0..60).map(|offset| 1_000_000 - 100 * round + offset);
        let transfers = Vec::from_iter(nonces.map(|nonce| node.sign_transfer(sender, nonce, 3, 0)));
        node.submit_batch(&transfers, Origin::Client);
    }
}

/// Returns how many of the first 60 transfers of account 2 are acknowledged, and checks that they are mined.
fn count_ready_admissions(node: &mut Node) -> usize {
    let transfers = Vec::from_iter((0..60).map(|nonce| node.sign_transfer(2, nonce, 3, 1)));
    let results = node.submit_batch(&transfers, Origin::Client);
    let count = results.iter().filter(|it| it.is_ok()).count();
    assert_eq!(Vec::from_iter((0..4).flat_map(|_| node.mine())), transfers[..count]);
    count
}

#[test]
fn blocked_transfers_of_any_number_of_accounts_leave_the_storage_to_ready_ones() {
    for sender_count in [2, 100] {
        let mut node = Node::new(STORAGE_LIMITS);
        submit_blocked_flood(&mut node, 100..100 + sender_count);
        node.restart();
        let row_count = node.count_rows(Table::OverflowTransactions);
        assert!((40..2 * 114).contains(&row_count), "{row_count} rows");
        assert_eq!(count_ready_admissions(&mut node), 60, "{sender_count} senders");
    }
}

#[test]
fn transfers_that_double_spends_have_stranded_leave_the_storage_to_ready_ones() {
    let mut node = Node::new(STORAGE_LIMITS);
    assert_eq!(strand_transfers(&mut node, 20, false).len(), 400);
    assert_eq!(count_ready_admissions(&mut node), 60);
}
