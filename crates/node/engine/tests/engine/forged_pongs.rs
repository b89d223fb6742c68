//! Members that answer pings with false times must not stop the round timer (rule A17).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use pawl_agreement::VoterMessage;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const HONEST_COUNT: usize = 67;
const MALICIOUS_COUNT: usize = 33;

/// Returns the longest time without a checkpoint in 90 s, and the number of checkpoints.
///
/// Honest members hold 201 seats, with a round trip of 100 ms. The others neither propose nor vote, and
/// answer each ping within 10 ms. If `is_forging`, a ping whose three recipients are all malicious
/// gets the least time that the signer accepts.
fn measure_longest_stall(is_forging: bool) -> (Duration, u64) {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(HONEST_COUNT + MALICIOUS_COUNT);
    (network.signer_count, network.link_delay) = (HONEST_COUNT, Duration::from_millis(50));
    (0..HONEST_COUNT).for_each(|_| network.add_node(|_| {}));
    network.run_for(15.0);
    let mut peers = RawPeers::new(&mut network);
    let member_links = Vec::from_iter((0..HONEST_COUNT).map(|node_index| {
        let key_indexes = HONEST_COUNT..HONEST_COUNT + MALICIOUS_COUNT;
        Vec::from_iter(key_indexes.map(|it| peers.open_link(&mut network, node_index, Some(it))))
    }));
    let (start_height, mut answered_times) =
        (network.get_status(0).checkpoint_height, BTreeMap::new());
    let (mut height, mut executed_at, mut longest_stall) =
        (start_height, network.now, Duration::ZERO);
    for _ in 0..9000 {
        let mut pings = BTreeMap::<_, Vec<RawLink>>::new();
        for (link, message) in collect_messages(&mut network, 0.01) {
            match message {
                Message::Link(LinkMessage::Ping) => {
                    link.send_message(&mut network, LinkMessage::Status(peers.hello.status));
                }
                Message::Voter(message) => {
                    if let VoterMessage::Ping { sent_at_ns } = *message {
                        pings.entry((link.node_index, sent_at_ns)).or_default().push(link);
                    }
                }
                _ => {}
            }
        }
        for ((node_index, ping_time), links) in pings {
            let sent_at_ns = match answered_times.get(&node_index) {
                Some(time) if is_forging && links.len() == 3 => time + 1,
                _ => ping_time,
            };
            answered_times.insert(node_index, sent_at_ns);
            // The next ping goes to the responder and two others, so the responder must be none of those.
            let responder =
                member_links[node_index].iter().find(|link| !links.contains(link)).unwrap();
            responder.send_message(
                &mut network,
                Message::Voter(Arc::new(VoterMessage::Pong { sent_at_ns })),
            );
        }
        let newest_height = network.engines[0].get_certificates().get_newest().height;
        if newest_height > height {
            (height, executed_at) = (newest_height, network.now);
        }
        longest_stall = longest_stall.max(network.now - executed_at);
    }
    (longest_stall, height - start_height)
}

#[test]
fn forged_pongs_at_most_double_the_longest_stall() {
    let [usual, forged] = [false, true].map(measure_longest_stall);
    assert!(usual.1 > 0 && forged.0 <= 2 * usual.0, "{forged:?} against {usual:?}");
}
