//! The committee's signature scheme.

use std::{collections::HashMap, sync::Mutex};

use blst::{BLST_ERROR::BLST_SUCCESS, min_pk};

use crate::{PublicKey, Signature};

/// Ciphersuite of every committee signature. Domains are inside the signed hash.
pub const SIGNATURE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// Ciphersuite of proofs of possession.
pub const POSSESSION_CIPHERSUITE: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// At 144 bytes per entry, the key cache holds at most 576 KiB.
const MAX_CACHED_KEYS: usize = 4096;

/// Verification and aggregation of committee signatures. The simulator substitutes a fast model.
pub trait SignatureScheme: Send + Sync {
    /// Returns whether `signature` is the sum of the signatures of all `keys` on `message`.
    /// Fails for an empty key list and for any identity or out-of-subgroup point.
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool;

    /// Adds signatures without verifying them. `None` if there is none or one is not a curve point.
    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature>;

    /// Returns whether `proof` shows possession of the secret of `key`.
    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool;

    /// Returns whether `signature` is the signature of `key` on `message`.
    fn verify_signature(&self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        self.verify_aggregate(&[key], message, signature)
    }
}

/// BLS12-381 with keys in G1. Caches validated keys, which cost 50 µs each to parse.
#[derive(Default)]
pub struct Bls {
    keys: Mutex<HashMap<PublicKey, min_pk::PublicKey>>,
}

/// Rule F4. Refuses the identity and points outside the subgroup.
fn parse_key(key: &PublicKey) -> Option<min_pk::PublicKey> {
    min_pk::PublicKey::key_validate(&key.0).ok()
}

/// Rule F4. Refuses the identity and points outside the subgroup.
fn parse_signature(signature: &Signature) -> Option<min_pk::Signature> {
    min_pk::Signature::sig_validate(&signature.0, true).ok()
}

impl Bls {
    /// Returns whether `key` is a point that verification accepts.
    pub fn is_valid_key(key: &PublicKey) -> bool {
        parse_key(key).is_some()
    }

    /// Returns whether `signature` is a point that verification accepts.
    pub fn is_valid_signature(signature: &Signature) -> bool {
        parse_signature(signature).is_some()
    }

    fn parse_keys(&self, keys: &[&PublicKey]) -> Option<Vec<min_pk::PublicKey>> {
        let mut cache = self.keys.lock().expect("no code panics while it holds the key cache");
        if cache.len() + keys.len() > MAX_CACHED_KEYS {
            cache.clear();
        }
        let load_key = |key: &&PublicKey| {
            if let Some(point) = cache.get(*key) {
                return Some(*point);
            }
            let point = parse_key(key)?;
            cache.insert(**key, point);
            Some(point)
        };
        keys.iter().map(load_key).collect()
    }

    fn verify_in_suite(
        &self,
        keys: &[&PublicKey],
        message: &[u8],
        signature: &Signature,
        ciphersuite: &[u8],
    ) -> Option<()> {
        let points = self.parse_keys(keys).filter(|points| !points.is_empty())?;
        let key = blst::MultiPoint::add(points.as_slice()).to_public_key();
        let signature = parse_signature(signature)?;
        // Both points are in their subgroups, and `verify` refuses a sum that is the identity.
        (signature.verify(false, message, ciphersuite, &[], &key, false) == BLST_SUCCESS)
            .then_some(())
    }
}

impl SignatureScheme for Bls {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.verify_in_suite(keys, message, signature, SIGNATURE_CIPHERSUITE).is_some()
    }

    fn aggregate_signatures(&self, signatures: &[Signature]) -> Option<Signature> {
        let parse = |signature: &Signature| min_pk::Signature::uncompress(&signature.0).ok();
        let points: Vec<_> = signatures.iter().map(parse).collect::<Option<_>>()?;
        (!points.is_empty())
            .then(|| Signature(blst::MultiPoint::add(points.as_slice()).to_signature().compress()))
    }

    fn verify_possession(&self, key: &PublicKey, proof: &Signature) -> bool {
        self.verify_in_suite(&[key], &key.0, proof, POSSESSION_CIPHERSUITE).is_some()
    }
}
