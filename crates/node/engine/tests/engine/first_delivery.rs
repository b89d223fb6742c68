//! Peers that are the first to deliver an honest miner's blocks must not suppress its later ones (rules S4 and S12).

use std::{mem, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_chain::Block;
use pawl_engine::*;

use crate::{fetch_starvation::create_network, network::*, raw_peers::*};

fn create_orphan(index: u64) -> Block {
    create_block(BlockId { height: (1 << 20) + index, hash: Hash([1; 32]) }, &[], Vec::new())
}

/// Node 0 signs, and node 1 mines. Returns the longest time without a checkpoint in 240 s, in which
/// 200 unstaked links announce one of two orphans every 2 s. Those that get no request reconnect.
///
/// If `forwards_blocks`, 20 of them have forwarded the miner's blocks for 700 s before, 40 ms faster
/// than its own link. The attacker mines nothing but the orphans.
fn measure_stall_after_forwarding(forwards_blocks: bool) -> Duration {
    let mut network = create_network();
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..20).map(|_| peers.open_link(&mut network, 0, None)));
    let mut forwarding_links = links.iter().cycle();
    network.events.clear();
    for step_index in 0..70_000 {
        if step_index % 900 == 0 {
            links.iter().for_each(|link| link.send_message(&mut network, LinkMessage::Ping));
        }
        collect_messages(&mut network, 0.01);
        for (_, event) in mem::take(&mut network.events) {
            if let (true, Event::BlockMined { header, .. }) = (forwards_blocks, event) {
                let message = create_announcement(&Block { header, transactions: Vec::new() });
                forwarding_links.next().unwrap().send_message(&mut network, message);
            }
        }
    }
    let (mut other_links, mut stall_timer) = (Vec::new(), StallTimer::new(&network));
    // A request that times out removes only one of the two offers.
    for orphan in [0, 1].map(create_orphan).iter().cycle().take(120) {
        other_links.resize_with(180, || peers.open_link(&mut network, 0, None));
        for link in links.iter().chain(&other_links) {
            link.send_message(&mut network, create_announcement(orphan));
        }
        let messages = collect_messages(&mut network, 2.0);
        let is_request = |it: &Message| matches!(it, Message::Chain(DagMessage::Request { .. }));
        let is_idle =
            |link: &mut RawLink| !messages.iter().any(|it| it.0 == *link && is_request(&it.1));
        other_links.extract_if(.., is_idle).for_each(|link| link.close(&mut network));
        stall_timer.sample_height(&network);
    }
    stall_timer.longest_stall
}

#[test]
fn miner_is_fetched_beside_200_links_without_credit() {
    let stall = measure_stall_after_forwarding(false);
    assert!(stall < Duration::from_secs(60), "no checkpoint for {stall:?}");
}

#[test]
fn miner_is_fetched_beside_200_links_of_which_20_have_forwarded_its_blocks() {
    let stall = measure_stall_after_forwarding(true);
    assert!(stall < Duration::from_secs(60), "no checkpoint for {stall:?}");
}

/// Node 0 signs. The only miner is scripted, and its only honest peer is node 1. Returns the longest
/// time without a checkpoint in 180 s, in which 8 unstaked links hold open offers on the signer.
///
/// If `forwards_blocks`, a member gives node 1 each block 10 ms before the miner does.
fn measure_stall_behind_relay_node(forwards_blocks: bool) -> Duration {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 99;
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.confirmation_delay_ms) = (3600, 10_000);
    network.link_delay = Duration::from_millis(50);
    (0..2).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    network.run_for(10.0);
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter((0..8).map(|_| peers.open_link(&mut network, 0, None)));
    let [member_link, miner_link] = [Some(1), None].map(|it| peers.open_link(&mut network, 1, it));
    let (orphan, mut stall_timer) = (create_orphan(0), StallTimer::new(&network));
    for step_index in 0..420 {
        let block = create_block(network.engines[1].get_dag().get_tip(), &[], Vec::new());
        links.iter().for_each(|link| link.send_message(&mut network, create_announcement(&orphan)));
        if forwards_blocks && step_index >= 60 {
            member_link.send_message(&mut network, create_announcement(&block));
        }
        member_link.send_message(&mut network, LinkMessage::Ping);
        network.run_for(0.01);
        miner_link.send_message(&mut network, create_announcement(&block));
        collect_messages(&mut network, 0.49);
        stall_timer.sample_height(&network);
    }
    stall_timer.longest_stall
}

#[test]
fn relay_node_forwards_the_blocks_of_a_miner_without_an_honest_member() {
    let stall = measure_stall_behind_relay_node(false);
    assert!(stall < Duration::from_secs(60), "no checkpoint for {stall:?}");
}

#[test]
fn relay_node_forwards_the_blocks_that_a_malicious_member_delivers_first() {
    let stall = measure_stall_behind_relay_node(true);
    assert!(stall < Duration::from_secs(60), "no checkpoint for {stall:?}");
}
