//! Requests are charged for what the node reads, against a quota that all peers share (rule S9).

use std::time::Duration;

use pawl_chain::Transaction;
use pawl_engine::*;

use crate::network::*;

/// Returns a network whose node 1 holds a block with `transfer_count` transfers, and its hash.
fn create_node_with_block(transfer_count: u64) -> (Network, pawl_certificate::Hash) {
    let mut network = Network::new(2);
    let transfers: Vec<Transaction> =
        (0..transfer_count).map(|nonce| network.create_transfer(nonce, 1)).collect();
    let block = create_block(network.engines[1].get_dag().get_tip(), &[], transfers);
    network.engines[1].insert_block(network.now, &block).unwrap();
    network.attach_peer(1, network.create_hello());
    (network, get_block_id(&block).hash)
}

/// Sends `request` repeatedly at one instant, and returns how often it is answered.
fn count_responses(network: &mut Network, request: &Request, request_count: u32) -> usize {
    for id in 0..request_count {
        network
            .send_message(1, Message::Chain(DagMessage::Request { id, request: request.clone() }));
    }
    let is_response =
        |message: &&Message| matches!(message, Message::Chain(DagMessage::Response { .. }));
    network.scripted_inbox.iter().filter(is_response).count()
}

#[test]
fn body_costs_its_bytes() {
    let (mut network, hash) = create_node_with_block(200);
    let request = Request::Bodies { hashes: vec![hash] };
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

/// What the node charges for `MAX_BODIES` empty bodies, in seconds.
const LARGE_REQUEST_COST_S: f64 = 0.021;

/// Opens link `index` to node 1, from a node id of its own.
fn open_link(network: &mut Network, index: usize) {
    let (connection, address) = (ConnectionId(1000 + index as u64), get_address(100 + index));
    let connected = Input::Connected {
        connection,
        node_id: get_node_id(100 + index),
        address,
        is_outbound: false,
    };
    let hello = Hello { advertised_address: address, ..network.create_hello() };
    let messages = vec![Message::Link(LinkMessage::Hello(Box::new(hello)))];
    for input in [connected, Input::Received { connection, messages }] {
        network.engines[1].handle_input(network.now, input).unwrap();
    }
}

/// Sends `request_count` requests for `hashes` on link `index`, and returns how many are answered.
fn request_bodies(
    network: &mut Network,
    index: usize,
    hashes: Vec<pawl_certificate::Hash>,
    request_count: usize,
) -> usize {
    let message =
        Message::Chain(DagMessage::Request { id: 0, request: Request::Bodies { hashes } });
    let (connection, engine) = (ConnectionId(1000 + index as u64), &mut network.engines[1]);
    let messages = vec![message; request_count];
    engine.handle_input(network.now, Input::Received { connection, messages }).unwrap();
    let count_responses = |output| match output {
        Output::Send { messages, .. } => messages
            .iter()
            .filter(|message| matches!(message, Message::Chain(DagMessage::Response { .. })))
            .count(),
        _ => 0,
    };
    std::iter::from_fn(|| engine.poll_output()).map(count_responses).sum()
}

#[test]
fn greedy_peers_share_half_of_the_time_and_do_not_starve_another_peer() {
    for greedy_count in [1, 8] {
        let (mut network, hash) = create_node_with_block(0);
        (0..=greedy_count).for_each(|index| open_link(&mut network, index));
        let mut response_count = 0;
        for _ in 0..20 {
            network.now += Duration::from_secs(1);
            for index in 0..greedy_count {
                response_count += request_bodies(&mut network, index, vec![hash; MAX_BODIES], 32);
            }
            assert_eq!(request_bodies(&mut network, greedy_count, vec![hash], 10), 10);
        }
        let busy_s = response_count as f64 * LARGE_REQUEST_COST_S;
        assert!((10.0..16.0).contains(&busy_s), "{greedy_count} peers used {busy_s} s of 20");
    }
}

#[test]
fn new_link_brings_no_new_burst() {
    let (mut network, hash) = create_node_with_block(0);
    let mut response_count = 0;
    for index in 0..20 {
        open_link(&mut network, index);
        response_count += request_bodies(&mut network, index, vec![hash; MAX_BODIES], 32);
    }
    let busy_s = response_count as f64 * LARGE_REQUEST_COST_S;
    assert!((1.0..2.1).contains(&busy_s), "the links used {busy_s} s at one instant");
}

/// Uses one burst of each of the links `0..link_count` in turn, and returns the time that they got.
fn use_bursts(network: &mut Network, link_count: usize, hash: pawl_certificate::Hash) -> f64 {
    let request = |index| request_bodies(network, index, vec![hash; MAX_BODIES], 100);
    (0..link_count).map(request).sum::<usize>() as f64 * LARGE_REQUEST_COST_S
}

#[test]
fn links_that_take_turns_get_half_of_the_time_and_delay_a_new_link_by_4_s_at_most() {
    let (mut network, hash) = create_node_with_block(0);
    (0..4).for_each(|index| open_link(&mut network, index));
    let mut busy_s = 0.0;
    for _ in 0..10 {
        network.now += Duration::from_millis(4200);
        busy_s += use_bursts(&mut network, 4, hash);
    }
    open_link(&mut network, 4);
    network.now += Duration::from_millis(4200);
    use_bursts(&mut network, 4, hash);
    assert_eq!(request_bodies(&mut network, 4, vec![hash], 1), 1);
    assert!(busy_s < 25.0, "the links used {busy_s} s of 42");
}
