//! Unstaked peers must not keep a signer from fetching the blocks of an unstaked miner (rules S4 and S7).

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::batch::EncodedTransactions;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const MINER: usize = 1;

pub fn create_network() -> Network {
    add_signer_and_miner(Network::with_fake_signatures())
}

/// Node 0 signs, and node 1 mines. The round trip is 100 ms, and the delay holds 60 blocks.
pub fn add_signer_and_miner(mut network: Network) -> Network {
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 30_000);
    network.link_delay = Duration::from_millis(50);
    for hash_rate in [0.0, 2.0 * DIFFICULTY as f64] {
        network.add_node(|config| config.hash_rate = hash_rate);
    }
    network.run_for(60.0);
    assert!(network.get_status(0).checkpoint_height > 0);
    network
}

/// Calls `run_step` until 2 s, 2 s in which the nodes' frames are lost, and 120 s have passed.
/// Finality must advance in the last 30 s.
fn expect_finality_after_frame_loss(network: &mut Network, mut run_step: impl FnMut(&mut Network)) {
    let mut start_height = 0;
    for (seconds, drops_frames) in [(2, false), (2, true), (90, false), (30, false)] {
        start_height = network.get_status(0).checkpoint_height;
        network.drops_frames = drops_frames;
        let end = network.now + Duration::from_secs(seconds);
        while network.now < end {
            run_step(network);
        }
    }
    let (signer, miner) = (network.get_status(0), network.get_status(MINER));
    assert!(
        signer.checkpoint_height > start_height && signer.tip_height + 4 >= miner.tip_height,
        "{} checkpoints in the last 30 s; the signer's tip_height is {}, the miner's {}",
        signer.checkpoint_height - start_height,
        signer.tip_height,
        miner.tip_height,
    );
}

/// Each of `link_count` links announces one header with an unknown parent every 50 ms.
fn run_repeated_announcements(link_count: usize) {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..link_count).map(|_| peers.open_link(&mut network, 0, None)));
    let orphan = create_block(BlockId { height: 1 << 20, hash: Hash([1; 32]) }, &[], Vec::new());
    expect_finality_after_frame_loss(&mut network, |network| {
        links.iter().for_each(|link| link.send_message(network, create_announcement(&orphan)));
        collect_messages(network, 0.05);
    });
}

#[test]
fn signer_fetches_missed_blocks_beside_39_links_with_open_offers() {
    run_repeated_announcements(39);
}

/// The limit on untrusted links with offers must not cancel each download before its response.
#[test]
fn signer_fetches_missed_blocks_beside_41_links_with_open_offers() {
    run_repeated_announcements(41);
}

/// Every 200 ms, two new links announce a child of the signer's tip with a false height: near that
/// tip, and near the miner's. Their layouts give a wrong body, and they do not answer the next request.
#[test]
fn silent_peers_do_not_defer_an_honest_offer_forever() {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let (mut links, mut step_index) = (VecDeque::new(), 0);
    let transfer = network.create_transfer(1000, 1);
    let batch_id = EncodedTransactions::new(std::slice::from_ref(&transfer)).compute_batch_id();
    expect_finality_after_frame_loss(&mut network, |network| {
        let tips = [0, MINER].map(|index| network.engines[index].get_dag().get_tip());
        for (tip, offset) in tips.iter().zip([0, 4]) {
            let parent = BlockId { height: tip.height / 16 * 16 + 20, hash: tips[0].hash };
            let body = vec![network.create_transfer(offset + step_index % 4, 1)];
            let header = create_block(parent, &[], body).header;
            let link = peers.open_link(network, 0, None);
            link.send_message(network, announce_false_layout(header, batch_id));
            links.push_back(link);
            for (link, message) in collect_messages(network, 0.0) {
                if let Message::Chain(DagMessage::Request {
                    id,
                    request: Request::Batches { .. },
                }) = message
                {
                    let response = create_batches(std::slice::from_ref(&transfer));
                    link.send_message(network, DagMessage::Response { id, response });
                    network.run_for(0.0);
                }
            }
        }
        step_index += 1;
        while links.len() > 6 {
            links.pop_front().unwrap().close(network);
        }
        network.run_for(0.2);
    });
}

/// The miner's link is the newest and has delivered nothing, so no exemption of rule S12 covers it.
#[test]
fn signer_fetches_the_blocks_of_a_new_miner_beside_100_links_with_open_offers() {
    let mut network = Network::with_fake_signatures();
    network.link_delay = Duration::from_millis(50);
    network.add_node(|config| config.hash_rate = 0.0);
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..100).map(|_| peers.open_link(&mut network, 0, None)));
    network.drops_frames = true;
    network.add_node(|config| config.hash_rate = 2.0 * DIFFICULTY as f64);
    collect_messages(&mut network, 5.0);
    network.drops_frames = false;
    let orphan = create_block(BlockId { height: 1 << 20, hash: Hash([1; 32]) }, &[], Vec::new());
    while network.get_status(0).checkpoint_height == 0 {
        assert!(network.now < Duration::from_secs(180), "no checkpoint within 180 s");
        links.iter().for_each(|link| link.send_message(&mut network, create_announcement(&orphan)));
        collect_messages(&mut network, 0.05);
    }
}

/// All links are untrusted, and a new one has never been asked, which must earn it no turn.
#[test]
fn reconnecting_peer_does_not_take_every_turn_from_an_untrusted_link() {
    let mut network = Network::with_fake_signatures();
    network.add_node(|config| config.hash_rate = 0.0);
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = 1000;
    let old_link = peers.open_link(&mut network, 0, None);
    let (mut new_links, mut request_count) = (VecDeque::new(), 0);
    for _ in 0..120 {
        old_link.send_message(&mut network, LinkMessage::Status(peers.hello.status));
        for (link, message) in collect_messages(&mut network, 0.25) {
            if let (true, Message::GetCertificates { id, .. }) = (link == old_link, message) {
                let page = CertificatePage::default();
                link.send_message(&mut network, Message::Certificates { id, page });
                request_count += 1;
            }
        }
        new_links.push_back(peers.open_link(&mut network, 0, None));
        if new_links.len() > 4 {
            new_links.pop_front().unwrap().close(&mut network);
        }
    }
    assert!(request_count >= 10, "the old link was asked {request_count} times in 30 s");
}

/// 500 links announce an orphan every 2 s. If `mines_blocks`, 20 of them each deliver one block at the
/// start of every 100 s, which takes 10% of the hash rate. Returns the longest time without a
/// checkpoint in 600 s.
fn measure_stall_beside_500_links(mines_blocks: bool) -> Duration {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..500).map(|_| peers.open_link(&mut network, 0, None)));
    let orphan = create_block(BlockId { height: 1 << 20, hash: Hash([1; 32]) }, &[], Vec::new());
    let (mut height, mut executed_at, mut longest_stall) = (0, network.now, Duration::ZERO);
    for step_index in 0..300 {
        let mut parent = network.engines[0].get_dag().get_tip();
        for link in links.iter().take(20).filter(|_| mines_blocks && step_index % 50 == 0) {
            let block = create_block(parent, &[], Vec::new());
            link.send_message(&mut network, create_announcement(&block));
            network.run_for(0.001);
            parent = get_block_id(&block);
        }
        links.iter().for_each(|link| link.send_message(&mut network, create_announcement(&orphan)));
        collect_messages(&mut network, 2.0);
        let newest_height = network.get_status(0).checkpoint_height;
        if newest_height > height {
            (height, executed_at) = (newest_height, network.now);
        }
        longest_stall = longest_stall.max(network.now - executed_at);
    }
    longest_stall
}

#[test]
fn exempt_miner_is_fetched_beside_500_links_with_open_offers() {
    let stall = measure_stall_beside_500_links(false);
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}

#[test]
fn miner_is_fetched_beside_500_links_of_which_20_take_the_exemptions() {
    let stall = measure_stall_beside_500_links(true);
    assert!(stall < Duration::from_secs(30), "no checkpoint for {stall:?}");
}
