//! What a signer's node adds to the voter: quotas (rule S9) and knowledge of processes (rule G7).

use std::{sync::Arc, time::Duration};

use pawl_agreement::{SignVote, VoterMessage};
use pawl_certificate::Checkpoint;
use pawl_engine::*;
use pawl_signer::SecretKey;

use crate::{network::*, oversized_evidence::create_evidence};

const MEMBER_KEY_INDEX: usize = 1;
const UNSEATED_KEY_INDEX: usize = 4;
const UNSTAKED_KEY_INDEX: usize = 50;

/// Returns a network whose only node is one of four members.
fn create_network() -> Network {
    create_network_with(|_| {})
}

fn create_network_with(configure: impl FnOnce(&mut EngineConfig)) -> Network {
    let mut network = Network::new(0);
    network.stake_keys(5);
    network.genesis.stakes[..UNSEATED_KEY_INDEX].iter_mut().for_each(|it| it.amount.0 *= 10_000);
    network.add_node(configure);
    network.run_for(2.0);
    let checkpoints = network.engines[0].get_checkpoints();
    assert!(!checkpoints.is_member(&derive_signing_key(UNSEATED_KEY_INDEX).get_public_key()));
    network
}

fn create_signer_hello(network: &Network, key_index: usize, peer_index: usize) -> Hello {
    // Every process with one key has the same node id (rule S8).
    let (node_id, address) = (get_node_id(200), get_address(peer_index));
    Hello {
        advertised_address: address,
        address_record: Some(network.create_address_record(key_index, node_id, address)),
        instance_id: peer_index as u64,
        ..network.create_hello()
    }
}

fn attach_signer(network: &mut Network, key_index: usize) {
    network.detach_peer(0);
    network.attach_peer(0, create_signer_hello(network, key_index, 200));
}

/// Sends `message` `count` times at one instant, and returns the answers and pongs.
fn collect_replies(
    network: &mut Network,
    message: VoterMessage,
    count: usize,
) -> Vec<VoterMessage> {
    let message = Message::Voter(Arc::new(message));
    (0..count).for_each(|_| network.send_message(0, message.clone()));
    let messages = network.scripted_inbox.drain(..).filter_map(|message| match message {
        Message::Voter(message) => Some(Arc::unwrap_or_clone(message)),
        _ => None,
    });
    let is_reply =
        |message: &_| matches!(message, VoterMessage::Answer(_) | VoterMessage::Pong { .. });
    messages.filter(is_reply).collect()
}

#[test]
fn queries_and_pings_are_metered_and_reconnecting_gains_nothing() {
    for key_index in [UNSEATED_KEY_INDEX, MEMBER_KEY_INDEX] {
        for (message, count) in [
            (VoterMessage::Query { nonce: 0 }, 4000),
            (VoterMessage::Ping { sent_at_ns: 0 }, 40_000),
        ] {
            let mut network = create_network();
            attach_signer(&mut network, key_index);
            let reply_count = collect_replies(&mut network, message.clone(), count).len();
            assert!((1..count).contains(&reply_count), "{reply_count} replies to {message:?}");
            attach_signer(&mut network, key_index);
            assert_eq!(collect_replies(&mut network, message.clone(), 10), []);
            network.run_for(1.0);
            assert_eq!(collect_replies(&mut network, message, 10).len(), 10);
        }
    }
}

#[test]
fn key_without_stake_does_not_reach_the_voter() {
    let mut network = create_network();
    attach_signer(&mut network, UNSTAKED_KEY_INDEX);
    assert_eq!(collect_replies(&mut network, VoterMessage::Query { nonce: 0 }, 1), []);
}

#[test]
fn member_is_served_while_other_peers_exhaust_the_shared_quota() {
    let mut network = create_network();
    attach_signer(&mut network, UNSEATED_KEY_INDEX);
    assert!(collect_replies(&mut network, VoterMessage::Query { nonce: 0 }, 2000).len() < 2000);
    attach_signer(&mut network, MEMBER_KEY_INDEX);
    assert_eq!(collect_replies(&mut network, VoterMessage::Ping { sent_at_ns: 0 }, 100).len(), 100);
}

#[test]
fn answer_reports_another_process_with_the_key_of_the_asker() {
    let query_idle_time = |network: &mut Network| match &collect_replies(
        network,
        VoterMessage::Query { nonce: 0 },
        1,
    )[..]
    {
        [VoterMessage::Answer(answer)] => answer.other_process_idle_ms,
        replies => panic!("expected one answer, got {replies:?}"),
    };
    let mut network = create_network();
    attach_signer(&mut network, MEMBER_KEY_INDEX);
    assert_eq!(query_idle_time(&mut network), None);

    let (connection, node_id, address) = (ConnectionId(1000), get_node_id(200), get_address(201));
    let messages = vec![Message::Link(LinkMessage::Hello(Box::new(create_signer_hello(
        &network,
        MEMBER_KEY_INDEX,
        201,
    ))))];
    for input in [
        Input::Connected { connection, node_id, address, is_outbound: false },
        Input::Received { connection, messages },
    ] {
        network.engines[0].handle_input(network.now, input).unwrap();
    }
    network.now += Duration::from_secs(3);
    assert_eq!(query_idle_time(&mut network), Some(3000));

    network.engines[0].handle_input(network.now, Input::Disconnected { connection }).unwrap();
    assert_eq!(query_idle_time(&mut network), None);
}

/// The node refuses its signer's evidence while a block has other evidence, which is too large to return to
/// the mempool when a fork displaces that block.
#[test]
fn signer_repeats_evidence_that_its_node_has_refused() {
    let mut network = create_network_with(|config| config.hash_rate = 0.0);
    attach_signer(&mut network, MEMBER_KEY_INDEX);
    let (key, genesis) =
        (derive_signing_key(MEMBER_KEY_INDEX), network.engines[0].get_dag().get_tip());
    let block = create_block(genesis, &[], vec![create_evidence(&network, &key, 50)]);
    network.send_message(0, create_announcement(&block));
    network.answer_request(0, Response::Transactions(block.transactions.clone()));
    assert_eq!(network.engines[0].get_dag().get_tip(), get_block_id(&block));

    let parent = network.engines[0].get_checkpoints().get_executed().clone();
    for round in 0..2 {
        let checkpoint = Checkpoint { height: 1, round, ..parent.clone() };
        let signature = key.sign_message(&checkpoint.compute_hash().0);
        let vote = Box::new(SignVote { checkpoint, signature });
        collect_replies(&mut network, VoterMessage::Sign { vote, commit_quorum: None }, 1);
    }
    network.run_for(6.0);
    assert_eq!(network.get_status(0).pending_transaction_count, 0);

    attach_signer(&mut network, UNSEATED_KEY_INDEX);
    let mut tip = genesis;
    for _ in 0..2 {
        let block = create_block(tip, &[], Vec::new());
        network.send_message(0, create_announcement(&block));
        tip = get_block_id(&block);
    }
    network.run_for(6.0);
    let status = network.get_status(0);
    assert_eq!((status.tip_hash, status.pending_transaction_count), (tip.hash, 1));
}
