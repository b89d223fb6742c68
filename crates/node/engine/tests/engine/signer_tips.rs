//! The tips that members name on signer links (rule S4).

use std::{collections::BTreeSet, time::Duration};

use pawl_certificate::{BlockId, hash_value};
use pawl_engine::*;

use crate::network::*;

const MEMBER_COUNT: usize = 13;

#[test]
fn members_with_false_tips_do_not_keep_another_from_being_asked() {
    let mut network = Network::new(0);
    network.stake_keys(MEMBER_COUNT + 1);
    network.add_node(|_| {});
    let mut statuses = Vec::new();
    for index in 1..=MEMBER_COUNT {
        let connection = ConnectionId(1000 + index as u64);
        let (node_id, address) = (get_node_id(100 + index), get_address(100 + index));
        let hello = Hello {
            advertised_address: address,
            is_relay: false,
            address_record: Some(network.create_address_record(index, node_id, address)),
            ..network.create_hello()
        };
        let tip = BlockId { height: 10, hash: hash_value("test/tip", &connection.0) };
        statuses.push((connection, PeerStatus { tip, ..hello.status }));
        let connected = Input::Connected { connection, node_id, address, is_outbound: false };
        let messages = vec![Message::Link(LinkMessage::Hello(Box::new(hello)))];
        for input in [connected, Input::Received { connection, messages }] {
            network.engines[0].handle_input(network.now, input).unwrap();
        }
    }
    // No member answers, so each offer stays open, and the first members always renew theirs first.
    let (engine, mut asked_links) = (&mut network.engines[0], BTreeSet::new());
    for seconds in 1..=35 {
        let now = network.now + Duration::from_secs(seconds);
        for (connection, status) in &statuses {
            let messages = vec![Message::Link(LinkMessage::Status(*status))];
            engine
                .handle_input(now, Input::Received { connection: *connection, messages })
                .unwrap();
        }
        while let Some(output) = engine.poll_output() {
            if let Output::Send { connection, messages } = output
                && messages
                    .iter()
                    .any(|message| matches!(message, Message::Chain(DagMessage::Request { .. })))
            {
                asked_links.insert(connection);
            }
        }
        // Up to three are relay peers. The others take turns (rule S7).
        assert!(asked_links.len() as u64 <= 4 + seconds / 2, "{asked_links:?} after {seconds} s");
    }
    assert_eq!(asked_links.len(), MEMBER_COUNT, "{asked_links:?}");
}
