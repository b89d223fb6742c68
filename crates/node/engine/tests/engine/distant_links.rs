//! A node must follow the blocks of an honest distant link, whatever other peers send (rule S20).

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::{Amount, BlockId, Hash};
use pawl_chain::{AccountKey, Action, Block};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const BODY_LENGTH: u64 = 300;
/// With it a body has 84 kB.
const MEMO_BYTES: usize = 128;
const RESPONSE_STEP_COUNT: u64 = 12;

/// Returns how many pivot blocks node 1 lacks after 150 s. Its round trip to node 0, which signs, is 20 s.
///
/// A miner gives node 0 two blocks a second, whose transfers no mempool admits. `member_count` members with
/// three seats each connect to node 1 later, claim a tip that does not exist, and refuse each request after 6 s.
fn measure_block_lag(member_count: usize) -> u64 {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(5);
    network.genesis.stakes[0].amount.0 *= 96;
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 180_000);
    network.add_node(|config| config.hash_rate = 0.0);
    network.add_node(|_| {});
    network.run_for(5.0);
    network.link_delay = Duration::from_secs(10);
    let mut peers = RawPeers::new(&mut network);
    let miner_link = peers.open_link(&mut network, 0, None);
    let links =
        Vec::from_iter((1..=member_count).map(|it| peers.open_link(&mut network, 1, Some(it))));
    let (chain_id, sender) = (network.genesis.compute_chain_id(), AccountKey::derive_test_key(50));
    let (recipient, memo) = (sender.get_address(), "m".repeat(MEMO_BYTES));
    let action = Action::Transfer { recipient, amount: Amount(1), memo };
    let mut refusals = VecDeque::new();
    for step_index in 0..300 {
        let nonces = step_index * BODY_LENGTH..(step_index + 1) * BODY_LENGTH;
        let body = nonces.map(|nonce| sender.sign_transaction(&chain_id, nonce, action.clone()));
        let block = create_block(network.engines[0].get_dag().get_tip(), &[], body.collect());
        publish_epoch(&mut network, miner_link, &[block]);
        let tip = BlockId { height: (1 << 20) + step_index, hash: Hash([1; 32]) };
        let status = LinkMessage::Status(PeerStatus { tip, ..peers.hello.status });
        links.iter().for_each(|link| link.send_message(&mut network, status.clone()));
        for (link, message) in collect_messages(&mut network, 0.5) {
            if let Message::Chain(DagMessage::Request { id, .. }) = message {
                refusals.push_back((step_index + RESPONSE_STEP_COUNT, link, id));
            }
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            let response = Response::Unavailable;
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
    }
    let [height, distant_height] = [0, 1].map(|it| network.engines[it].get_dag().get_tip().height);
    height - distant_height
}

/// A block takes one and a half round trips, in which 60 more are found.
const MAX_LAG: u64 = 80;

#[test]
fn distant_node_follows_beside_three_slow_members() {
    let lag = measure_block_lag(3);
    assert!(lag < MAX_LAG, "node 1 lacks {lag} blocks");
}

#[test]
fn distant_node_follows_beside_four_slow_members() {
    let lag = measure_block_lag(4);
    assert!(lag < MAX_LAG, "node 1 lacks {lag} blocks");
}

/// Returns how many pivot blocks node 0, which signs, lacks after 150 s. Node 1 mines, has no stake, and has a
/// round trip of 30 s. One account gives it 300 transfers a second, and node 0 conflicting ones, so only the
/// bodies bring them. With `is_dialed`, node 0 has the miner as
/// a bootstrap address, and otherwise the miner accepts no connection.
///
/// `slow_link_count` peers without stake announce each block to node 0 before the miner does. They refuse
/// requests for headers after 6 s, and ignore those for bodies. If `is_mining`, they also take turns to deliver a side block.
fn measure_signer_lag(seed: u8, is_dialed: bool, slow_link_count: usize, is_mining: bool) -> u64 {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 180_000);
    network.add_node(|config| {
        config.hash_rate = 0.0;
        config.bootstrap_addresses.extend(is_dialed.then(|| get_address(1)));
    });
    network.add_node(|config| {
        config.hash_rate = 2.0 * DIFFICULTY as f64;
        config.random_seed = [1 + seed; 32];
        config.advertised_address = get_address(if is_dialed { 1 } else { 199 });
    });
    network.run_for(5.0);
    network.link_delay = Duration::from_secs(15);
    let mut peers = RawPeers::new(&mut network);
    let links = [0, 1].map(|index| peers.open_link(&mut network, index, None));
    let slow_links =
        Vec::from_iter((0..slow_link_count).map(|_| peers.open_link(&mut network, 0, None)));
    let mut refusals = VecDeque::new();
    for step_index in 0..1500 {
        for (link, amount) in links.into_iter().zip(1..) {
            let nonces = step_index * 30..(step_index + 1) * 30;
            let transfers = Vec::from_iter(nonces.map(|it| network.create_transfer(it, amount)));
            link.send_message(&mut network, DagMessage::push_transactions(&transfers));
        }
        if is_mining && step_index % 5 == 0 {
            let dag = network.engines[0].get_dag();
            let height = dag.get_tip().height.saturating_sub(4);
            let parent = BlockId { height, hash: dag.get_pivot_hash(height).unwrap().unwrap() };
            let body = vec![network.create_transfer(step_index * 30, 1)];
            let link = slow_links[step_index as usize / 5 % slow_link_count];
            link.send_message(&mut network, create_announcement(&create_block(parent, &[], body)));
        }
        network.events.clear();
        for (link, message) in collect_messages(&mut network, 0.1) {
            if let Message::Chain(DagMessage::Request { id, request }) = message
                && slow_links.contains(&link)
                && !matches!(request, Request::Bodies { .. })
            {
                refusals.push_back((step_index + 60, link, id));
            }
        }
        for (_, event) in mem::take(&mut network.events) {
            let Event::BlockMined { hash, header, .. } = event else { continue };
            let transactions = network.engines[1].get_dag().get_transactions(&hash).unwrap();
            let block = Block { header, transactions: transactions.unwrap() };
            for link in &slow_links {
                link.send_message(&mut network, create_announcement(&block));
            }
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            let response = Response::Unavailable;
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
    }
    let [signer_height, height] = [0, 1].map(|it| network.engines[it].get_dag().get_tip().height);
    height - signer_height
}

#[test]
fn signer_follows_a_distant_miner_that_it_has_dialed() {
    let lag = measure_signer_lag(0, true, 0, false);
    assert!(lag < 130, "the signer lacks {lag} blocks");
}

#[test]
fn signer_follows_a_distant_miner_that_accepts_no_connection() {
    let lag = measure_signer_lag(0, false, 0, false);
    assert!(lag < 130, "the signer lacks {lag} blocks");
}

#[test]
fn signer_follows_a_distant_inbound_miner_beside_slow_peers_that_withhold_its_bodies() {
    let lag = measure_signer_lag(0, false, 8, false);
    assert!(lag < 130, "the signer lacks {lag} blocks");
}

#[test]
fn signer_follows_a_distant_inbound_miner_beside_a_hostile_miner_with_slow_links() {
    let lag = measure_signer_lag(0, false, 8, true);
    assert!(lag < 130, "the signer lacks {lag} blocks");
}

#[test]
#[ignore = "a campaign: runs 8 seeds"]
fn run_campaign_of_a_hostile_miner_with_slow_links() {
    let lags = Vec::from_iter((0..8).map(|seed| measure_signer_lag(seed, false, 8, true)));
    assert!(lags.iter().all(|lag| *lag < 130), "the signer lacks {lags:?} blocks");
    println!("the signer lacks {lags:?} blocks");
}
