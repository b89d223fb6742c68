//! A request with a small response is charged for what the node reads (rule S9).

use pawl_chain::Transaction;
use pawl_engine::*;

use crate::network::*;

/// Returns a network whose node 1 holds a block with `transfer_count` transfers, and its hash.
fn create_node_with_block(transfer_count: u64) -> (Network, pawl_certificate::Hash) {
    let mut network = Network::new(2);
    let transfers: Vec<Transaction> =
        (0..transfer_count).map(|nonce| network.create_transfer(nonce, 1)).collect();
    let block = create_block(network.engines[1].get_dag().get_tip(), &[], transfers);
    network.engines[1].submit_block(network.now, &block).unwrap();
    network.attach_peer(1, network.create_hello());
    (network, get_block_id(&block).hash)
}

/// Sends `request` repeatedly at one instant, and returns how often it is answered.
fn count_responses(network: &mut Network, request: &Request, request_count: u32) -> usize {
    for id in 0..request_count {
        network.send_message(1, Message::Request { id, request: request.clone() });
    }
    let is_response = |message: &&Message| matches!(message, Message::Response { .. });
    network.scripted_inbox.iter().filter(is_response).count()
}

#[test]
fn one_transaction_of_a_block_costs_the_whole_body() {
    let (mut network, hash) = create_node_with_block(200);
    let request = Request::BlockTransactions { hash, indexes: vec![0] };
    let response_count = count_responses(&mut network, &request, 6000);
    assert!((1..5000).contains(&response_count), "{response_count} responses");
}

#[test]
fn empty_bodies_cost_their_lookups() {
    let (mut network, hash) = create_node_with_block(0);
    let request = Request::Bodies { hashes: vec![hash; MAX_BODIES] };
    let response_count = count_responses(&mut network, &request, 200);
    assert!((1..100).contains(&response_count), "{response_count} responses");
}
