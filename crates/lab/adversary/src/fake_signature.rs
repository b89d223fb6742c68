//! A model of aggregate signatures that costs nanoseconds and offers no security.
//!
//! A key is a nonzero integer `k` modulo the prime 2^61 - 1, and its signature on a message is
//! `k * h(message)`. Like BLS, signatures are unique and add up, and an aggregate with a wrong,
//! missing or repeated share fails, except with a probability of about 2^-61.

use pawl_certificate::{PublicKey, Signature, SignatureScheme, hash_value};
use pawl_signer::SecretKey;

const MODULUS: u128 = (1 << 61) - 1;
const SIGNATURE_DOMAIN: &str = "pawl/fake-signature";
const POSSESSION_DOMAIN: &str = "pawl/fake-possession";

/// Verifies the signatures of [`FakeSecretKey`]. For the simulator only.
#[derive(Clone, Copy, Debug, Default)]
pub struct FakeScheme;

/// A key of [`FakeScheme`]. Its public key reveals it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FakeSecretKey(u64);

impl FakeSecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(hash_to_scalar("pawl/fake-key", seed))
    }

    /// Returns the key of test signer `index`.
    pub fn from_index(index: u64) -> Self {
        Self(hash_to_scalar("pawl/fake-key", &index.to_le_bytes()))
    }
}

impl SecretKey for FakeSecretKey {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(encode_scalar(self.0))
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        compute_signature(self.0, SIGNATURE_DOMAIN, message)
    }

    fn prove_possession(&self) -> Signature {
        compute_signature(self.0, POSSESSION_DOMAIN, &self.get_public_key().0)
    }

    fn derive_transport_seed(&self) -> [u8; 32] {
        hash_value("pawl/transport-seed", &self.0).0
    }
}

impl SignatureScheme for FakeScheme {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        add_scalars(keys.iter().map(|key| &key.0))
            .is_some_and(|key| compute_signature(key, SIGNATURE_DOMAIN, message) == *signature)
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        let sum = add_scalars(signatures.iter().map(|signature| &signature.0))?;
        Some(Signature(encode_scalar(sum)))
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        decode_scalar(&key.0)
            .is_some_and(|scalar| compute_signature(scalar, POSSESSION_DOMAIN, &key.0) == *proof)
    }
}

fn compute_signature(key: u64, domain: &str, message: &[u8]) -> Signature {
    let product = u128::from(key) * u128::from(hash_to_scalar(domain, message));
    Signature(encode_scalar((product % MODULUS) as u64))
}

fn hash_to_scalar(domain: &str, bytes: &[u8]) -> u64 {
    let prefix = *hash_value(domain, bytes).0.first_chunk().expect("a hash has 32 bytes");
    u64::from_be_bytes(prefix) % (MODULUS as u64 - 1) + 1
}

fn encode_scalar<const N: usize>(scalar: u64) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..8].copy_from_slice(&scalar.to_be_bytes());
    bytes
}

/// `None` for zero and for non-canonical bytes, which model the identity and non-points.
fn decode_scalar<const N: usize>(bytes: &[u8; N]) -> Option<u64> {
    let scalar = u64::from_be_bytes(*bytes.first_chunk()?);
    ((1..MODULUS as u64).contains(&scalar) && *bytes == encode_scalar(scalar)).then_some(scalar)
}

/// `None` if an encoding is invalid or the sum is zero, as it is for no encodings.
fn add_scalars<'a, const N: usize>(encodings: impl Iterator<Item = &'a [u8; N]>) -> Option<u64> {
    let sum: u128 =
        encodings.map(|bytes| decode_scalar(bytes).map(u128::from)).sum::<Option<_>>()?;
    Some((sum % MODULUS) as u64).filter(|&scalar| scalar != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn aggregate_verifies_only_with_exactly_one_valid_share_per_key() {
        let secrets: Vec<_> = (0..3).map(FakeSecretKey::from_index).collect();
        let keys: Vec<_> = secrets.iter().map(SecretKey::get_public_key).collect();
        let verify_shares = |shares: &[Signature]| {
            FakeScheme.aggregate_signatures(shares).is_some_and(|aggregate| {
                FakeScheme.verify_aggregate(&Vec::from_iter(&keys), b"message", &aggregate)
            })
        };
        let [first, second, third] = [0, 1, 2].map(|index| secrets[index].sign_message(b"message"));
        assert!(verify_shares(&[third, first, second]));
        assert!(!verify_shares(&[]));
        assert!(!verify_shares(&[first, second]));
        assert!(!verify_shares(&[first, second, second]));
        assert!(!verify_shares(&[first, second, secrets[2].sign_message(b"other")]));
        assert!(!verify_shares(&[first, second, third, Signature::ZERO]));
        assert!(!FakeScheme.verify_aggregate(&[], b"message", &Signature::ZERO));
    }

    #[test]
    fn proof_of_possession_has_its_own_domain() {
        let secret = FakeSecretKey::from_index(0);
        let key = secret.get_public_key();
        assert!(FakeScheme.verify_possession(&key, &secret.prove_possession()));
        assert!(!FakeScheme.verify_possession(&key, &secret.sign_message(&key.0)));
        assert!(!FakeScheme.verify_possession(&PublicKey::ZERO, &Signature::ZERO));
    }
}
