//! Invalid input costs the peer its link and changes no state.

use std::sync::Arc;

use pawl_certificate::{Hash, Signature};
use pawl_chain::{Transaction, batch::EncodedTransactions, has_valid_work};
use pawl_engine::*;
use pawl_signer::SecretKey;

use crate::{network::*, raw_peers::*};

/// Returns a network whose node 1 has followed node 0 and is now cut off, with a scripted peer.
fn create_isolated_node() -> Network {
    let mut network = Network::new(2);
    network.run_for(6.0);
    network.partition_index = 1;
    network.run_for(4.0);
    network.attach_peer(1, network.create_hello());
    network
}

#[track_caller]
fn assert_refused(network: &mut Network, expected_reason: &str, act: impl FnOnce(&mut Network)) {
    let before = network.get_status(1);
    act(network);
    let reason = network.disconnect_reason.clone().expect("the link is still open");
    assert!(reason.contains(expected_reason), "{reason}");
    let after = network.get_status(1);
    let summarize = |status: pawl_status::Status| {
        (
            status.tip_hash,
            status.certified_height,
            status.unfinalized_block_count,
            status.pending_transaction_count,
        )
    };
    assert_eq!(summarize(before), summarize(after));
}

fn forge_transfer(network: &Network) -> Transaction {
    Transaction::new(
        network.create_transfer(0, 5).get_body().clone(),
        *network.create_transfer(0, 6).get_signature(),
    )
}

#[test]
fn invalid_work_is_refused() {
    let mut network = create_isolated_node();
    let mut block = create_block(network.engines[1].get_dag().get_tip(), &[], Vec::new());
    while has_valid_work(&block.header.compute_hash(), DIFFICULTY) {
        block.header.nonce += 1;
    }
    assert_refused(&mut network, "invalid block", |network| {
        network.send_message(1, create_announcement(&block))
    });
}

#[test]
fn wrong_height_is_refused() {
    let mut network = create_isolated_node();
    let mut parent = network.engines[1].get_dag().get_tip();
    parent.height += 5;
    let block = create_block(parent, &[], Vec::new());
    assert_refused(&mut network, "invalid block", |network| {
        network.send_message(1, create_announcement(&block))
    });
}

#[test]
fn forged_transaction_is_refused() {
    let mut network = create_isolated_node();
    let message = Message::Chain(DagMessage::push_transactions(&[forge_transfer(&network)]));
    assert_refused(&mut network, "invalid transaction", |network| network.send_message(1, message));
}

#[test]
fn one_forged_signature_among_valid_ones_costs_the_link() {
    let mut network = create_isolated_node();
    let mut transfers = Vec::from_iter((0..100).map(|nonce| network.create_transfer(nonce, 1)));
    transfers[50] =
        Transaction::new(transfers[50].get_body().clone(), *transfers[0].get_signature());
    network.send_message(1, Message::Chain(DagMessage::push_transactions(&transfers)));
    assert!(network.disconnect_reason.is_some_and(|reason| reason.contains("signature")));
}

#[test]
fn block_with_forged_transaction_is_refused() {
    let mut network = create_isolated_node();
    let block =
        create_block(network.engines[1].get_dag().get_tip(), &[], vec![forge_transfer(&network)]);
    assert_refused(&mut network, "invalid transaction", |network| {
        network.send_message(1, create_announcement(&block));
        network.answer_request(1, create_batches(&block.transactions));
    });
}

#[test]
fn body_that_differs_from_its_header_is_refused() {
    let mut network = create_isolated_node();
    let block = create_block(
        network.engines[1].get_dag().get_tip(),
        &[],
        vec![network.create_transfer(0, 5)],
    );
    let other_body = vec![network.create_transfer(0, 6)];
    assert_refused(&mut network, "does not match its header", |network| {
        network.send_message(1, create_announcement(&block));
        network.answer_request(1, Response::Batches(vec![None]));
        network.answer_request(1, Response::Bodies(vec![EncodedTransactions::new(&other_body)]));
    });
}

#[test]
fn headers_outside_the_past_of_the_last_are_refused() {
    let mut network = create_isolated_node();
    let tip = network.engines[1].get_dag().get_tip();
    let parent = create_block(tip, &[], Vec::new());
    let unrelated = create_block(tip, &[], vec![network.create_transfer(0, 5)]);
    let child = create_block(get_block_id(&parent), &[], Vec::new());
    assert_refused(&mut network, "not in the past", |network| {
        network.send_message(1, create_announcement(&child));
        network.answer_request(1, create_headers(&[unrelated, parent, child]));
    });
}

#[test]
fn certificate_with_wrong_signature_is_refused() {
    let mut network = create_isolated_node();
    let height = network.get_status(1).certified_height + 1;
    let mut certificate =
        network.engines[0].get_certificates().get_certificate(height).unwrap().unwrap();
    certificate.signature = get_signing_key().sign_message(b"another message");
    let message = Message::Certificate(Arc::new(certificate));
    assert_refused(&mut network, "invalid certificate", |network| network.send_message(1, message));
}

#[test]
fn forged_address_record_is_refused() {
    let mut network = create_isolated_node();
    let mut hello = network.create_hello();
    let (public_key, address) = (get_signing_key().get_public_key(), hello.advertised_address);
    let record = AddressRecord { public_key, node_id: NodeId([200; 32]), address, sequence: 9 };
    let signed = SignedAddressRecord { record, signature: Signature::ZERO };
    let message = Message::Link(LinkMessage::AddressRecords(vec![signed.clone()]));
    assert_refused(&mut network, "invalid address record", |network| {
        network.send_message(1, message)
    });
    hello.address_record = Some(signed);
    assert_refused(&mut network, "invalid address record", |network| network.attach_peer(1, hello));
}

#[test]
fn peer_of_another_chain_or_version_is_refused() {
    let mut network = Network::new(2);
    network.run_for(1.0);
    let hello = Hello { chain_id: Hash::ZERO, ..network.create_hello() };
    assert_refused(&mut network, "chain id", |network| network.attach_peer(1, hello));
    let hello = Hello { wire_version: WIRE_VERSION + 1, ..network.create_hello() };
    assert_refused(&mut network, "wire version", |network| network.attach_peer(1, hello));
}

#[test]
fn both_ends_report_a_link_to_another_chain() {
    let mut network = Network::new(1);
    let expected = network.genesis.compute_chain_id().to_string();
    network.genesis.name = "another".into();
    network.add_node(|_| {});
    network.run_for(5.0);
    let reason = network.get_status(1).reason;
    assert!(reason.contains("chain id mismatch") && reason.contains(&expected), "{reason}");
    for index in 0..2 {
        let [peer] = network.get_status(index).refused_peers.try_into().unwrap();
        assert!(peer.reason.contains(&expected), "{}", peer.reason);
    }
    network.kill_nodes(1);
    network.run_for(62.0);
    assert_eq!(network.get_status(1).refused_peers, []);
}
