//! Nodes that are behind.

use std::sync::Arc;

use pawl_api::FinalityState;
use pawl_chain::ledger::TransactionState;
use pawl_engine::*;

use crate::network::*;

#[test]
fn empty_node_syncs_across_handoffs() {
    let mut network = Network::new(2);
    let transfer = network.create_transfer(0, 5);
    network.run_for(1.0);
    assert_eq!(
        network.engines[1].submit_transactions(network.now, std::slice::from_ref(&transfer)),
        Ok(vec![Ok(())])
    );
    network.run_for(30.0);
    network.add_node(|_| {});
    assert_eq!(network.get_status(2).finality, FinalityState::Syncing);
    network.run_for(1.0);
    let (expected, actual) = (network.get_status(0), network.get_status(2));
    assert!(expected.term >= 3);
    assert_eq!(
        (actual.checkpoint_hash, actual.tip_hash),
        (expected.checkpoint_hash, expected.tip_hash)
    );
    let (state, _) =
        network.engines[2].get_ledger().get_transaction(&transfer.get_hash()).unwrap().unwrap();
    assert!(matches!(state, TransactionState::Final { .. }));
}

#[test]
fn certificate_before_its_block_stops_mining_and_is_not_reported() {
    let mut network = Network::new(1);
    network.partition_index = 1;
    network.add_node(|config| config.hash_rate = 10.0 * DIFFICULTY as f64);
    network.run_for(6.0);
    let certificate = network.engines[0].get_certificates().get_certificate(1).unwrap().unwrap();
    network.attach_peer(1, network.create_hello());
    network.send_message(1, Message::Certificate(Arc::new(certificate.clone())));
    let before = network.get_status(1);
    assert!(before.tip_height > network.get_status(0).tip_height);
    network.run_for(3.0);
    let after = network.get_status(1);
    assert_eq!((after.certified_height, after.checkpoint_height), (1, 0));
    assert_eq!((after.finality, after.tip_hash), (FinalityState::Syncing, before.tip_hash));

    network.partition_index = 0;
    network.run_for(4.0);
    let pivot = certificate.checkpoint.get_pivot();
    assert_eq!(
        network.engines[1].get_dag().get_pivot_hash(pivot.height).unwrap(),
        Some(pivot.hash)
    );
    assert_eq!(network.get_status(1).tip_hash, network.get_status(0).tip_hash);
}

#[test]
fn inbound_peer_that_claims_a_great_height_does_not_make_the_node_report_syncing() {
    let mut network = Network::new(2);
    network.run_for(6.0);
    let mut hello = network.create_hello();
    hello.status.checkpoint_height = u64::MAX;
    network.attach_peer(1, hello);
    let height = network.get_status(1).checkpoint_height;
    network.run_for(5.0);
    let status = network.get_status(1);
    assert_eq!(status.finality, FinalityState::Advancing);
    assert!(status.checkpoint_height > height);
}
