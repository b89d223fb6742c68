//! A peer's unproven claim to be ahead makes a node report `syncing` only for a limited time (rule R4).

use pawl_api::FinalityState;
use pawl_engine::*;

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

/// Calls `act` once a second for two minutes, and returns how often node 4 was then `syncing`.
fn count_syncing_seconds(network: &mut Network, mut act: impl FnMut(&mut Network)) -> usize {
    let is_syncing = |_: &u32| {
        act(network);
        let is_syncing = network.get_status(4).finality == FinalityState::Syncing;
        network.run_for(1.0);
        is_syncing
    };
    (0..120).filter(is_syncing).count()
}

#[test]
fn member_that_reconnects_before_each_timeout_is_believed_once() {
    let (mut network, mut hello) = create_network();
    hello.status.checkpoint_height = u64::MAX;
    let syncing_seconds = count_syncing_seconds(&mut network, |network| {
        network.detach_peer(4);
        network.attach_peer(4, hello.clone());
    });
    assert_eq!(syncing_seconds, 20);
}

#[test]
fn member_that_answers_with_certificates_which_the_node_already_has_is_believed_once() {
    let (mut network, mut hello) = create_network();
    network.attach_peer(4, hello.clone());
    hello.status.checkpoint_height = u64::MAX;
    let mut requests = Vec::new();
    let syncing_seconds = count_syncing_seconds(&mut network, |network| {
        network.send_message(4, Message::Status(hello.status));
        requests.extend(network.take_requests());
        requests.retain(|(id, request)| {
            let Request::Certificates { height } = request else { return false };
            let certificates =
                network.engines[4].get_certificates().scan_certificates(*height, 1).unwrap();
            let is_pending = certificates.is_empty();
            if !is_pending {
                let response = Response::Certificates { certificates, committees: Vec::new() };
                network.send_message(4, Message::Response { id: *id, response });
            }
            is_pending
        });
    });
    assert_eq!(syncing_seconds, 20);
}

#[test]
fn claims_are_believed_again_once_the_node_has_really_been_behind() {
    let (mut network, mut hello) = create_network();
    hello.status.checkpoint_height = u64::MAX;
    network.attach_peer(4, hello.clone());
    network.partition_index = 4;
    network.run_for(25.0);
    network.partition_index = 0;
    network.detach_peer(4);
    network.run_for(30.0);
    assert_eq!(network.get_status(4).finality, FinalityState::Advancing);
    network.attach_peer(4, hello);
    assert_eq!(network.get_status(4).finality, FinalityState::Syncing);
}
