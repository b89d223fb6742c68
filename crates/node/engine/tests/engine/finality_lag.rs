//! The finality lag includes the time for which a node has lacked a block that it knows of (rule R4).

use pawl_chain::Block;
use pawl_engine::*;
use pawl_status::FinalityState;

use crate::{history_gaps::copy_node, network::*, raw_peers::*};

/// Returns a node that neither signs nor mines, a link to it, and a block that it has to request.
fn create_network(min_confirmation_count: u16) -> (Network, RawLink, Block) {
    let mut network = Network::with_fake_signatures();
    network.signer_count = 0;
    network.genesis.parameters.min_confirmation_count = min_confirmation_count;
    network.add_node(|config| config.hash_rate = 0.0);
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, None);
    let parent = network.engines[0].get_dag().get_tip();
    let block = create_block(parent, &[], vec![network.create_transfer(0, 1)]);
    (network, link, block)
}

#[test]
fn lag_counts_from_the_announcement_also_after_the_body_arrives_and_after_a_restart() {
    let (mut network, link, block) = create_network(1);
    link.send_message(&mut network, create_announcement(&block));
    let messages = collect_messages(&mut network, 20.0);
    let status = network.get_status(0);
    // The confirmation delay is 2 s.
    assert_eq!((status.tip_height, status.finality_lag_ms), (0, 18_000));

    for (_, message) in messages {
        if let Message::Chain(DagMessage::Request { id, request }) = message {
            let response = create_response(&request, std::slice::from_ref(&block));
            link.send_message(&mut network, DagMessage::Response { id, response });
        }
    }
    network.run_for(1.0);
    let status = network.get_status(0);
    assert_eq!((status.tip_height, status.finality_lag_ms), (1, 19_000));

    let index = copy_node(&mut network, 0, |_| {});
    network.run_for(1.0);
    let status = network.get_status(index);
    assert_eq!((status.tip_height, status.finality_lag_ms), (1, 20_000), "after a restart");
}

#[test]
fn withheld_block_causes_no_lag_beside_a_stored_one() {
    let (mut network, link, withheld) = create_network(1);
    link.send_message(&mut network, create_announcement(&withheld));
    network.run_for(20.0);
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    link.send_message(&mut network, create_announcement(&block));
    network.run_for(1.0);
    let status = network.get_status(0);
    assert_eq!((status.tip_height, status.finality_lag_ms), (1, 0));
}

#[test]
fn header_that_does_not_extend_the_checkpoint_causes_no_lag() {
    let (mut network, link, block) = create_network(1);
    let mut parent = get_block_id(&block);
    parent.height = 0;
    link.send_message(&mut network, create_announcement(&create_block(parent, &[], Vec::new())));
    network.run_for(20.0);
    assert_eq!(network.get_status(0).finality_lag_ms, 0);
}

#[test]
fn block_that_waits_for_a_confirmation_causes_no_lag() {
    let (mut network, link, block) = create_network(2);
    link.send_message(&mut network, create_announcement(&block));
    network.run_for(20.0);
    assert_eq!(network.get_status(0).finality_lag_ms, 0);
    let child = create_block(get_block_id(&block), &[], Vec::new());
    link.send_message(&mut network, create_announcement(&child));
    network.run_for(5.0);
    assert_eq!(network.get_status(0).finality_lag_ms, 5000);
}

#[test]
fn wait_for_a_confirmation_causes_no_lag_after_a_restart() {
    let (mut network, link, _) = create_network(2);
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    link.send_message(&mut network, create_announcement(&block));
    network.run_for(20.0);
    let index = copy_node(&mut network, 0, |_| {});
    network.run_for(5.0);
    let status = network.get_status(index);
    assert_eq!((status.tip_height, status.finality_lag_ms), (1, 0));
}

/// Returns a signer and an observer with one final block and one that is not eligible. Both have timestamp 0.
pub fn create_network_with_false_timestamps() -> Network {
    let mut network = Network::with_fake_signatures();
    network.genesis.parameters.confirmation_delay_ms = 30_000;
    (0..2).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    let mut peers = RawPeers::new(&mut network);
    for duration_s in [100.0, 1.0] {
        let link = peers.open_link(&mut network, 0, None);
        let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
        link.send_message(&mut network, create_announcement(&block));
        network.run_for(duration_s);
    }
    network
}

/// Checks that node `index`, which has just started, reports the state of node 1 after 10 s.
pub fn expect_waiting_status(network: &mut Network, index: usize) {
    network.run_for(10.0);
    let [expected, status] = [1, index].map(|it| network.get_status(it));
    assert_eq!(
        (expected.finality, expected.checkpoint_height, expected.tip_height),
        (FinalityState::Waiting, 1, 2)
    );
    assert!(status.is_current());
    assert_eq!(status.finality, expected.finality, "a false timestamp changes the status");
}

#[test]
fn restart_keeps_the_status_beside_a_false_timestamp() {
    let mut network = create_network_with_false_timestamps();
    let index = copy_node(&mut network, 1, |_| {});
    expect_waiting_status(&mut network, index);
}
