//! One account, or many cheap ones, cannot keep a funded sender's transfers out.

use pawl_chain::{mempool::*, *};
use pawl_store::{Batch, Store, Table};

use crate::{mempool::assert_refused, node::*};

/// Transfers that fill the mempool of `create_node`.
const CAPACITY: u64 = 64;
const FIRST_CHEAP_ACCOUNT: u64 = 100;

/// Returns a node on which `2 * CAPACITY` accounts have one unit each.
fn create_node() -> Node {
    let mut node = Node::new(Limits { mempool_bytes: 32_000, ..SMALL_LIMITS });
    let fund = |nonce| node.sign_transfer(0, nonce, FIRST_CHEAP_ACCOUNT + nonce, 1);
    node.extend(node.chain_id, 1, &Vec::from_iter((0..2 * CAPACITY).map(fund)));
    node
}

fn sign_transfers(node: &Node, sender: u64, nonces: impl Iterator<Item = u64>) -> Vec<Transaction> {
    nonces.map(|nonce| node.sign_transfer(sender, nonce, 5, 0)).collect()
}

/// Returns a transfer with `nonce` from each cheap account.
fn sign_cheap_transfers(node: &Node, nonce: u64) -> Vec<Transaction> {
    let senders = FIRST_CHEAP_ACCOUNT..FIRST_CHEAP_ACCOUNT + 2 * CAPACITY;
    senders.map(|sender| node.sign_transfer(sender, nonce, 5, 0)).collect()
}

/// Returns the transactions that are added.
fn submit_all(node: &mut Node, transactions: &[Transaction], origin: Origin) -> Vec<Transaction> {
    let results = node.submit_batch(transactions, origin);
    let added = transactions.iter().zip(results).filter(|(_, result)| result.is_ok());
    added.map(|(transaction, _)| transaction.clone()).collect()
}

#[test]
fn flood_neither_refuses_nor_evicts_the_transfers_of_a_funded_sender() {
    let node = create_node();
    let floods = [
        sign_transfers(&node, FIRST_CHEAP_ACCOUNT, 0..200),
        sign_transfers(&node, 2, 0..200),
        sign_transfers(&node, 2, 1..200),
        sign_cheap_transfers(&node, 0),
        sign_cheap_transfers(&node, 1),
    ];
    for flood in floods {
        for origin in [Origin::Client, Origin::Peer] {
            let mut node = create_node();
            let added = submit_all(&mut node, &flood, origin);
            let overflow_count = node.count_rows(Table::OverflowTransactions);
            assert_eq!(
                node.mempool.count_pending_transactions() - overflow_count,
                CAPACITY as usize
            );
            let (first, winners) = added.split_at(CAPACITY as usize);
            assert_eq!(first, &flood[..CAPACITY as usize]);
            // Only a sender's next transfer can win a reservation, and replace another.
            assert!(winners.iter().all(|it| it.get_body().nonce == 0));
            assert!((winners.len() as u64) < CAPACITY / 8, "{} winners", winners.len());
            let transfers = sign_transfers(&node, 1, [1, 0].into_iter().chain(2..10));
            assert_eq!(submit_all(&mut node, &transfers, origin), transfers);
            submit_all(&mut node, &flood, origin);
            let body = node.mine();
            assert!(transfers.iter().all(|transfer| body.contains(transfer)));
        }
    }
}

#[test]
fn blocked_transactions_of_a_better_rank_do_not_keep_out_ready_ones() {
    let mut node = create_node();
    let blocked = sign_transfers(&node, 1, 1..=CAPACITY);
    assert_eq!(submit_all(&mut node, &blocked, Origin::Peer), blocked);
    let ready = sign_transfers(&node, FIRST_CHEAP_ACCOUNT, 0..CAPACITY);
    assert_eq!(submit_all(&mut node, &ready, Origin::Peer).len() as u64, 3 * CAPACITY / 4);
}

#[test]
fn full_block_has_the_newest_transfer_of_a_sender_that_does_not_flood() {
    let mut node = Node::new(Limits::default());
    // The body is not verified, which spares 14,000 signatures.
    let body = node.sign_transfer(1, 0, 1, 0).get_body().clone();
    let create_transfer =
        |nonce| Transaction::new(TransactionBody { nonce, ..body.clone() }, [0; 64]);
    node.observe_body(&Vec::from_iter((0..14_000).map(create_transfer)));
    let transfer = node.sign_transfer(2, 0, 3, 1);
    node.submit(&transfer).unwrap();
    assert!(node.mine().contains(&transfer));
    assert!(node.mempool.count_pending_transactions() > 0, "the block was not full");
}

#[test]
fn evicted_client_transactions_keep_their_nonces_and_are_relayed_and_mined() {
    for is_restarted in [false, true] {
        let mut node = create_node();
        let evicted = sign_transfers(&node, FIRST_CHEAP_ACCOUNT, 0..40);
        let others = sign_transfers(&node, 1, 0..CAPACITY - 3);
        let transfers = [&evicted[..], &others].concat();
        assert_eq!(submit_all(&mut node, &transfers, Origin::Client), transfers);
        assert_eq!(node.count_rows(Table::OverflowTransactions), 37);
        if is_restarted {
            node.restart();
        }
        assert_eq!(
            node.mempool.get_next_nonce(&node.ledger, &get_address(FIRST_CHEAP_ACCOUNT)),
            Ok(40)
        );
        assert_eq!(node.get_state(&evicted[39]), Some(TransactionState::Pending));
        node.mine();
        assert!(node.mempool.take_restored_transactions().ends_with(&evicted[3..]));
        node.mine();
        node.finalize_tip();
        assert!(transfers.iter().all(|transfer| node.is_final(transfer)));
        assert_eq!(node.mempool.count_pending_transactions(), 0);
    }
}

#[test]
fn client_cannot_fill_the_store_with_descending_nonces() {
    let mut node = create_node();
    let transfers = sign_transfers(&node, 1, (1..=32 * CAPACITY).rev());
    submit_all(&mut node, &transfers, Origin::Client);
    // Each mempool of evicted transactions halves the nonces that are admitted.
    assert!(node.count_rows(Table::OverflowTransactions) as u64 <= 6 * CAPACITY);
}

#[test]
fn overflow_rows_with_sequence_numbers_are_mined() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers = sign_transfers(&node, 1, 0..20);
    let mut batch = Batch::default();
    for (sequence, transfer) in (7_u64..).zip(transfers.iter().rev()) {
        batch.put(Table::OverflowTransactions, &sequence.to_be_bytes(), &(transfer, 0_u64));
    }
    node.store.write(batch).unwrap();
    node.restart();
    assert_eq!(node.mempool.count_pending_transactions(), transfers.len());
    assert_eq!(Vec::from_iter((0..3).flat_map(|_| node.mine())), transfers);
    assert_eq!(node.count_rows(Table::OverflowTransactions), 0);
}

/// A signature check would name the signature as the cause.
#[test]
fn refusals_that_read_the_state_come_before_the_signature_check() {
    let mut node = create_node();
    let flood = sign_transfers(&node, 1, 0..CAPACITY);
    submit_all(&mut node, &flood, Origin::Peer);
    for (sender, nonce, amount, expected) in [
        (50, 0, 0, "balance is 0"),
        (2, 0, BALANCE + 1, "available balance"),
        (1, 3, 1, "conflicts and is pending"),
        (1, CAPACITY, 1, "mempool is full"),
        (2, 0, 1, "signature does not match"),
    ] {
        let body = node.sign_transfer(sender, nonce, 3, amount).get_body().clone();
        assert_refused(node.submit(&Transaction::new(body, [0; 64])), expected);
    }
}

#[test]
fn payment_may_follow_its_funding_in_one_submission() {
    let mut node = create_node();
    let chain = [(1, 50), (50, 51), (51, 2)].map(|(from, to)| node.sign_transfer(from, 0, to, 7));
    assert_eq!(submit_all(&mut node, &chain, Origin::Peer), chain);
    assert_eq!(node.mine(), chain);
}

#[test]
fn client_transfers_that_return_from_an_hour_in_the_overflow_table_survive_a_restart() {
    let mut node = Node::new(SMALL_LIMITS);
    let transfers = Vec::from_iter((0..8).map(|nonce| node.sign_transfer(1, nonce, 2, 1)));
    node.submit_batch(&transfers, Origin::Client);
    let others = Vec::from_iter((2..6).map(|sender| node.sign_transfer(sender, 0, 0, 1)));
    node.submit_batch(&others, Origin::Peer);
    assert_eq!(node.count_rows(Table::OverflowTransactions), 4);
    for _ in 0..73 {
        node.wait_blocks(100);
        node.finalize_tip();
    }
    let mut mined = node.mine();
    assert_eq!(node.count_rows(Table::OverflowTransactions), 0);
    node.restart();
    mined.extend(node.mine());
    mined.retain(|transaction| !others.contains(transaction));
    assert_eq!(mined, transfers);
}
