//! Bad frames against a node process.

use std::future::poll_fn;

use pawl_engine::{LinkMessage, MAX_FRAME_BYTES, Message, encode_frame};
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
