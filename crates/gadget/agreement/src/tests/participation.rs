//! Participation shares from members whose keys are related.

use std::sync::Arc;

use pawl_certificate::{Bls, Hash, Signature};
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
