//! Which lease proofs a node accepts, and how it passes on requests for them (rule R5).

use std::collections::BTreeSet;

use pawl_adversary::FakeScheme;
use pawl_certificate::{Hash, SignatureScheme, SignerSet, merkle::hash_pair};
use pawl_engine::*;
use pawl_signer::compute_lease_hash;

use crate::{network::*, raw_peers::*};

/// Returns a network of one node, whose only peer is scripted and has a bootstrap address. Each of the
/// five keys has 60 seats.
fn create_isolated_node() -> Network {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(5);
    network.signer_count = 0;
    network.add_node(|config| {
        (config.outbound_peer_count, config.hash_rate) = (0, 0.0);
        config.bootstrap_addresses = vec![get_address(200)];
    });
    network.attach_peer(0, network.create_hello());
    network
}

/// Returns the hash of the node's next request.
fn wait_for_request(network: &mut Network) -> Hash {
    network.scripted_inbox.clear();
    for _ in 0..300 {
        network.run_for(0.01);
        for message in network.scripted_inbox.drain(..) {
            if let Message::LeaseProof(LeaseProofMessage::Request { hash, .. }) = message {
                return hash;
            }
        }
    }
    panic!("the node has requested no proof in 3 s");
}

/// Returns an answer to `hash` that the keys at `key_indexes` have signed.
fn create_answer(network: &Network, hash: Hash, height: u64, key_indexes: &[usize]) -> LeaseAnswer {
    let (root, mut signers) = (hash_pair(&hash, &Hash::ZERO), SignerSet::default());
    let message = compute_lease_hash(&network.genesis.compute_chain_id(), &root, height);
    let committee = network.engines[0].get_checkpoints().get_committee();
    let signatures = Vec::from_iter(key_indexes.iter().map(|index| {
        let key = network.derive_key(*index);
        signers.insert(committee.find_member(&key.get_public_key()).unwrap());
        key.sign_message(&message.0)
    }));
    let signature = FakeScheme.aggregate_signatures(&signatures).unwrap();
    let proof = LeaseProof { term: 0, height, signers, signature };
    LeaseAnswer { hash, path: vec![PathStep::Right(Hash::ZERO)], proof }
}

fn send_answer(network: &mut Network, answer: LeaseAnswer) {
    network.send_message(0, Message::LeaseProof(LeaseProofMessage::Answer(Box::new(answer))));
}

#[test]
fn only_a_recent_proof_of_a_third_of_the_seats_for_an_executed_height_is_a_lease() {
    type CreateAnswer = fn(&mut Network, Hash) -> LeaseAnswer;
    let cases: [(&str, CreateAnswer); 8] = [
        ("valid", |network, hash| create_answer(network, hash, 0, &[0, 1])),
        ("60 seats", |network, hash| create_answer(network, hash, 0, &[0])),
        ("later height", |network, hash| create_answer(network, hash, 1, &[0, 1])),
        ("lowered height", |network, hash| {
            let mut answer = create_answer(network, hash, 1, &[0, 1]);
            answer.proof.height = 0;
            answer
        }),
        ("missing share", |network, hash| {
            let mut answer = create_answer(network, hash, 0, &[0, 1]);
            answer.proof.signature = create_answer(network, hash, 0, &[0]).proof.signature;
            answer
        }),
        ("later term", |network, hash| {
            let mut answer = create_answer(network, hash, 0, &[0, 1]);
            answer.proof.term = 1;
            answer
        }),
        ("proof of an earlier nonce", |network, hash| {
            let answer = create_answer(network, hash, 0, &[0, 1]);
            LeaseAnswer { hash: wait_for_request(network), ..answer }
        }),
        ("delayed", |network, hash| {
            network.run_for(LEASE_DURATION.as_secs_f64() + 0.001);
            create_answer(network, hash, 0, &[0, 1])
        }),
    ];
    for (name, create_case) in cases {
        let mut network = create_isolated_node();
        let hash = wait_for_request(&mut network);
        let answer = create_case(&mut network, hash);
        send_answer(&mut network, answer);
        assert_eq!(network.get_status(0).is_current(), name == "valid", "{name}");
    }
}

#[test]
fn proof_has_the_age_of_its_nonce_and_a_forged_one_does_not_revoke_it() {
    let mut network = create_isolated_node();
    let hash = wait_for_request(&mut network);
    network.run_for(1.5);
    let answer = create_answer(&network, hash, 0, &[0, 1]);
    send_answer(&mut network, answer);
    let staleness_ms = network.get_status(0).staleness_ms.unwrap();
    assert!((1500..=1510).contains(&staleness_ms), "{staleness_ms}");
    let hash = wait_for_request(&mut network);
    let answer = create_answer(&network, hash, 0, &[0]);
    send_answer(&mut network, answer);
    let status = network.get_status(0);
    assert!(status.is_current() && status.staleness_ms > Some(staleness_ms), "{status:?}");
}

#[test]
fn relay_answers_a_request_with_a_proof_of_the_members() {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(5);
    (network.signer_count, network.genesis.parameters.term_length) = (5, 3600);
    (0..6).for_each(|_| network.add_node(|_| {}));
    network.run_for(10.0);
    network.attach_peer(5, network.create_hello());
    let (hash, min_height) = (Hash([7; 32]), network.get_status(0).checkpoint_height);
    network.send_message(5, Message::LeaseProof(LeaseProofMessage::Request { hash, hop_count: 0 }));
    network.run_for(1.5);
    let answer = network.scripted_inbox.iter().find_map(|message| match message {
        Message::LeaseProof(LeaseProofMessage::Answer(answer)) => Some(answer),
        _ => None,
    });
    let LeaseAnswer { path, proof, .. } = &**answer.expect("the relay has not answered");
    let root = path.iter().fold(hash, |node, step| match step {
        PathStep::Left(sibling) => hash_pair(sibling, &node),
        PathStep::Right(sibling) => hash_pair(&node, sibling),
    });
    let message = compute_lease_hash(&network.genesis.compute_chain_id(), &root, proof.height);
    let committee = network.engines[0].get_checkpoints().get_committee();
    committee.verify_aggregate(&FakeScheme, &proof.signers, &message, &proof.signature).unwrap();
    assert!(committee.count_seats(&proof.signers).unwrap() >= 100 && proof.height >= min_height);
}

#[test]
fn one_member_can_cause_only_a_bounded_number_of_signatures() {
    const SIGNER_COUNT: usize = 29;
    let mut network = Network::with_fake_signatures();
    network.stake_keys(SIGNER_COUNT + 1);
    (network.signer_count, network.genesis.parameters.term_length) = (SIGNER_COUNT, 3600);
    (0..SIGNER_COUNT).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    network.run_for(15.0);
    let mut peers = RawPeers::new(&mut network);
    let links = Vec::from_iter(
        (0..SIGNER_COUNT).map(|node| peers.open_link(&mut network, node, Some(SIGNER_COUNT))),
    );
    network.run_for(6.0);
    let (mut collectors, mut share_count) = (BTreeSet::new(), 0);
    for step in 0..100 {
        let hash = Hash([step; 32]);
        for link in &links {
            link.send_message(
                &mut network,
                Message::LeaseProof(LeaseProofMessage::Collect { hash }),
            );
        }
        let request = LeaseProofMessage::Sign { root: hash, min_height: 0 };
        links[0].send_message(&mut network, Message::LeaseProof(request));
        for (link, message) in collect_messages(&mut network, 0.02) {
            match message {
                Message::LeaseProof(LeaseProofMessage::Sign { .. }) => {
                    collectors.insert(link.node_index);
                }
                Message::LeaseProof(LeaseProofMessage::Share { .. }) => share_count += 1,
                _ => {}
            }
        }
    }
    assert_eq!(collectors.len(), 17);
    // A burst of three, and then one per 0.3 s.
    assert!((5..=10).contains(&share_count), "{share_count} shares in 2 s");
}
