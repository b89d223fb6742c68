//! Which lease proofs a node accepts, and how it passes on requests for them (rule R5).

use std::collections::BTreeSet;

use pawl_adversary::FakeScheme;
use pawl_certificate::{Hash, SignatureScheme, SignerSet, hash_value, merkle::hash_pair};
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

/// Returns an answer to `hash` that the first `key_count` keys have signed, for a root with the tag.
fn create_answer(network: &Network, hash: Hash, height: u64, key_count: usize) -> LeaseAnswer {
    create_answer_with_tag(network, hash, height, key_count, true)
}

fn create_answer_with_tag(
    network: &Network,
    hash: Hash,
    height: u64,
    key_count: usize,
    is_tagged: bool,
) -> LeaseAnswer {
    let mut siblings = (0_u64..).map(|counter| hash_value("test", &counter));
    let sibling = siblings.find(|it| (hash_pair(&hash, it).0[31] == 0) == is_tagged).unwrap();
    let (root, mut signers) = (hash_pair(&hash, &sibling), SignerSet::default());
    let message = compute_lease_hash(&network.genesis.compute_chain_id(), &root, height);
    let committee = network.engines[0].get_checkpoints().get_committee();
    let signatures = Vec::from_iter((0..key_count).map(|index| {
        let key = network.derive_key(index);
        signers.insert(committee.find_member(&key.get_public_key()).unwrap());
        key.sign_message(&message.0)
    }));
    let signature = FakeScheme.aggregate_signatures(&signatures).unwrap();
    let proof = LeaseProof { term: 0, height, signers, signature };
    LeaseAnswer { hash, path: vec![PathStep::Right(sibling)], proof }
}

fn send_answer(network: &mut Network, answer: LeaseAnswer) {
    network.send_message(0, Message::LeaseProof(LeaseProofMessage::Answer(Box::new(answer))));
}

#[test]
fn only_a_recent_proof_of_two_thirds_of_the_seats_for_an_executed_height_is_a_lease() {
    type CreateAnswer = fn(&mut Network, Hash) -> LeaseAnswer;
    let cases: [(&str, CreateAnswer); 10] = [
        ("valid", |network, hash| create_answer(network, hash, 0, 4)),
        ("180 seats", |network, hash| create_answer(network, hash, 0, 3)),
        ("valid from release 0.4.0", |network, hash| {
            create_answer_with_tag(network, hash, 0, 2, false)
        }),
        ("60 seats of release 0.4.0", |network, hash| {
            create_answer_with_tag(network, hash, 0, 1, false)
        }),
        ("later height", |network, hash| create_answer(network, hash, 1, 4)),
        ("lowered height", |network, hash| {
            let mut answer = create_answer(network, hash, 1, 4);
            answer.proof.height = 0;
            answer
        }),
        ("missing share", |network, hash| {
            let mut answer = create_answer(network, hash, 0, 4);
            answer.proof.signature = create_answer(network, hash, 0, 3).proof.signature;
            answer
        }),
        ("later term", |network, hash| {
            let mut answer = create_answer(network, hash, 0, 4);
            answer.proof.term = 1;
            answer
        }),
        ("proof of an earlier nonce", |network, hash| {
            let answer = create_answer(network, hash, 0, 4);
            LeaseAnswer { hash: wait_for_request(network), ..answer }
        }),
        ("delayed", |network, hash| {
            network.run_for(LEASE_DURATION.as_secs_f64() + 0.001);
            create_answer(network, hash, 0, 4)
        }),
    ];
    for (name, create_case) in cases {
        let mut network = create_isolated_node();
        let hash = wait_for_request(&mut network);
        let answer = create_case(&mut network, hash);
        send_answer(&mut network, answer);
        assert_eq!(network.get_status(0).is_current(), name.starts_with("valid"), "{name}");
    }
}

#[test]
fn proof_has_the_age_of_its_nonce_and_a_forged_one_does_not_revoke_it() {
    let mut network = create_isolated_node();
    let hash = wait_for_request(&mut network);
    network.run_for(1.5);
    let answer = create_answer(&network, hash, 0, 4);
    send_answer(&mut network, answer);
    let staleness_ms = network.get_status(0).staleness_ms.unwrap();
    assert!((1500..=1510).contains(&staleness_ms), "{staleness_ms}");
    let hash = wait_for_request(&mut network);
    let answer = create_answer(&network, hash, 0, 3);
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
    assert!(committee.count_seats(&proof.signers).unwrap() >= 199 && proof.height >= min_height);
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
        let mut hash = Hash::ZERO;
        hash.0[0] = step;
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

/// The collectors of release 0.4.0 ask for such roots, and 100 seats make a proof of one.
#[test]
fn member_signs_no_root_without_the_tag() {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(4);
    network.signer_count = 3;
    (0..3).for_each(|_| network.add_node(|config| config.hash_rate = 0.0));
    let link = RawPeers::new(&mut network).open_link(&mut network, 0, Some(3));
    network.run_for(5.0);
    for root in [Hash([1; 32]), Hash::ZERO] {
        let request = LeaseProofMessage::Sign { root, min_height: 0 };
        link.send_message(&mut network, Message::LeaseProof(request));
        let has_share = collect_messages(&mut network, 0.5).into_iter().any(|(_, message)| {
            matches!(message, Message::LeaseProof(LeaseProofMessage::Share { .. }))
        });
        assert_eq!(has_share, root == Hash::ZERO);
    }
}

/// The keys of term 0 sign its first height after the node has left that term.
#[test]
fn previous_committee_renews_no_lease() {
    let mut network = Network::with_fake_signatures();
    network.stake_keys(6);
    (network.signer_count, network.genesis.parameters.term_length) = (5, 8);
    (0..6).for_each(|_| network.add_node(|_| {}));
    while network.get_status(5).term == 0 {
        network.run_for(0.1);
    }
    network.kill_nodes(5);
    let mut hello = network.create_hello();
    hello.address_record =
        Some(network.create_address_record(5, get_node_id(200), hello.advertised_address));
    network.attach_peer(5, hello);
    network.run_for(2.0);
    let status = network.get_status(5);
    for (term, height) in [(0, 0), (1, status.checkpoint_height)] {
        let hash = wait_for_request(&mut network);
        let mut answer = create_answer(&network, hash, height, 5);
        answer.proof.term = term;
        network.send_message(5, Message::LeaseProof(LeaseProofMessage::Answer(answer.into())));
        assert_eq!(network.get_status(5).is_current(), term == 1, "term {term}");
    }
}
