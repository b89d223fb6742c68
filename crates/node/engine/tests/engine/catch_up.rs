//! Nodes that are behind.

use std::sync::Arc;

use pawl_certificate::{Checkpoint, Hash};
use pawl_chain::{Block, mempool::TransactionState};
use pawl_engine::*;
use pawl_status::FinalityState;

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
    let state = network.engines[2]
        .get_mempool()
        .get_transaction_state(network.engines[2].get_ledger(), &transfer.get_hash())
        .unwrap()
        .unwrap();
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

/// Returns a network whose node 1 is cut off several terms in, with a scripted peer.
fn create_lagging_node() -> Network {
    let mut network = Network::new(2);
    network.run_for(20.0);
    network.partition_index = 1;
    network.run_for(8.0);
    network.attach_peer(1, network.create_hello());
    network
}

/// Makes the scripted peer claim another checkpoint at node 1's height, and returns that height.
fn dispute_checkpoint(network: &mut Network) -> u64 {
    let checkpoint_height = network.get_status(1).checkpoint_height;
    let status = PeerStatus { checkpoint_height, ..network.create_hello().status };
    network.send_message(1, Message::Link(LinkMessage::Status(status)));
    checkpoint_height
}

/// Answers node 1's request with its own certificate, after `edit` has seen its checkpoint.
fn answer_probe(network: &mut Network, edit: impl Fn(&mut Checkpoint)) {
    for (id, height) in network.take_certificate_requests() {
        let certificates = network.engines[1].get_certificates();
        let mut certificate = certificates.get_certificate(height).unwrap().unwrap();
        edit(&mut certificate.checkpoint);
        certificate.checkpoint_hash = certificate.checkpoint.compute_hash();
        let page = CertificatePage { certificates: vec![certificate], committees: vec![] };
        network.send_message(1, Message::Certificates { id, page });
    }
}

#[test]
fn disputing_peer_does_not_hold_back_the_request_to_an_honest_one() {
    let mut network = create_lagging_node();
    let expected_height = network.get_status(0).certified_height;
    network.partition_index = 0;
    let height = dispute_checkpoint(&mut network);
    assert!(height < expected_height);
    for _ in 0..15 {
        network.run_for(0.3);
        let status = PeerStatus { checkpoint_height: height, ..network.create_hello().status };
        network.send_message(1, Message::Link(LinkMessage::Status(status)));
        answer_probe(&mut network, |_| {});
        if network.disconnect_reason.is_some() {
            network.attach_peer(1, network.create_hello());
            network.send_message(1, Message::Link(LinkMessage::Status(status)));
        }
    }
    assert!(network.get_status(1).certified_height >= expected_height);
}

#[test]
fn false_dispute_costs_its_sender_the_link_after_a_binary_search() {
    for agreed_height in [0, 1, 5, u64::MAX] {
        let mut network = create_lagging_node();
        let height = dispute_checkpoint(&mut network);
        assert!(height > 8);
        for _ in 0..height.ilog2() + 2 {
            answer_probe(&mut network, |checkpoint| {
                if checkpoint.height > agreed_height {
                    checkpoint.committee_hash = Hash::ZERO;
                }
            });
        }
        let expected = format!("breaks after height {}", agreed_height.min(height));
        assert!(network.disconnect_reason.clone().unwrap().ends_with(&expected));
        assert_ne!(network.get_status(1).finality, FinalityState::Conflict);
    }
}

#[test]
fn forged_certificate_in_a_batch_is_never_stored_and_costs_the_link() {
    let mut network = Network::new(0);
    network.genesis.parameters.term_length = 3600;
    network.add_node(|_| {});
    while network.get_status(0).checkpoint_height < 6 * MAX_RESPONSE_CERTIFICATES as u64 {
        network.run_for(50.0);
    }
    let valid = network.engines[0].get_certificates().scan_certificates(1, usize::MAX).unwrap();
    for page_count in [1, 5] {
        let index = network.engines.len();
        network.partition_index = index;
        network.add_node(|_| {});
        let mut served = valid[..page_count * MAX_RESPONSE_CERTIFICATES].to_vec();
        served.last_mut().unwrap().signature = valid[0].signature;
        let mut hello = network.create_hello();
        hello.status.checkpoint_hash = network.get_status(index).checkpoint_hash;
        network.attach_peer(index, hello.clone());
        hello.status.checkpoint_height = valid.len() as u64;
        network.send_message(index, Message::Link(LinkMessage::Status(hello.status)));
        for page in served.chunks(MAX_RESPONSE_CERTIFICATES) {
            let (certificates, committees) = (page.to_vec(), Vec::new());
            network.serve_certificates(index, CertificatePage { certificates, committees });
        }
        assert!(network.disconnect_reason.is_some());

        network.partition_index = 0;
        network.run_for(5.0);
        assert!(network.disconnect_reason.as_ref().unwrap().contains("invalid certificate"));
        assert!(network.get_status(index).checkpoint_height >= valid.len() as u64);
        let stored = network.engines[index].get_certificates().scan_certificates(1, valid.len());
        assert_eq!(stored.unwrap(), valid);
    }
}

/// Returns the blocks of the pivot chain of node 0 up to `height`. It is the only miner, so it has no others.
fn load_blocks(network: &Network, height: u64) -> Vec<Block> {
    let dag = network.engines[0].get_dag();
    let load_block = |height| {
        let hash = dag.get_pivot_hash(height).unwrap().unwrap();
        let header = dag.get_summary(&hash).unwrap().unwrap().header;
        Block { header, transactions: dag.get_transactions(&hash).unwrap().unwrap() }
    };
    (1..=height).map(load_block).collect()
}

#[test]
fn bodies_that_are_certified_after_their_request_are_not_verified() {
    let mut network = Network::new(1);
    network.partition_index = 1;
    network.add_node(|config| config.hash_rate = 0.0);
    for nonce in 0..600 {
        let transfer = [network.create_transfer(nonce, 1)];
        network.engines[0].submit_transactions(network.now, &transfer).unwrap();
        network.run_for(0.02);
    }
    let load_certificate = |height| network.engines[0].get_certificates().get_certificate(height);
    let certificates = [1, 2, 3].map(|height| load_certificate(height).unwrap().unwrap());
    let blocks = load_blocks(&network, certificates[2].checkpoint.pivot_height);
    let later_blocks = &blocks[certificates[0].checkpoint.pivot_height as usize..];
    assert!(later_blocks.iter().any(|block| !block.transactions.is_empty()));

    network.attach_peer(1, network.create_hello());
    network.engines[1]
        .defer_jobs(|job| matches!(job, Job::Verify(it) if it.priority == Priority::Chain));
    network.send_message(1, create_announcement(blocks.last().unwrap()));
    network.answer_request(1, Response::Headers(blocks.iter().map(Into::into).collect()));
    for certificate in certificates {
        network.send_message(1, Message::Certificate(Arc::new(certificate)));
    }
    for _ in 0..10 {
        for (id, request) in network.take_requests() {
            let Request::Bodies { hashes } = request else { continue };
            let find_body =
                |hash: &Hash| blocks.iter().find(|it| it.header.compute_hash() == *hash);
            let bodies = hashes.iter().map(|it| find_body(it).unwrap().transactions.clone());
            let response = Response::Bodies(bodies.collect());
            network.send_message(1, DagMessage::Response { id, response }.into());
        }
        network.run_for(0.1);
    }
    assert_eq!(network.engines[1].count_deferred_jobs(), 0);
    assert!(network.get_status(1).checkpoint_height >= 2);
}
