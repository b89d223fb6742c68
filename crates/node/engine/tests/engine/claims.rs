//! What a peer's false statements can do to a node's lease (rule R5).

use pawl_engine::*;
use pawl_status::FinalityState;

use crate::network::*;

/// Returns a network whose node 4 does not sign, and the `Hello` of a member that has no node.
fn create_network() -> (Network, Hello) {
    let mut network = Network::new(0);
    network.genesis.parameters.term_length = 3600;
    network.stake_keys(5);
    network.signer_count = 4;
    (0..5).for_each(|_| network.add_node(|_| {}));
    network.run_for(10.0);
    let mut hello = network.create_hello();
    hello.address_record =
        Some(network.create_address_record(4, get_node_id(200), hello.advertised_address));
    (network, hello)
}

#[test]
fn member_that_falsely_claims_to_be_ahead_revokes_no_lease() {
    let (mut network, mut hello) = create_network();
    hello.status.checkpoint_height = u64::MAX;
    for _ in 0..30 {
        network.attach_peer(4, hello.clone());
        network.send_message(4, create_lease_message(network.now, u64::MAX));
        network.run_for(1.0);
        assert_eq!(network.get_status(4).finality, FinalityState::Advancing);
        network.detach_peer(4);
    }
}

#[test]
fn false_claim_does_not_delay_the_detection_of_a_partition() {
    let (mut network, mut hello) = create_network();
    hello.status.checkpoint_height = u64::MAX;
    network.attach_peer(4, hello);
    network.run_for(25.0);
    network.partition_index = 4;
    network.run_for(LEASE_DURATION.as_secs_f64() + 0.001);
    assert!(!network.get_status(4).is_current());
}

#[test]
fn only_a_peer_with_two_thirds_of_the_seats_grants_a_lease_by_its_own_attestation() {
    // The scripted peer has a bootstrap address. The keys have 300 seats.
    for (key_index, seats, is_current) in
        [(None, 199, false), (Some(0), 198, false), (Some(0), 199, true)]
    {
        let mut network = Network::new(0);
        network.stake_keys(2);
        network.genesis.stakes[0].amount.0 *= seats;
        network.genesis.stakes[1].amount.0 *= 300 - seats;
        network.signer_count = 0;
        network.add_node(|config| config.outbound_peer_count = 0);
        let mut hello = network.create_hello();
        hello.address_record = key_index.map(|it| {
            network.create_address_record(it, get_node_id(200), hello.advertised_address)
        });
        network.attach_peer(0, hello);
        network.send_message(0, create_lease_message(network.now, 0));
        assert_eq!(network.get_status(0).is_current(), is_current, "{key_index:?}, {seats} seats");
    }
}

#[test]
fn false_lease_of_one_member_does_not_make_an_isolated_node_current() {
    let (mut network, member_hello) = create_network();
    network.partition_index = 4;
    network.run_for(10.0);
    let final_height = network.get_status(0).checkpoint_height;
    network.run_for(LEASE_DURATION.as_secs_f64() + 1.0);
    network.attach_peer(4, member_hello);
    network.send_message(4, create_lease_message(network.now, 0));
    let status = network.get_status(4);
    assert!(
        !status.is_current() || status.checkpoint_height >= final_height,
        "the node is current at checkpoint {} of {final_height}",
        status.checkpoint_height
    );
}
