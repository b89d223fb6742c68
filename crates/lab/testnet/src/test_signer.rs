//! Signs for the test accounts at a twentieth of the cost of an Ed25519 library.
//!
//! A signature is `(R, r + H(R, A, M) a)` with `R = rB` for any `r`. A library derives a secret `r` and
//! multiplies. Here signature `index` has `r = r0 + index`, so `R` is the sum of two table entries.
//! Every `R` differs, and a verifier has its usual work. Two such signatures reveal the key, so this
//! suits only keys that anyone can derive.

use curve25519_dalek::{EdwardsPoint, Scalar, scalar::clamp_integer};
use pawl_certificate::{Hash, hash_value};
use pawl_chain::{AccountKey, Transaction, TransactionBody};
use sha2::{Digest, Sha512};

const LOW_POINT_COUNT: usize = 1024;

pub struct TestSigner {
    chain_id: Hash,
    /// `r0`.
    first_scalar: Scalar,
    /// `(r0 + i) B` at index `i`.
    low_points: Vec<EdwardsPoint>,
    /// `i * LOW_POINT_COUNT * B` at index `i`.
    high_points: Vec<EdwardsPoint>,
}

pub struct UnsignedTransaction {
    /// Selects `R`. Below the signer's `signature_count`.
    pub index: usize,
    /// The test account that is the sender of `body`.
    pub sender_index: u64,
    pub body: TransactionBody,
}

/// Returns `count` multiples of the base point, from `first` in steps of `step`.
fn list_multiples(first: Scalar, step: usize, count: usize) -> Vec<EdwardsPoint> {
    let step = EdwardsPoint::mul_base(&Scalar::from(step as u64));
    let points = std::iter::successors(Some(EdwardsPoint::mul_base(&first)), |it| Some(it + step));
    points.take(count).collect()
}

/// Returns `a`, as in RFC 8032, section 5.1.5.
fn derive_secret_scalar(account_index: u64) -> Scalar {
    let digest = Sha512::digest(AccountKey::derive_test_seed(account_index));
    Scalar::from_bytes_mod_order(clamp_integer(*digest.first_chunk().expect("it has 64 bytes")))
}

impl TestSigner {
    pub fn new(chain_id: Hash, signature_count: usize) -> Self {
        let first_scalar = Scalar::from_bytes_mod_order(hash_value("pawl/test-r", &chain_id).0);
        let high_point_count = signature_count.div_ceil(LOW_POINT_COUNT);
        Self {
            chain_id,
            first_scalar,
            low_points: list_multiples(first_scalar, 1, LOW_POINT_COUNT),
            high_points: list_multiples(Scalar::ZERO, LOW_POINT_COUNT, high_point_count),
        }
    }

    /// A signature does not depend on the rest of `batch`, which only shares one field inversion.
    pub fn sign_batch(&self, batch: Vec<UnsignedTransaction>) -> Vec<Transaction> {
        let compute_point = |&UnsignedTransaction { index, .. }: &UnsignedTransaction| {
            self.low_points[index % LOW_POINT_COUNT] + self.high_points[index / LOW_POINT_COUNT]
        };
        let points = Vec::from_iter(batch.iter().map(compute_point));
        let signed = batch.into_iter().zip(EdwardsPoint::compress_batch_alloc(&points));
        let transactions =
            signed.map(|(UnsignedTransaction { index, sender_index, body }, point)| {
                let digest = Sha512::new()
                    .chain_update(point.0)
                    .chain_update(body.sender.0)
                    .chain_update(body.compute_signing_hash(&self.chain_id).0);
                let challenge = Scalar::from_bytes_mod_order_wide(&digest.finalize().into());
                let scalar = self.first_scalar
                    + Scalar::from(index as u64)
                    + challenge * derive_secret_scalar(sender_index);
                let signature = [point.0, scalar.to_bytes()];
                Transaction::new(
                    body,
                    signature.as_flattened().try_into().expect("it has 64 bytes"),
                )
            });
        transactions.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use pawl_certificate::{Amount, FORMAT_VERSION};
    use pawl_chain::Action;

    use super::*;

    #[test]
    fn library_accepts_each_signature_and_no_point_repeats() {
        let (chain_id, count) = (Hash([7; 32]), 2 * LOW_POINT_COUNT + 1);
        let create_unsigned = |index: usize| {
            let sender_index = index as u64 % 5;
            let sender = AccountKey::derive_test_key(sender_index).get_address();
            let action = Action::Transfer { recipient: sender, amount: Amount(1), memo: "".into() };
            let body = TransactionBody { version: FORMAT_VERSION, sender, nonce: 0, action };
            UnsignedTransaction { index, sender_index, body }
        };
        let signer = TestSigner::new(chain_id, count);
        let transactions = signer.sign_batch((0..count).map(create_unsigned).collect());
        for transaction in &transactions {
            let (body, signature) = (transaction.get_body(), *transaction.get_signature());
            let key = ed25519_zebra::VerificationKey::try_from(body.sender.0).unwrap();
            key.verify(&signature.into(), &body.compute_signing_hash(&chain_id).0).unwrap();
        }
        let points: HashSet<_> = transactions.iter().map(|it| &it.get_signature()[..32]).collect();
        assert_eq!(points.len(), count);
        assert_eq!(signer.sign_batch(vec![create_unsigned(1500)]), transactions[1500..1501]);
        assert_eq!(signer.sign_batch(Vec::new()), []);
    }
}
