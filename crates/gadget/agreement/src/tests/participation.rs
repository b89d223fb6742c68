//! Participation shares from malicious members, and for the seed of a draw. Rules A16 and C20.

use std::sync::Arc;

use pawl_certificate::{Bls, Certificate, Hash, Participation, Signature, SignerSet};
use pawl_finality::draw_seed::iter_seed_groups;
use pawl_signer::{BlsSecretKey, SecretKey};

use super::{fixtures::*, network::Network};
use crate::*;

/// The order of the BLS12-381 groups minus 1, whose public key is the negation of that of 1.
const MINUS_ONE: &str = "0x73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000000";

/// Returns the secret key `value`, or -1 for 0.
fn create_key(value: usize) -> BlsSecretKey {
    let mut bytes = [0; 32];
    bytes[31] = value as u8;
    let bytes = if value == 0 { MINUS_ONE.parse::<Hash>().unwrap().0 } else { bytes };
    BlsSecretKey::from_bytes(&bytes).unwrap()
}

/// The keys -1 and 1 each have a valid proof of possession, and their sum is the identity, which
/// no signer accepts. An invalid share of key 2 makes the bisection verify the two separately.
#[test]
fn shares_whose_keys_cancel_do_not_invalidate_an_honest_proposal() {
    let scheme = Arc::new(Bls::default());
    let signers = Signers::with_keys(&[1; 10], 100, scheme, |value| Arc::new(create_key(value)));
    let malicious = [0, 1, 2].map(|value| {
        usize::from(signers.committee.find_member(&create_key(value).get_public_key()).unwrap())
    });
    let mut network = Network::new(signers, 0);
    network.malicious.extend(malicious);
    network.stop_nodes(malicious);
    network.expect_checkpoints(4, to_seconds(20));

    let message = network.certificates[0].checkpoint_hash.0;
    let sign = |value| create_key(value).sign_message(&message);
    for (sender, signature) in malicious.into_iter().zip([sign(0), sign(1), Signature::ZERO]) {
        for recipient in (0..10).filter(|index| !malicious.contains(index)) {
            let message = VoterMessage::Participation { height: 1, signature };
            network.inject_message(sender, recipient, message);
        }
    }
    network.expect_checkpoints(10, to_seconds(60));
    assert!(network.accused.contains(&malicious[2]));
}

/// Returns 30 members with terms of 8 heights, whose proposals of round 0 are lost before the first
/// seed height, which is 4. Members 0 to 8 are malicious, and `rewrite` applies to their other messages.
fn create_network_without_score(
    seed: u64,
    rewrite: fn(VoterMessage) -> Option<VoterMessage>,
) -> Network {
    let mut network = Network::new(Signers::new(&[10; 30], 8), seed);
    network.malicious.extend(0..9);
    network.rewrite = Some(Box::new(move |_, sender, _, message| match &message {
        VoterMessage::Proposal(it) if it.round == 0 && it.checkpoint.height < 4 => None,
        _ if sender < 9 => rewrite(message),
        _ => Some(message),
    }));
    network
}

/// Runs term 0, and returns the seed group of its seed height.
fn expect_seed_group(network: &mut Network) -> SignerSet {
    network.expect_checkpoints(9, to_seconds(120));
    let checkpoint = &network.certificates[3].checkpoint;
    let participation = checkpoint.participation.clone().expect("the seed height has a group");
    let mut groups = iter_seed_groups(&network.signers.committee, checkpoint.round);
    assert!(groups.any(|group| group == participation.signers));
    assert_ne!(network.certificates[8].checkpoint.committee_hash, checkpoint.committee_hash);
    participation.signers
}

#[test]
fn seed_group_is_found_while_90_seats_are_down_and_messages_are_lost() {
    for seed in 0..8 {
        let mut network = create_network_without_score(seed, Some);
        network.stop_nodes(0..9);
        network.loss_rate = 0.005;
        expect_seed_group(&mut network);
    }
}

#[test]
fn invalid_shares_do_not_keep_a_proposer_from_a_seed_group() {
    for seed in 0..8 {
        let mut network = create_network_without_score(seed, |message| match message {
            VoterMessage::Participation { height, .. } => {
                Some(VoterMessage::Participation { height, signature: Signature::ZERO })
            }
            VoterMessage::Proposal(_) => None,
            message => Some(message),
        });
        assert!(expect_seed_group(&mut network).iter().all(|member| member >= 9));
    }
}

/// The aggregate of any other members would be one of 2^30 candidates for the seed.
#[test]
fn proposal_at_the_seed_height_without_a_seed_group_is_refused() {
    for has_other_signers in [false, true] {
        let mut network = create_network_without_score(0, Some);
        network.expect_checkpoints(3, to_seconds(60));
        let first = network.certificates[0].clone();
        let Certificate { signers, signature, .. } = first;
        let participation = Participation { height: 1, signers, signature };
        let participation = has_other_signers.then_some(participation);
        network.malicious.extend(0..30);
        network.rewrite = Some(Box::new(move |_, _, _, mut message| {
            if let VoterMessage::Proposal(proposal) = &mut message {
                proposal.checkpoint.participation = participation.clone();
            }
            Some(message)
        }));
        network.run_for(to_seconds(10));
        let is_vote = |key: &&(_, _, u64, _)| key.1 == VoteKind::Prepare && key.2 == 4;
        for &(member, _, _, round) in network.signatures.keys().filter(is_vote) {
            assert_eq!(member, network.signers.get_proposer(4, round.unwrap()));
        }
        assert!(network.signatures.keys().any(|key| is_vote(&key)));
    }
}
