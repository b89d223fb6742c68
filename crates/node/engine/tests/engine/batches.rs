//! Peers that repack, repeat or withhold batches (rules S3 and S4).

use std::slice;

use pawl_chain::{
    AccountKey, Action, Transaction,
    batch::{EncodedTransactions, TransactionBatch},
};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// Returns a network whose only node does not mine, with the scripted peer attached.
fn create_network() -> Network {
    let mut network = Network::new(0);
    network.add_node(|config| config.hash_rate = 0.0);
    network.attach_peer(0, network.create_hello());
    network
}

fn create_transfers(network: &Network, count: u64) -> Vec<Transaction> {
    (0..count).map(|nonce| network.create_transfer(nonce, 1)).collect()
}

/// Returns a valid transfer that no mempool admits.
fn create_unfunded_transfer(network: &Network, nonce: u64) -> Transaction {
    let (sender, action) =
        (AccountKey::derive_test_key(50), network.create_transfer(0, 1).get_body().action.clone());
    sender.sign_transaction(&network.genesis.compute_chain_id(), nonce, action)
}

/// Returns the batches that the node pushes to a second peer after the scripted one has pushed `transactions`.
fn collect_relayed_batches(
    mut network: Network,
    transactions: &[Transaction],
) -> Vec<Vec<Transaction>> {
    let mut peers = RawPeers::new(&mut network);
    peers.hello.is_relay = true;
    peers.open_link(&mut network, 0, None);
    collect_messages(&mut network, 0.1);
    network.send_message(0, DagMessage::push_transactions(transactions).into());
    let list_batches = |(_, message)| match message {
        Message::Chain(DagMessage::Batches(batches)) => batches,
        _ => Vec::new(),
    };
    let batches = collect_messages(&mut network, 0.5).into_iter().flat_map(list_batches);
    batches.map(|it| it.decode().unwrap()).collect()
}

#[test]
fn batch_is_relayed_unchanged_unless_most_of_it_is_refused() {
    for (junk_count, is_unchanged) in [(0, true), (6, true), (7, false), (200, false)] {
        let network = create_network();
        let transfers = create_transfers(&network, 2);
        let junk = (0..junk_count).map(|nonce| create_unfunded_transfer(&network, nonce));
        let batch = Vec::from_iter(junk.chain(transfers.clone()));
        let expected = if is_unchanged { batch.clone() } else { transfers };
        assert_eq!(collect_relayed_batches(network, &batch), [expected], "{junk_count}");
    }
}

#[test]
fn repacked_transactions_are_not_relayed_again() {
    let mut network = create_network();
    let transfers = create_transfers(&network, 10);
    network.send_message(0, DagMessage::push_transactions(&transfers).into());
    assert_eq!(collect_relayed_batches(network, &transfers[1..]), [[]; 0]);
}

#[test]
fn repeated_batch_is_verified_once() {
    let mut network = create_network();
    let message = Message::from(DagMessage::push_transactions(&create_transfers(&network, 10)));
    network.send_message(0, message.clone());
    network.engines[0]
        .defer_jobs(|job| matches!(job, Job::Verify(it) if it.priority == Priority::Admission));
    network.run_for(5.0);
    network.send_message(0, message);
    assert_eq!(network.engines[0].count_deferred_jobs(), 0);
    assert_eq!(network.get_status(0).pending_transaction_count, 10);
}

#[test]
fn refused_transaction_is_admitted_from_its_batch_when_a_peer_announces_that_again() {
    let mut network = create_network();
    let batch = [create_unfunded_transfer(&network, 0)];
    network.send_message(0, DagMessage::push_transactions(&batch).into());
    let (recipient, memo) = (batch[0].get_body().sender, String::new());
    let action = Action::Transfer { recipient, amount: pawl_certificate::Amount(5), memo };
    let funding = AccountKey::derive_test_key(0).sign_transaction(
        &network.genesis.compute_chain_id(),
        0,
        action,
    );
    network.send_message(0, DagMessage::push_transactions(&[funding]).into());
    network.run_for(3.0);
    assert_eq!(network.get_status(0).pending_transaction_count, 1);
    let reference = EncodedTransactions::new(&batch).compute_reference();
    network.send_message(0, DagMessage::BatchReferences(vec![reference]).into());
    assert_eq!(
        (network.get_status(0).pending_transaction_count, network.take_requests()),
        (2, vec![])
    );
}

#[test]
fn block_is_rebuilt_from_parts_of_batches_that_the_mempool_has_refused() {
    let mut network = create_network();
    let junk = Vec::from_iter((0..600).map(|nonce| create_unfunded_transfer(&network, nonce)));
    let _batches = Vec::from_iter(junk.chunks(200).map(TransactionBatch::pack_transactions));
    junk.chunks(200)
        .for_each(|it| network.send_message(0, DagMessage::push_transactions(it).into()));
    let body = junk.iter().rev().step_by(2).cloned().collect();
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], body);
    network.send_message(0, create_announcement(&block));
    assert_eq!(
        (network.engines[0].get_dag().get_tip(), network.take_requests()),
        (get_block_id(&block), vec![])
    );
}

#[test]
fn block_is_fetched_whole_if_its_batches_are_withheld_or_far_larger() {
    for (batch_count, is_batch_requested) in [(2, true), (3, false)] {
        let mut network = create_network();
        let transfers = create_transfers(&network, 1024 * batch_count);
        let _batches = TransactionBatch::pack_transactions(&transfers);
        let block = create_block(
            network.engines[0].get_dag().get_tip(),
            &[],
            transfers.iter().step_by(1024).cloned().collect(),
        );
        network.send_message(0, create_announcement(&block));
        let mut has_batch_request = false;
        for _ in 0..3 {
            for (id, request) in network.take_requests() {
                has_batch_request |= matches!(request, Request::Batches { .. });
                let response = create_response(&request, slice::from_ref(&block));
                network.send_message(0, DagMessage::Response { id, response }.into());
            }
        }
        assert_eq!(has_batch_request, is_batch_requested);
        assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&block));
    }
}

#[test]
fn other_batch_than_the_requested_one_costs_the_link() {
    let mut network = create_network();
    let transfers = create_transfers(&network, 2);
    let reference = EncodedTransactions::new(&transfers).compute_reference();
    network.send_message(0, DagMessage::BatchReferences(vec![reference]).into());
    network.run_for(0.2);
    network.answer_request(0, create_batches(&transfers[..1]));
    assert!(
        network
            .disconnect_reason
            .is_some_and(|reason| reason.contains("does not match its request"))
    );
}
