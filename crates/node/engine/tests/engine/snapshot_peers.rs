//! An unstaked peer must not keep a new node from starting from a snapshot (rules N3 and N4).

use std::{collections::VecDeque, sync::Arc, time::Duration};

use pawl_certificate::{Address, Amount, hash_value};
use pawl_chain::{Block, GenesisAccount};
use pawl_engine::*;

use crate::{network::*, raw_peers::*, snapshots::set_retention};

/// What a peer sends a new node while the handshake with node 0 takes its round trip of 100 ms.
#[derive(Clone, Copy, PartialEq)]
enum EarlyMessages {
    Nothing,
    /// Checkpoint 1 and its blocks.
    FirstCheckpoint,
    /// Also a lease for that height, with the key of node 0.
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
        let key_index = (early_messages == EarlyMessages::FirstCheckpointAndLease).then_some(0);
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

/// Returns the time in which a new node syncs from a snapshot with 24 chunks of accounts, within 600 s.
/// Each of `member_count` members claims the height of node 0, and refuses each request after 1.9 s.
fn measure_snapshot_sync_beside_members(member_count: usize) -> Option<Duration> {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(100);
    network.genesis.stakes[0].amount = Amount(201_000_000);
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.reference_depth) = (128, 16);
    parameters.is_test_network = true;
    network.genesis.accounts.extend((0..24 * 4096).map(|index: u32| GenesisAccount {
        address: Address(hash_value("test", &index).0),
        balance: Amount(1),
    }));
    network.add_node(set_retention);
    while network.get_status(0).first_retained_height < 2 {
        assert!(network.now < Duration::from_secs(3600), "node 0 has not pruned within 3,600 s");
        network.run_for(10.0);
    }
    network.link_delay = Duration::from_millis(50);
    network.add_node(set_retention);
    let mut peers = RawPeers::new(&mut network);
    peers.hello.status.checkpoint_height = network.get_status(0).checkpoint_height;
    let links =
        Vec::from_iter((1..=member_count).map(|it| peers.open_link(&mut network, 1, Some(it))));
    let (start, mut refusals) = (network.now, VecDeque::new());
    for step_index in 0..6000 {
        if step_index % 20 == 0 {
            let checkpoint_height = network.get_status(0).checkpoint_height;
            let status =
                LinkMessage::Status(PeerStatus { checkpoint_height, ..peers.hello.status });
            links.iter().for_each(|link| link.send_message(&mut network, status.clone()));
        }
        for (link, message) in collect_messages(&mut network, 0.1) {
            if let Message::Snapshot(SnapshotMessage::Request { id, .. }) = message {
                refusals.push_back((step_index + 18, link, id));
            }
        }
        while let Some((_, link, id)) = refusals.pop_front_if(|it| it.0 <= step_index) {
            let message =
                SnapshotMessage::Response { id, response: SnapshotResponse::Unavailable.into() };
            link.send_message(&mut network, Message::Snapshot(message));
        }
        if network.events.drain(..).any(|it| matches!(it, (1, Event::SnapshotInstalled { .. }))) {
            return Some(network.now - start);
        }
    }
    None
}

#[test]
fn new_node_installs_a_snapshot_beside_7_members_that_refuse_slowly() {
    let time = measure_snapshot_sync_beside_members(7);
    assert!(time.is_some_and(|it| it < Duration::from_secs(60)), "installed after {time:?}");
}

#[test]
fn new_node_installs_a_snapshot_beside_99_members_that_refuse_slowly() {
    let time = measure_snapshot_sync_beside_members(99);
    assert!(time.is_some_and(|it| it < Duration::from_secs(60)), "installed after {time:?}");
}

/// Node 0 has certified one checkpoint, and gets no further block. A member claims a great height, so
/// that the new node waits for a manifest, and gives it false leases.
fn expect_no_stale_answer_while_waiting_for_a_manifest(drops_frames: bool) {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 99;
    (network.genesis.parameters.term_length, network.link_delay) =
        (3600, Duration::from_millis(50));
    network.add_node(|config| config.hash_rate = 0.0);
    let mut peers = RawPeers::new(&mut network);
    let block = create_block(network.engines[0].get_dag().get_tip(), &[], Vec::new());
    peers.open_link(&mut network, 0, None).send_message(&mut network, create_announcement(&block));
    network.run_for(20.0);
    assert_eq!(network.get_status(0).checkpoint_height, 1);
    network.add_node(|config| config.retention = Some(Duration::from_secs(86_400)));
    peers.hello.status.checkpoint_height = u64::MAX;
    let link = peers.open_link(&mut network, 1, Some(0));
    for step_index in 0..200 {
        // The handshake ends after 100 ms, and the answer to the subscription would follow.
        network.drops_frames = drops_frames && (1..5).contains(&step_index);
        let lease = create_lease_message(network.now, 0);
        link.send_message(&mut network, lease);
        network.run_for(0.12);
        let status = network.get_status(1);
        assert!(
            step_index < 40 || status.checkpoint_height == 1 || !status.is_current(),
            "current at checkpoint 0 after {step_index} steps"
        );
        let certified_height = network.engines[1].get_certificates().get_newest().height;
        assert!(
            drops_frames || step_index < 5 || certified_height == 1,
            "no certificate has followed the subscription"
        );
    }
    assert_eq!(network.get_status(1).checkpoint_height, 1);
}

#[test]
fn new_subscriber_that_is_one_checkpoint_behind_gets_the_certificate() {
    expect_no_stale_answer_while_waiting_for_a_manifest(false);
}

#[test]
fn node_that_waits_for_a_manifest_is_not_current_by_a_false_lease() {
    expect_no_stale_answer_while_waiting_for_a_manifest(true);
}

/// Node 1 starts from a snapshot, and is the only honest peer of node 2, which is at the genesis.
/// A peer with the key `key_index` attests falsely to node 2. Key 1 has `seat_count` seats, and key 0 the others.
fn expect_no_stale_answer_beside_snapshot_peer(
    has_trusted_checkpoint: bool,
    key_index: usize,
    seat_count: u64,
) {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(2);
    network.genesis.stakes[0].amount.0 *= 300 - seat_count;
    network.genesis.stakes[1].amount.0 *= seat_count;
    let parameters = &mut network.genesis.parameters;
    (parameters.term_length, parameters.reference_depth) = (8, 16);
    parameters.is_test_network = true;
    let retention = Some(Duration::from_secs(1));
    network.unreachable_pair = Some([0, 2]);
    network.add_node(|config| config.retention = retention);
    network.run_for(100.0);
    let trusted = CheckpointId::from_checkpoint(network.engines[0].get_certificates().get_newest());
    let trusted = has_trusted_checkpoint.then_some(trusted);
    network.add_node(|it| (it.retention, it.trusted_checkpoint) = (retention, trusted));
    network.run_for(60.0);
    assert!(network.events.iter().any(|it| matches!(it, (1, Event::SnapshotInstalled { .. }))));

    network.add_node(|config| config.bootstrap_addresses = vec![get_address(1)]);
    let link = RawPeers::new(&mut network).open_link(&mut network, 2, Some(key_index));
    for _ in 0..40 {
        let lease = create_lease_message(network.now, 0);
        link.send_message(&mut network, lease);
        network.run_for(0.5);
    }
    let [honest, status] = [1, 2].map(|index| network.get_status(index));
    assert!(honest.is_current(), "node 1 is not current: {}", honest.reason);
    assert!(
        !status.is_current() || status.checkpoint_height > 0,
        "node 2 is current at checkpoint 0, and its bootstrap peer is at checkpoint {}",
        honest.checkpoint_height
    );
}

#[test]
fn peer_that_started_from_a_snapshot_overrides_a_false_lease() {
    expect_no_stale_answer_beside_snapshot_peer(false, 0, 3);
}

/// Such a peer has no certificate that node 2 can verify.
#[test]
fn small_member_makes_no_node_current_beside_a_peer_that_started_from_a_trusted_checkpoint() {
    for seat_count in [3, 99] {
        expect_no_stale_answer_beside_snapshot_peer(true, 1, seat_count);
    }
}
