//! The committee's signature scheme.

use std::{collections::HashMap, sync::Mutex, thread};

use blst::{BLST_ERROR::BLST_SUCCESS, blst_scalar, min_pk};

use crate::{Hash, PublicKey, Signature, VerifyError, hash_value};

/// Ciphersuite of every committee signature. Domains are inside the signed hash.
pub const SIGNATURE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// Ciphersuite of proofs of possession.
pub const POSSESSION_CIPHERSUITE: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// At 144 bytes per entry, the key cache holds at most 576 KiB.
const MAX_CACHED_KEYS: usize = 4096;
/// A batch of at most this many signatures is verified on the calling thread.
const MAX_INLINE_SIGNATURES: usize = 64;
/// Upper bound on the threads that verify a larger batch.
const MAX_BATCH_THREADS: usize = 8;
/// The weights of a batch are public, so a forger can search offline: 64 bits would be too few.
const WEIGHT_BITS: usize = 128;

/// One element of a batch: the arguments of [`SignatureScheme::verify_aggregate`].
pub struct SignedMessage<'a> {
    pub keys: Vec<&'a PublicKey>,
    pub message: Hash,
    pub signature: &'a Signature,
}

/// A check that yields its result when it is called.
pub type Verification = Box<dyn FnOnce() -> Result<(), VerifyError> + Send>;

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

    /// Returns whether [`Self::verify_aggregate`] accepts every element of `batch`.
    fn verify_batch(&self, batch: &[SignedMessage<'_>]) -> bool {
        batch.iter().all(|item| self.verify_aggregate(&item.keys, &item.message.0, item.signature))
    }

    /// Returns an equivalent of `verification`, which may already be running on another thread.
    fn start_verification(&self, verification: Verification) -> Verification {
        verification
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

    fn sum_keys(&self, keys: &[&PublicKey]) -> Option<min_pk::PublicKey> {
        let points = self.parse_keys(keys).filter(|points| !points.is_empty())?;
        Some(blst::MultiPoint::add(points.as_slice()).to_public_key())
    }

    /// Checks one linear combination of the equations of `batch`, which is not empty. The weights
    /// derive from every key, message and signature, so that errors cannot be chosen to cancel.
    fn verify_combination(&self, batch: &[SignedMessage<'_>]) -> Option<()> {
        let (mut keys, mut signatures, mut transcript) = (Vec::new(), Vec::new(), Vec::new());
        for item in batch {
            let key = self.sum_keys(&item.keys)?;
            transcript.push((key.compress(), item.message, item.signature));
            keys.push(key);
            signatures.push(parse_signature(item.signature)?);
        }
        let seed = hash_value("pawl/bls-batch", &transcript);
        let derive_weight =
            |index: u64| blst_scalar { b: hash_value("pawl/bls-weight", &(seed, index)).0 };
        // All points are in their subgroups, and a sum of keys that is the identity is refused.
        let result = min_pk::Signature::verify_multiple_aggregate_signatures(
            &Vec::from_iter(batch.iter().map(|item| item.message.0.as_slice())),
            SIGNATURE_CIPHERSUITE,
            &Vec::from_iter(&keys),
            false,
            &Vec::from_iter(&signatures),
            false,
            &Vec::from_iter((0..batch.len() as u64).map(derive_weight)),
            WEIGHT_BITS,
        );
        (result == BLST_SUCCESS).then_some(())
    }

    fn verify_in_suite(
        &self,
        keys: &[&PublicKey],
        message: &[u8],
        signature: &Signature,
        ciphersuite: &[u8],
    ) -> Option<()> {
        let key = self.sum_keys(keys)?;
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

    fn verify_batch(&self, batch: &[SignedMessage<'_>]) -> bool {
        let verify_chunk = |chunk| self.verify_combination(chunk).is_some();
        match batch {
            [] => return true,
            [item] => return self.verify_aggregate(&item.keys, &item.message.0, item.signature),
            _ if batch.len() <= MAX_INLINE_SIGNATURES => return verify_chunk(batch),
            _ => {}
        }
        let thread_count = thread::available_parallelism().map_or(1, usize::from);
        let chunks = batch.chunks(batch.len().div_ceil(thread_count.min(MAX_BATCH_THREADS)));
        thread::scope(|scope| {
            let threads =
                Vec::from_iter(chunks.map(|chunk| scope.spawn(move || verify_chunk(chunk))));
            threads.into_iter().all(|thread| thread.join().expect("verification does not panic"))
        })
    }

    fn start_verification(&self, verification: Verification) -> Verification {
        let thread = thread::spawn(verification);
        Box::new(|| thread.join().expect("verification does not panic"))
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
