//! Members that exhaust a node's quota for announcements (rule S9) must not make it drop the certificates
//! that override a false lease (rule R5).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::Amount;
use pawl_chain::{AccountKey, Action};
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

const STEP_SECONDS: f64 = 0.02;
const TRANSACTION_COUNT: usize = 13_000;

/// Returns the greatest staleness at which node 1 is current in 60 s of full blocks. Node 0 signs, and is its
/// only source of certificates, but also sends it false leases. `flooder_count` other members, on two
/// links each, announce a block that it holds.
fn measure_staleness(flooder_count: usize) -> Duration {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(100);
    network.genesis.stakes[0].amount.0 *= 201;
    network.link_delay = Duration::from_millis(50);
    (0..2).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    network.run_for(2.0);
    let mut peers = RawPeers::new(&mut network);
    let miner_link = peers.open_link(&mut network, 0, None);
    let member_links = Vec::from_iter((4..4 + 2 * flooder_count).map(|index| {
        peers.hello.instance_id = index as u64;
        peers.hello.advertised_address.set_port(index as u16);
        peers.open_link(&mut network, 1, Some(index / 2))
    }));
    let (sender, chain_id) = (AccountKey::derive_test_key(50), network.genesis.compute_chain_id());
    let (recipient, memo) = (sender.get_address(), String::new());
    // One transfer stands for a full body, to save its verification.
    let action = Action::Transfer { recipient, amount: Amount(1), memo };
    let body = vec![sender.sign_transaction(&chain_id, 0, action); TRANSACTION_COUNT];
    let mut block = create_block(network.engines[0].get_dag().get_tip(), &[], body);
    let flood = DagMessage::Announce(Arc::new(Announcement::new(
        block.header.clone(),
        &block.transactions,
    )));
    let (mut flooders, mut certified_times) = (member_links.iter().cycle(), VecDeque::new());
    let mut max_staleness = Duration::ZERO;
    for step_index in 0..3000 {
        if step_index % 25 == 0 {
            publish_epoch(&mut network, miner_link, std::slice::from_ref(&block));
            block = create_block(get_block_id(&block), &[], block.transactions);
            network.send_false_lease(1);
        }
        for link in flooders.by_ref().take(8).filter(|_| step_index > 100) {
            link.send_message(&mut network, flood.clone());
        }
        collect_messages(&mut network, STEP_SECONDS);
        let status = network.get_status(1);
        certified_times
            .push_back((network.engines[0].get_certificates().get_newest().height, network.now));
        while certified_times.pop_front_if(|it| it.0 <= status.checkpoint_height).is_some() {}
        if let Some((_, time)) = certified_times.front().filter(|_| status.is_current()) {
            max_staleness = max_staleness.max(network.now - *time);
        }
    }
    assert!(network.get_status(0).checkpoint_height > 30);
    max_staleness
}

#[test]
fn false_lease_is_overridden_under_full_blocks() {
    let staleness = measure_staleness(0);
    assert!(staleness <= Duration::from_secs(5), "current at a staleness of {staleness:?}");
}

#[test]
fn false_lease_is_overridden_while_98_members_flood_the_node() {
    let staleness = measure_staleness(98);
    assert!(staleness <= Duration::from_secs(5), "current at a staleness of {staleness:?}");
}
