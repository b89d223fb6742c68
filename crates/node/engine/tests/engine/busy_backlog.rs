//! A node that trails a busy chain receives more than one response per round trip (rule S20).

use std::collections::{BTreeMap, VecDeque};

use pawl_chain::Block;
use pawl_engine::*;
use pawl_gadget::{RESPONSE_TARGET_BYTES, count_bytes};

use crate::{network::*, raw_peers::*};

const STEP_S: f64 = 0.05;
/// 36 MB of bodies.
const TRANSFER_COUNT: usize = 240_000;

/// A member that holds the chain.
#[derive(Clone, Copy)]
struct Member {
    round_trip_step_count: usize,
    /// Whether it ignores each request that arrives while it owes a body.
    is_serial: bool,
}

/// `members` offer blocks of `body_length` transfers to a node that has just started. Returns the full
/// responses that the node stores per round trip to the last member, and how often it receives each byte.
///
/// With `has_latency_increase`, the node asks for layouts, and its first request is answered at once.
fn measure_download(
    members: &[Member],
    body_length: usize,
    has_latency_increase: bool,
) -> (f64, f64) {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(members.len() + 1);
    network.signer_count = 0;
    network.add_node(|config| {
        config.hash_rate = 0.0;
        if has_latency_increase {
            config.max_transaction_push_rate = 0;
        }
    });
    let body = vec![network.create_transfer(1000, 1); body_length];
    let (mut tip, mut chain) = (network.engines[0].get_dag().get_tip(), Vec::<Block>::new());
    for index in 0..TRANSFER_COUNT / body_length {
        chain.push(create_block(tip, &[], body.clone()));
        tip = get_block_id(&chain[index]);
    }
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.tip = tip;
    let links =
        Vec::from_iter((1..=members.len()).map(|it| peers.open_link(&mut network, 0, Some(it))));
    // By the step at which they arrive, the member's index and the request's id.
    let (mut responses, mut received_bytes) = (BTreeMap::<(usize, usize, _), _>::new(), 0);
    for step_index in 0..2000 {
        for link in links.iter().filter(|_| step_index % 40 == 0) {
            link.send_message(&mut network, LinkMessage::Status(peers.hello.status));
        }
        for ((_, index, id), response) in responses.extract_if(.., |key, _| key.0 <= step_index) {
            received_bytes += count_bytes(&response);
            links[index].send_message(&mut network, DagMessage::Response { id, response });
        }
        for (link, message) in collect_messages(&mut network, STEP_S) {
            let index = links.iter().position(|it| it.connection == link.connection).unwrap();
            let Member { round_trip_step_count, is_serial } = members[index];
            if let Message::Chain(DagMessage::Request { id, request }) = message
                && !(is_serial
                    && responses
                        .iter()
                        .any(|(key, it)| key.1 == index && matches!(it, Response::Bodies(_))))
            {
                let is_immediate = has_latency_increase && received_bytes == 0;
                let key =
                    (step_index + if is_immediate { 0 } else { round_trip_step_count }, index, id);
                responses.insert(key, create_response(&request, &chain));
            }
        }
        if network.engines[0].get_dag().get_tip() == tip {
            let chain_bytes = count_bytes(&chain) as f64;
            let round_trip_count =
                step_index as f64 / members.last().unwrap().round_trip_step_count as f64;
            let response_count = chain_bytes / RESPONSE_TARGET_BYTES as f64;
            return (response_count / round_trip_count, received_bytes as f64 / chain_bytes);
        }
    }
    panic!("the node has not stored {} blocks within 100 s", chain.len());
}

fn assert_pipelined_download(members: &[Member], body_length: usize) {
    let (response_rate, copy_count) = measure_download(members, body_length, false);
    println!("{response_rate:.2} MiB per round trip, {copy_count:.2} copies of each byte");
    assert!(response_rate > 2.5, "the node stored {response_rate:.2} MiB per round trip");
    assert!(copy_count < 1.05, "the node received each byte {copy_count:.2} times");
}

#[test]
fn small_bodies_of_a_backlog_are_requested_ahead() {
    assert_pipelined_download(&[Member { round_trip_step_count: 30, is_serial: false }], 300);
}

#[test]
fn large_bodies_of_a_backlog_are_requested_ahead() {
    assert_pipelined_download(&[Member { round_trip_step_count: 4, is_serial: false }], 7500);
}

#[test]
fn member_that_delivers_slowly_does_not_limit_the_rate_of_a_download() {
    let slow_member = Member { round_trip_step_count: 8, is_serial: true };
    let member = Member { round_trip_step_count: 10, is_serial: false };
    assert_pipelined_download(&[slow_member, member], 1000);
}

/// Each of its responses arrives just before the other member is overdue.
#[test]
fn member_that_delivers_just_in_time_does_not_limit_the_rate_of_a_download() {
    let slow_member = Member { round_trip_step_count: 38, is_serial: true };
    let member = Member { round_trip_step_count: 30, is_serial: false };
    let (response_rate, _) = measure_download(&[slow_member, member], 1000, false);
    assert!(response_rate > 2.5, "the node stored {response_rate:.2} MiB per round trip");
}

#[test]
fn backlog_is_requested_ahead_after_the_latency_of_a_link_has_increased() {
    let member = Member { round_trip_step_count: 12, is_serial: false };
    let (response_rate, _) = measure_download(&[member], 300, true);
    assert!(response_rate > 2.5, "the node stored {response_rate:.2} MiB per round trip");
}

/// The link carries 1.3 MB/s. The mempool holds the transfers of all 100 blocks but the first ten.
fn assert_no_repeated_transactions(latency_step_count: usize) {
    const BYTES_PER_STEP: usize = 65_000;
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.signer_count = 0;
    network.add_node(|config| config.hash_rate = 0.0);
    let transfers = Vec::from_iter((0..40_000).map(|nonce| network.create_transfer(nonce, 1)));
    let (pending, unknown) = transfers.split_at(36_000);
    for batch in pending.chunks(600) {
        let results = network.engines[0].submit_transactions(network.now, batch).unwrap();
        assert!(results.iter().all(Result::is_ok));
        network.run_for(0.1);
    }
    let (mut tip, mut chain) = (network.engines[0].get_dag().get_tip(), Vec::new());
    for (index, body) in unknown.chunks(400).chain(pending.chunks(400)).enumerate() {
        chain.push(create_block(tip, &[], body.to_vec()));
        tip = get_block_id(&chain[index]);
    }
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.tip = tip;
    let link = peers.open_link(&mut network, 0, Some(1));
    let (mut responses, mut received_bytes, mut arrival_step) =
        (VecDeque::<(usize, _, _)>::new(), 0, 0);
    for step_index in 0..200 {
        while let Some((_, id, response)) = responses.pop_front_if(|(it, ..)| *it <= step_index) {
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
        for (_, message) in collect_messages(&mut network, STEP_S) {
            if let Message::Chain(DagMessage::Request { id, request }) = message {
                let response = create_response(&request, &chain);
                received_bytes += count_bytes(&response);
                arrival_step =
                    step_index.max(arrival_step) + count_bytes(&response) / BYTES_PER_STEP;
                responses.push_back((arrival_step + latency_step_count, id, response));
            }
        }
    }
    assert_eq!(network.engines[0].get_dag().get_tip(), tip);
    let expected_bytes = count_bytes(&unknown) + size_of::<u64>() * transfers.len();
    let ratio = received_bytes as f64 / expected_bytes as f64;
    assert!(ratio < 1.05, "the node received {received_bytes} bytes, expected {expected_bytes}");
}

#[test]
fn backlog_from_a_link_with_low_latency_repeats_no_pending_transaction() {
    assert_no_repeated_transactions(0);
}

#[test]
fn backlog_from_a_link_with_200_ms_repeats_no_pending_transaction() {
    assert_no_repeated_transactions(4);
}
