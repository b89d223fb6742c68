//! The transactions of one idempotency key and nonce. Every machine computes the same ones.
//!
//! The key salts the Ed25519 signature, which the transaction hash covers. So equal payments with one
//! nonce and different keys are different transactions, of which at most one takes effect.

use std::{fmt, str::FromStr};

use ed25519_dalek::{
    VerifyingKey,
    hazmat::{ExpandedSecretKey, raw_sign},
};
use pawl_certificate::{Amount, FORMAT_VERSION, Hash, hash_value};
use pawl_chain::{AccountKey, Action, Transaction, TransactionBody};

const MAX_KEY_BYTES: usize = 255;

#[derive(Clone, serde::Serialize)]
pub struct IdempotencyKey(String);

impl IdempotencyKey {
    /// Returns the key of a command that was given none.
    pub fn create_default(action: &Action) -> Self {
        Self(match action {
            // Equal unlocks ask for one effect, so each may report it.
            Action::UnlockStake { .. } => "unlock".into(),
            _ => const_hex::encode(rand::random::<[u8; 16]>()),
        })
    }
}

impl FromStr for IdempotencyKey {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if !(1..=MAX_KEY_BYTES).contains(&text.len()) || text.contains(char::is_control) {
            return Err(format!("expected 1 to {MAX_KEY_BYTES} bytes, and no control character"));
        }
        Ok(Self(text.into()))
    }
}

impl fmt::Display for IdempotencyKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    Pay,
    /// Uses the payment's nonce for a transfer of nothing from the account to itself.
    Cancel,
}

pub struct Payment<'a> {
    pub account_key: &'a AccountKey,
    pub nonce: u64,
    pub idempotency_key: IdempotencyKey,
    pub action: Action,
}

impl Payment<'_> {
    /// A retry with a later release must get the same result, so this computation must never change.
    pub fn sign_transaction(&self, intent: Intent, chain_id: &Hash) -> Transaction {
        let (sender, nonce) = (self.account_key.get_address(), self.nonce);
        let (tag, action) = match intent {
            Intent::Pay => ("pawl/payment-salt", self.action.clone()),
            Intent::Cancel => (
                "pawl/cancellation-salt",
                Action::Transfer { recipient: sender, amount: Amount(0), memo: String::new() },
            ),
        };
        let body = TransactionBody { version: FORMAT_VERSION, sender, nonce, action };
        let mut secret = ExpandedSecretKey::from(&self.account_key.to_seed());
        // The signature's nonce still derives from the secret prefix and the message, so a repeated
        // or public idempotency key reveals nothing about the account's key.
        secret.hash_prefix = hash_value(tag, &(secret.hash_prefix, &self.idempotency_key.0)).0;
        let (message, public_key) =
            (body.compute_signing_hash(chain_id), VerifyingKey::from(&secret));
        Transaction::new(
            body,
            raw_sign::<sha2::Sha512>(&secret, &message.0, &public_key).to_bytes(),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn signature_nonce_depends_on_every_input_and_is_the_same_in_every_release() {
        let account_key = &AccountKey::derive_test_key(0);
        let mut commitments = HashSet::new();
        let mut sign_payment = |key: &str, amount, intent, chain_id| {
            let (recipient, amount) = (account_key.get_address(), Amount(amount));
            let action = Action::Transfer { recipient, amount, memo: String::new() };
            let payment =
                Payment { account_key, nonce: 0, idempotency_key: key.parse().unwrap(), action };
            let transaction = payment.sign_transaction(intent, &chain_id);
            assert!(commitments.insert(transaction.get_signature()[..32].to_vec()));
            transaction.get_hash().to_string()
        };
        sign_payment("b", 0, Intent::Pay, Hash::ZERO);
        sign_payment("a", 1, Intent::Pay, Hash::ZERO);
        sign_payment("a", 0, Intent::Pay, Hash([1; 32]));
        assert_eq!(
            [Intent::Pay, Intent::Cancel].map(|intent| sign_payment("a", 0, intent, Hash::ZERO)),
            [
                "0xf6769332544a883ac3f07b96ebb39f40ad23b95f0d1f9d6d13a8ec786aac2da2",
                "0xdeb493d078df559f6ec989fc9ecab5f7f42ae0fcf650f2b95c82b92285227e2d"
            ]
        );
    }
}
