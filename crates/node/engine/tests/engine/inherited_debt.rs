//! The debt that closed links leave in a quota must not keep a signer from a miner that connects later (rule S9).

use std::{sync::Arc, time::Duration};

use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// These use the burst of one link's quota for pings, and for announcements.
const PING_COUNT: usize = 4000;
const CERTIFICATE_COUNT: usize = 170;

/// Returns the longest time without a checkpoint in the 60 s after an unstaked miner starts, at a delay of 2 s.
/// Just before, each of `link_count` unstaked links of node 0, which signs, uses its bursts and closes.
fn measure_stall(link_count: usize) -> Duration {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    let mut peers = RawPeers::new(&mut network);
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    peers.open_link(&mut network, 0, None).send_message(&mut network, create_announcement(&block));
    network.run_for(40.0);
    let certificate = network.engines[0].get_certificates().get_certificate(1).unwrap().unwrap();
    let certificate = Message::Certificate(Arc::new(certificate));
    for link in Vec::from_iter((0..link_count).map(|_| peers.open_link(&mut network, 0, None))) {
        (0..CERTIFICATE_COUNT).for_each(|_| link.send_message(&mut network, certificate.clone()));
        (0..PING_COUNT).for_each(|_| link.send_message(&mut network, LinkMessage::Ping));
        link.close(&mut network);
        collect_messages(&mut network, 0.02);
    }
    network.add_node(|config| {
        (config.hash_rate, config.advertised_address) = (2.0 * DIFFICULTY as f64, get_address(199));
    });
    let mut stall_timer = StallTimer::new(&network);
    for _ in 0..600 {
        network.run_for(0.1);
        stall_timer.sample_height(&network);
    }
    stall_timer.longest_stall
}

#[test]
fn new_miner_is_heard_after_closed_links_have_used_their_bursts() {
    for link_count in [0, 100] {
        let stall = measure_stall(link_count);
        assert!(
            stall < Duration::from_secs(15),
            "no checkpoint for {stall:?} after {link_count} links"
        );
    }
}
