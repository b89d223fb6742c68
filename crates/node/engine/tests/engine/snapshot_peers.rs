//! An unstaked peer must not keep a new node from starting from a snapshot (rules N3 and N4).

use std::{sync::Arc, time::Duration};

use pawl_chain::Block;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// Node 0 has pruned checkpoint 1. If `sends_first_checkpoint`, a peer sends the new node that
/// checkpoint and its blocks while the handshake with node 0 takes its round trip of 100 ms.
fn expect_new_node_to_sync(sends_first_checkpoint: bool) {
    let mut network = Network::with_fake_signatures();
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.reference_depth) = (8, 16);
    parameters.is_test_network = true;
    let set_retention = |config: &mut EngineConfig| config.retention = Some(Duration::from_secs(1));
    network.add_node(set_retention);
    network.run_for(6.0);
    let engine = &network.engines[0];
    let certificate = engine.get_certificates().get_certificate(1).unwrap().unwrap();
    let blocks = Vec::from_iter((1..=certificate.checkpoint.get_pivot().height).map(|height| {
        let hash = engine.get_dag().get_pivot_hash(height).unwrap().unwrap();
        let header = engine.get_dag().get_summary(&hash).unwrap().unwrap().header;
        Block { header, transactions: Vec::new() }
    }));
    network.run_for(100.0);

    network.link_delay = Duration::from_millis(50);
    network.add_node(set_retention);
    if sends_first_checkpoint {
        let link = RawPeers::new(&mut network).open_link(&mut network, 1, None);
        blocks.iter().for_each(|block| link.send_message(&mut network, create_announcement(block)));
        link.send_message(&mut network, Message::Certificate(Arc::new(certificate)));
    }
    network.run_for(600.0);
    let status = network.get_status(1);
    assert!(status.is_current(), "at checkpoint {}: {}", status.checkpoint_height, status.reason);
}

#[test]
fn new_node_starts_from_a_snapshot_over_a_link_with_a_delay() {
    expect_new_node_to_sync(false);
}

#[test]
fn peer_that_sends_the_first_checkpoint_does_not_end_snapshot_sync() {
    expect_new_node_to_sync(true);
}
