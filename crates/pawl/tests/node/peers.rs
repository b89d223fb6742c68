//! Bad frames against a node process.

use std::{future::poll_fn, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_engine::{
    Hello, LinkMessage, MAX_FRAME_BYTES, Message, PeerStatus, WIRE_VERSION, encode_frame,
};
use pawl_network::{Limits, Network, NetworkEvent};
use tokio::time::timeout;

use crate::fixture::{Fixture, TIMEOUT};

#[tokio::test]
async fn bad_frame_costs_the_connection_and_nothing_else() {
    let fixture = Fixture::new();
    let node = fixture.start_node();
    let valid_frame = encode_frame(&[Message::Link(LinkMessage::Addresses(Vec::new()))]);
    let frames = [
        Vec::new(),
        // Too many messages.
        u32::MAX.to_le_bytes().to_vec(),
        // An unknown kind of message.
        vec![1, 0, 0, 0, 255],
        // A list far longer than its frame.
        [&valid_frame[..5], &u32::MAX.to_le_bytes()].concat(),
        valid_frame[..valid_frame.len() - 1].to_vec(),
        [&valid_frame[..], &[0]].concat(),
        vec![0; MAX_FRAME_BYTES + 1],
    ];
    let limits = Limits::new(MAX_FRAME_BYTES, u32::MAX);
    let mut network = Network::bind("127.0.0.1:0".parse().unwrap(), &[7; 32], limits).unwrap();
    for (index, frame) in frames.iter().enumerate() {
        network.dial_address(node.peer_address);
        loop {
            match timeout(TIMEOUT, poll_fn(|context| network.poll_event(context))).await.unwrap() {
                NetworkEvent::Connected { link, .. } => network.send_frame(link, frame),
                NetworkEvent::Received { .. } => {}
                NetworkEvent::Disconnected { .. } => break,
                NetworkEvent::DialFailed { error, .. } => panic!("{error}"),
            }
            network.flush_links();
        }
        let expected = format!("pawl_malformed_frames_total {}\n", index + 1);
        assert!(node.get_metrics().contains(&expected), "frame {index}");
    }
    node.wait_for_checkpoint(node.get_status().checkpoint_height + 1);
}

/// Connects 64 unstaked peers to a signer, one after another. Each must get an answer to its `Hello`,
/// and the signer must keep at least 32, the default of `max_inbound_peer_count`. Returns whether each link is open.
async fn expect_answer_to_each_peer(open_file_limit: usize) -> Vec<bool> {
    let fixture = Fixture::new();
    let node = fixture.start_wrapped_node(&format!("ulimit -n {open_file_limit} && exec"));
    let chain_id = node.get_status().chain_id;
    let mut peers = Vec::new();
    for index in 1..=64 {
        let tip = BlockId { height: 0, hash: chain_id };
        let hello = Hello {
            wire_version: WIRE_VERSION,
            chain_id,
            advertised_address: "0.0.0.0:1".parse().unwrap(),
            dialed_address: None,
            is_relay: false,
            address_record: None,
            approved_changes: Vec::new(),
            work_proof: Vec::new(),
            instance_id: index.into(),
            status: PeerStatus {
                checkpoint_height: 0,
                checkpoint_hash: Hash::ZERO,
                tip,
                address_digest: 0,
            },
        };
        let frame = encode_frame(&[Message::Link(LinkMessage::Hello(Box::new(hello)))]);
        let limits = Limits::new(MAX_FRAME_BYTES, u32::MAX);
        let mut network =
            Network::bind("127.0.0.1:0".parse().unwrap(), &[index; 32], limits).unwrap();
        network.dial_address(node.peer_address);
        let link = loop {
            match timeout(TIMEOUT, poll_fn(|context| network.poll_event(context))).await.unwrap() {
                NetworkEvent::Connected { link, .. } => network.send_frame(link, &frame),
                NetworkEvent::Received { link, .. } => break link,
                event => panic!("the signer refused peer {index}: {event:?}"),
            }
            network.flush_links();
        };
        peers.push((network, link));
        for (network, link) in &mut peers {
            network.send_frame(*link, &encode_frame(&[Message::Link(LinkMessage::Ping)]));
            network.flush_links();
        }
    }
    let mut open_flags = Vec::new();
    for (network, _) in &mut peers {
        let wait_for_close = async {
            while let NetworkEvent::Received { .. } = poll_fn(|it| network.poll_event(it)).await {}
        };
        open_flags.push(timeout(Duration::from_millis(20), wait_for_close).await.is_err());
    }
    let open_count = open_flags.iter().filter(|is_open| **is_open).count();
    assert!(open_count >= 32, "the signer kept {open_count} of 64 peers");
    open_flags
}

#[tokio::test]
async fn signer_with_1024_open_files_answers_64_peers() {
    expect_answer_to_each_peer(1024).await;
}

#[tokio::test]
async fn signer_with_256_open_files_keeps_its_first_30_peers() {
    assert_eq!(expect_answer_to_each_peer(256).await[..30], [true; 30], "a peer was evicted");
}
