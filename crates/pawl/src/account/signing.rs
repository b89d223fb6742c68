//! Salted Ed25519 signatures. A transaction's hash covers its signature, so equal payments with
//! one nonce and different salts are different transactions, of which at most one takes effect.

use ed25519_dalek::{
    VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use pawl_certificate::{Hash, hash_value};
use pawl_chain::{AccountKey, Transaction, TransactionBody};

/// Without `salt`, the signature is the deterministic one of RFC 8032.
pub fn sign_body(
    key: &AccountKey,
    chain_id: &Hash,
    body: TransactionBody,
    salt: Option<Hash>,
) -> Transaction {
    let mut secret = ExpandedSecretKey::from(&key.to_seed());
    if let Some(salt) = salt {
        // The signature's nonce still derives from the secret prefix and the message, so a repeated
        // or public salt reveals nothing about the key.
        secret.hash_prefix = hash_value("pawl/signature-salt", &(secret.hash_prefix, salt)).0;
    }
    let (message, public_key) = (body.compute_signing_hash(chain_id), VerifyingKey::from(&secret));
    Transaction::new(body, raw_sign::<sha2::Sha512>(&secret, &message.0, &public_key).to_bytes())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use pawl_certificate::{Address, Amount};
    use pawl_chain::Action;

    use super::*;

    #[test]
    fn signature_nonce_depends_on_salt_and_body_and_is_standard_without_salt() {
        let (key, chain_id) = (AccountKey::derive_test_key(0), Hash([1; 32]));
        let mut commitments = HashSet::new();
        for amount in [Amount(1), Amount(2)] {
            let action = Action::Transfer { recipient: Address::ZERO, amount, memo: String::new() };
            let expected = key.sign_transaction(&chain_id, 0, action);
            for salt in [None, Some(Hash([2; 32])), Some(Hash([3; 32]))] {
                let transaction = sign_body(&key, &chain_id, expected.get_body().clone(), salt);
                assert_eq!(transaction == expected, salt.is_none());
                assert!(commitments.insert(transaction.get_signature()[..32].to_vec()));
            }
        }
    }
}
