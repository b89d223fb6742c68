//! Tests of known issues. Each asserts the promised behavior, and is expected to fail.

use std::time::Duration;

use pawl_engine::*;
use pawl_store::MemoryStore;

use crate::{finality_lag::*, history_gaps::*, network::*, snapshots::*, trust::*};

/// Returns a network without nodes or signers that has the genesis and the time of `network`.
fn create_empty_copy(network: &Network) -> Network {
    let mut copy = Network::new(0);
    (copy.genesis, copy.now, copy.signer_count) = (network.genesis.clone(), network.now, 0);
    copy
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "no disk has checkpoint 1")]
fn open_defect_history_survives_the_disk_of_the_only_archive() {
    let mut network = create_network(1, |config| {
        config.retention = Some(Duration::from_secs(1));
        config.bootstrap_addresses = vec![get_address(1)];
    });
    network.add_node(|_| {});
    run_to_height(&mut network, 80 + 10 * TERM_LENGTH);
    let mut survivors = create_empty_copy(&network);
    survivors.open_node(MemoryStore::clone(&network.stores[0]), |_| {}).unwrap();
    survivors.add_node(|_| {});
    survivors.run_for(60.0);
    let status = survivors.get_status(1);
    assert_eq!(status.peer_count, 1);
    assert!(status.checkpoint_height > 0, "no disk has checkpoint 1: {}", status.reason);
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "the gap includes checkpoints that a peer has")]
fn open_defect_accepted_gap_excludes_what_a_pruning_node_holds() {
    let mut network = create_network(1, set_retention);
    let store = MemoryStore::clone(&network.stores[0]);
    run_to_height(&mut network, 80 + 10 * TERM_LENGTH);
    let mut paused = create_empty_copy(&network);
    paused.open_node(MemoryStore::clone(&network.stores[0]), set_retention).unwrap();
    paused.open_node(store, |_| {}).unwrap();
    paused.run_for(5.0);
    let index = copy_node(&mut paused, 1, accept_gap);
    paused.run_for(120.0);
    assert_eq!(list_archived_heights(&paused, index).len(), 1);
    let [peer_height, height] = [0, index].map(|it| paused.get_status(it).first_retained_height);
    assert!(
        height <= peer_height,
        "the gap includes checkpoints that a peer has: {peer_height}..{height}"
    );
}

#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a false timestamp changes the status")]
fn open_defect_new_node_ignores_a_false_timestamp() {
    let mut network = create_network_with_false_timestamps();
    network.add_node(|config| config.hash_rate = 0.0);
    expect_waiting_status(&mut network, 2);
}

/// The genesis is 45 s old, and the trusting period is 20 s, so former members may have forged the history.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "an expired genesis is trusted; clock_lag_s is 40")]
fn open_defect_node_with_a_slow_clock_accepts_no_history_after_its_trust_has_expired() {
    for clock_lag_s in [0, 40] {
        let mut network = create_timed_history(0, 45.0);
        let unix_time_origin = GENESIS_TIME - Duration::from_secs(clock_lag_s);
        let result =
            network.open_node(MemoryStore::default(), |it| it.unix_time_origin = unix_time_origin);
        network.run_for(10.0);
        assert!(
            result.is_err() || network.get_status(1).certified_height == 0,
            "an expired genesis is trusted; clock_lag_s is {clock_lag_s}"
        );
    }
}

/// The in-memory network only records a dial, and opens no socket.
#[test]
#[ignore = "open defect"]
#[should_panic(expected = "a member has directed a dial")]
fn open_defect_member_directs_no_dial_to_a_private_host() {
    let (mut network, address) = (Network::new(0), "10.1.2.3:99".parse().unwrap());
    network.stake_keys(3);
    network.add_node(|config| config.advertised_address = "10.0.0.1:1".parse().unwrap());
    network.attach_peer(0, network.create_hello());
    let record = network.create_address_record(2, get_node_id(2), address);
    network.send_message(0, Message::Link(LinkMessage::AddressRecords(vec![record])));
    network.run_for(5.0);
    assert!(
        !network.dialed_addresses.contains(&address),
        "a member has directed a dial to {address}"
    );
}
