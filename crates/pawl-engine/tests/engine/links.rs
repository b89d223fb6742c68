//! Discovery and repair of the overlay.

use pawl_api::FinalityState;

use crate::network::*;

#[test]
fn nodes_find_each_other_through_one_full_bootstrap_node() {
    let mut network = Network::new(0);
    (0..30).for_each(|_| network.add_node(|config| config.max_inbound_peer_count = 8));
    network.run_for(10.0);
    let expected = network.get_status(0).checkpoint_hash;
    for index in 0..30 {
        let status = network.get_status(index);
        assert!(
            (2..=12).contains(&status.peer_count),
            "node {index} has {} peers",
            status.peer_count
        );
        assert_eq!((status.finality, status.checkpoint_hash), (FinalityState::Advancing, expected));
    }
}

#[test]
fn overlay_joins_again_after_a_partition_that_outlasts_the_link_timeout() {
    let mut network = Network::new(16);
    network.run_for(5.0);
    network.partition_index = 8;
    network.run_for(90.0);
    assert_eq!(network.get_status(15).finality, FinalityState::Paused);
    network.partition_index = 0;
    network.run_for(3.0);
    let expected = network.get_status(0).checkpoint_hash;
    for index in 0..16 {
        assert_eq!(network.get_status(index).checkpoint_hash, expected);
    }
}
