//! An unstaked peer must not keep a new node from starting from a snapshot (rules N3 and N4).

use std::{sync::Arc, time::Duration};

use pawl_chain::Block;
use pawl_engine::*;

use crate::{network::*, raw_peers::*};

/// What a peer sends a new node while the handshake with node 0 takes its round trip of 100 ms.
#[derive(Clone, Copy, PartialEq)]
enum EarlyMessages {
    Nothing,
    /// Checkpoint 1 and its blocks.
    FirstCheckpoint,
    /// Also a lease for that height, as a member with three seats.
    FirstCheckpointAndLease,
}

/// Node 0 has pruned checkpoint 1. The new node has `retention`.
fn expect_new_node_to_sync(early_messages: EarlyMessages, retention: Duration) {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 99;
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
    network.add_node(|config| config.retention = Some(retention));
    if early_messages != EarlyMessages::Nothing {
        let key_index = (early_messages == EarlyMessages::FirstCheckpointAndLease).then_some(1);
        let link = RawPeers::new(&mut network).open_link(&mut network, 1, key_index);
        blocks.iter().for_each(|block| link.send_message(&mut network, create_announcement(block)));
        link.send_message(&mut network, Message::Certificate(Arc::new(certificate)));
        network.run_for(0.01);
        let lease = create_lease_message(network.now, 1);
        link.send_message(&mut network, lease);
    }
    network.run_for(600.0);
    let status = network.get_status(1);
    assert!(status.is_current(), "at checkpoint {}: {}", status.checkpoint_height, status.reason);
}

#[test]
fn new_node_starts_from_a_snapshot_over_a_link_with_a_delay() {
    expect_new_node_to_sync(EarlyMessages::Nothing, Duration::from_secs(1));
}

#[test]
fn peer_that_sends_the_first_checkpoint_does_not_end_snapshot_sync() {
    expect_new_node_to_sync(EarlyMessages::FirstCheckpoint, Duration::from_secs(1));
}

#[test]
fn first_checkpoint_does_not_end_snapshot_sync_with_a_long_retention() {
    expect_new_node_to_sync(EarlyMessages::FirstCheckpoint, Duration::from_secs(86_400));
}

#[test]
fn false_lease_does_not_end_snapshot_sync() {
    expect_new_node_to_sync(EarlyMessages::FirstCheckpointAndLease, Duration::from_secs(86_400));
}
