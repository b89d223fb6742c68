//! What a node that receives no certificate can tell about the rest of the network (rule R5).

use std::{ops::Range, time::Duration};

use pawl_engine::LEASE_DURATION;
use pawl_status::FinalityState;

use crate::network::*;

/// Returns an advancing network whose first `signer_count` nodes have equal stake. All nodes mine.
fn create_network(signer_count: usize, node_count: usize) -> Network {
    let mut network = Network::new(0);
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(signer_count);
    network.signer_count = signer_count;
    (0..node_count).for_each(|_| network.add_node(|config| config.hash_rate = 8.0));
    network.run_for(10.0);
    assert_states(&mut network, 0..node_count, (FinalityState::Advancing, false));
    network
}

#[track_caller]
fn assert_states(network: &mut Network, indexes: Range<usize>, expected: (FinalityState, bool)) {
    for index in indexes {
        let status = network.get_status(index);
        let actual = (status.finality, status.is_partitioned);
        assert_eq!(actual, expected, "node {index} at {:?}: {}", network.now, status.reason);
    }
}

#[test]
fn nodes_in_a_minority_report_the_partition_until_it_heals() {
    let mut network = create_network(1, 8);
    network.partition_index = 6;
    // Before and after the silent links are closed.
    for seconds in [7.0, 20.0, 20.0, 60.0] {
        network.run_for(seconds);
        assert_states(&mut network, 0..1, (FinalityState::Advancing, false));
        assert!((6..8).all(|index| network.get_status(index).is_partitioned));
    }
    network.partition_index = 0;
    network.run_for(5.0);
    assert_states(&mut network, 0..8, (FinalityState::Advancing, false));
}

#[test]
fn signer_reports_a_partition_if_a_quorum_is_silent_although_most_peers_answer() {
    let mut network = create_network(5, 16);
    network.partition_index = 4;
    for seconds in [15.0, 60.0] {
        network.run_for(seconds);
        assert_states(&mut network, 0..4, (FinalityState::Advancing, false));
        assert_states(&mut network, 4..5, (FinalityState::Paused, true));
    }
}

/// Such signers cannot tell a first start from a restored snapshot of their disks and guards.
#[test]
fn signers_that_start_without_a_quorum_issue_no_lease() {
    let mut network = Network::new(0);
    network.stake_keys(4);
    network.signer_count = 4;
    for (node_count, is_current) in [(1, false), (2, false), (3, true)] {
        network.add_node(|config| config.hash_rate = 0.0);
        network.run_for(10.0);
        for index in 0..node_count {
            assert_eq!(network.get_status(index).is_current(), is_current, "{node_count} nodes");
        }
    }
}

#[test]
fn nodes_that_reach_half_of_the_seats_cannot_exclude_another_quorum() {
    let mut network = create_network(4, 10);
    network.partition_index = 2;
    for seconds in [15.0, 60.0] {
        network.run_for(seconds);
        assert_states(&mut network, 0..10, (FinalityState::Paused, true));
    }
}

#[test]
fn nodes_that_reach_200_seats_know_that_no_other_quorum_exists() {
    let mut network = create_network(3, 10);
    network.kill_nodes(1);
    for seconds in [15.0, 60.0] {
        network.run_for(seconds);
        assert_states(&mut network, 1..10, (FinalityState::Paused, false));
    }
}

#[test]
fn non_member_with_one_silent_peer_dials_the_members_and_finds_the_quorum_silent() {
    let mut network = create_network(4, 12);
    network.partition_index = 3;
    network.run_for(20.0);
    assert_states(&mut network, 0..3, (FinalityState::Advancing, false));
    assert_states(&mut network, 3..12, (FinalityState::Paused, true));
}

#[test]
fn pause_without_a_third_of_the_seats_is_reported_without_a_lease() {
    let mut network = create_network(4, 7);
    network.kill_nodes(4);
    for seconds in [15.0, 60.0] {
        network.run_for(seconds);
        assert_states(&mut network, 4..7, (FinalityState::Paused, true));
    }
}

#[test]
fn starting_node_waits_for_a_bootstrap_peer_although_another_empty_node_has_answered() {
    let mut network = create_network(1, 1);
    network.partition_index = 1;
    network.add_node(|config| config.bootstrap_addresses.clear());
    network.add_node(|config| config.bootstrap_addresses.push(get_address(1)));
    network.run_for(1.0);
    let status = network.get_status(2);
    assert_eq!((status.finality, status.peer_count), (FinalityState::Syncing, 1));
}

#[test]
fn delayed_or_postdated_lease_is_not_valid() {
    let mut network = Network::new(0);
    network.signer_count = 0;
    network.add_node(|config| (config.outbound_peer_count, config.hash_rate) = (0, 0.0));
    let mut hello = network.create_hello();
    hello.address_record =
        Some(network.create_address_record(0, get_node_id(200), hello.advertised_address));
    network.attach_peer(0, hello);
    network.run_for(20.0);
    let (now, step) = (network.now, Duration::from_millis(1));
    let oldest_valid = now - LEASE_DURATION;
    for issued_at in [oldest_valid - step, now + step, oldest_valid] {
        network.send_message(0, create_lease_message(issued_at, 0));
        assert_eq!(network.get_status(0).is_current(), issued_at == oldest_valid);
    }
}

#[test]
fn lease_expires_while_the_machine_is_suspended() {
    let mut network = create_network(4, 6);
    for index in [0, 5] {
        network.engines[index].set_suspended_time(LEASE_DURATION + Duration::from_millis(1));
        assert_states(&mut network, index..index + 1, (FinalityState::Syncing, true));
    }
    network.run_for(3.0);
    assert_states(&mut network, 0..6, (FinalityState::Advancing, false));
}

#[test]
fn leases_are_renewed_while_no_block_is_mined() {
    let mut network = create_network(8, 40);
    let now = network.now;
    network.engines.iter_mut().for_each(|engine| engine.set_hash_rate(now, 0.0));
    network.run_for(10.0);
    for _ in 0..100 {
        network.run_for(0.3);
        assert_states(&mut network, 0..40, (FinalityState::Waiting, false));
    }
}

/// Returns three signers with 80, 20 and 200 seats, which have no block and are split at `partition_index`.
fn create_partitioned_signers(partition_index: usize) -> Network {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(3);
    (network.signer_count, network.genesis.parameters.term_length) = (3, 3600);
    for (stake, factor) in network.genesis.stakes.iter_mut().zip([4, 1, 10]) {
        stake.amount.0 *= factor;
    }
    (0..3).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    network.run_for(20.0);
    assert!(network.get_status(0).is_current());
    network.partition_index = partition_index;
    network
}

/// Signer 1 votes with the majority. With `partition_index` 2 it is faulty, and also runs beside signer 0.
#[test]
fn faulty_seats_and_cut_off_honest_ones_keep_no_stale_node_current() {
    let mut majority = create_partitioned_signers(1);
    majority.engines[2].set_hash_rate(majority.now, 2.0 * DIFFICULTY as f64);
    majority.run_for(30.0);
    assert!(majority.get_status(2).checkpoint_height > 0);
    for partition_index in [1, 2] {
        let mut minority = create_partitioned_signers(partition_index);
        minority.run_for(60.0);
        let status = minority.get_status(0);
        assert_eq!(status.checkpoint_height, 0);
        assert!(
            !status.is_current(),
            "a stale node is current; partition_index is {partition_index}"
        );
    }
}
