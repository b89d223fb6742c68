//! The committee's signature scheme.

mod isolation;

use std::{
    collections::HashMap,
    sync::{LazyLock, Mutex},
    thread,
};

use blst::{BLST_ERROR::BLST_SUCCESS, Pairing, blst_p1_affine, blst_scalar, min_pk};

use crate::{Hash, PublicKey, Signature, hash_value};

/// Ciphersuite of every committee signature. Domains are inside the signed hash.
pub const SIGNATURE_CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// Ciphersuite of proofs of possession.
pub const POSSESSION_CIPHERSUITE: &[u8] = b"BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
/// At 144 bytes per entry, the key cache holds at most 576 KiB.
const MAX_CACHED_KEYS: usize = 4096;
/// A batch of at most this many signatures is verified on the calling thread.
const MAX_INLINE_SIGNATURES: usize = 64;
/// A search for invalid shares takes one thread for at least this many shares.
const MIN_BISECTED_CHUNK_LENGTH: usize = 8;
/// Upper bound on the threads of a larger batch or search.
const MAX_BATCH_THREADS: usize = 8;
/// The weights of a batch are public, so a forger can search offline: 64 bits would be too few.
const WEIGHT_BITS: usize = 128;
/// In the first byte of a compressed point, this bit tells the point from its negation.
const SIGN_BIT: u8 = 0x20;

static NEGATED_GENERATOR: LazyLock<blst_p1_affine> = LazyLock::new(|| {
    let generator = PublicKey(create_unit_secret().sk_to_pk().compress());
    parse_key(&negate_key(&generator)).expect("the generator is a valid key").into()
});

/// One element of a batch: the arguments of [`SignatureScheme::verify_aggregate`].
pub struct SignedMessage<'a> {
    pub keys: Vec<&'a PublicKey>,
    pub message: Hash,
    pub signature: &'a Signature,
}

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

    /// Returns ascending indexes of `shares` that are not their key's signature on `message`. The
    /// other shares are valid in sum, unless their keys add up to the identity.
    fn find_invalid_shares(
        &self,
        shares: &[(&PublicKey, Signature)],
        message: &Hash,
    ) -> Vec<usize> {
        let (keys, signatures): (Vec<_>, Vec<_>) = shares.iter().copied().unzip();
        let sum = self.aggregate_signatures(&signatures);
        if sum.is_some_and(|sum| self.verify_aggregate(&keys, &message.0, &sum)) {
            return Vec::new();
        }
        let is_invalid =
            |&index: &usize| !self.verify_signature(keys[index], &message.0, &signatures[index]);
        (0..shares.len()).filter(is_invalid).collect()
    }

    /// Makes later verifications for `message` faster, without changing their results. `signature`
    /// is not checked: it must come from the secret of `key` in this process, never from a peer.
    fn remember_own_signature(&self, _key: &PublicKey, _message: &Hash, _signature: &Signature) {}

    /// Returns whether [`Self::verify_aggregate`] accepts every element of `batch`.
    fn verify_batch(&self, batch: &[SignedMessage<'_>]) -> bool {
        batch.iter().all(|item| self.verify_aggregate(&item.keys, &item.message.0, item.signature))
    }
}

/// BLS12-381 with keys in G1. Caches validated keys, which cost 50 µs each to parse.
#[derive(Default)]
pub struct Bls {
    keys: Mutex<HashMap<PublicKey, min_pk::PublicKey>>,
    /// The newest arguments of [`SignatureScheme::remember_own_signature`].
    own_signature: Mutex<Option<(PublicKey, Hash, Signature)>>,
}

/// Returns the secret 1. Its key is the generator of G1, and its signature is the message's point.
fn create_unit_secret() -> min_pk::SecretKey {
    let mut bytes = [0; 32];
    bytes[31] = 1;
    min_pk::SecretKey::from_bytes(&bytes).expect("1 is below the group order")
}

fn negate_key(key: &PublicKey) -> PublicKey {
    let mut negated = *key;
    negated.0[0] ^= SIGN_BIT;
    negated
}

/// Rule F4. Refuses the identity and points outside the subgroup.
fn parse_key(key: &PublicKey) -> Option<min_pk::PublicKey> {
    min_pk::PublicKey::key_validate(&key.0).ok()
}

/// Rule F4. Refuses the identity and points outside the subgroup.
fn parse_signature(signature: &Signature) -> Option<min_pk::Signature> {
    min_pk::Signature::sig_validate(&signature.0, true).ok()
}

/// Splits `items` evenly among the cores, and calls `function` with each chunk's offset and items.
fn map_chunks<'a, T: Sync, R: Send>(
    items: &'a [T],
    min_chunk_length: usize,
    function: impl Fn(usize, &'a [T]) -> R + Sync,
) -> Vec<R> {
    let thread_count = thread::available_parallelism().map_or(1, usize::from);
    let length = items.len().div_ceil(thread_count.min(MAX_BATCH_THREADS)).max(min_chunk_length);
    let function = &function;
    thread::scope(|scope| {
        let chunks = items.chunks(length).enumerate();
        let threads = Vec::from_iter(
            chunks.map(|(index, chunk)| scope.spawn(move || function(index * length, chunk))),
        );
        Vec::from_iter(
            threads.into_iter().map(|it| it.join().expect("verification does not panic")),
        )
    })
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
        // Both points are in their subgroups. blst represents the identity as zeros.
        let key = blst_p1_affine::from(self.sum_keys(keys)?);
        let signature = parse_signature(signature)?.into();
        if key == blst_p1_affine::default() {
            return None;
        }
        // Checks e(key, H(message)) * e(-generator, signature) = 1, in one Miller loop.
        let mut pairing = Pairing::new(true, ciphersuite);
        if ciphersuite == SIGNATURE_CIPHERSUITE
            && let Some((negated_own_key, own_signature)) = self.find_own_signature(message)
        {
            // The same equation to the power of the own secret, which needs no hash to the curve.
            pairing.raw_aggregate(&own_signature.into(), &key);
            pairing.raw_aggregate(&signature, &negated_own_key.into());
        } else {
            (pairing.aggregate(&key, false, &(), false, message, &[]) == BLST_SUCCESS)
                .then_some(())?;
            pairing.raw_aggregate(&signature, &NEGATED_GENERATOR);
        }
        pairing.commit();
        pairing.finalverify(None).then_some(())
    }

    /// Returns the negated key and the signature that are remembered for `message`.
    fn find_own_signature(&self, message: &[u8]) -> Option<(min_pk::PublicKey, min_pk::Signature)> {
        let entry = *self.own_signature.lock().expect("no code panics while it holds the entry");
        let (key, _, signature) = entry.filter(|(_, own_message, _)| own_message.0 == message)?;
        let negated_key = self.parse_keys(&[&negate_key(&key)])?.pop()?;
        Some((negated_key, min_pk::Signature::uncompress(&signature.0).ok()?))
    }
}

impl SignatureScheme for Bls {
    fn verify_aggregate(&self, keys: &[&PublicKey], message: &[u8], signature: &Signature) -> bool {
        self.verify_in_suite(keys, message, signature, SIGNATURE_CIPHERSUITE).is_some()
    }

    fn find_invalid_shares(
        &self,
        shares: &[(&PublicKey, Signature)],
        message: &Hash,
    ) -> Vec<usize> {
        let parse_share = |(key, signature): &(&PublicKey, Signature)| {
            Some((self.parse_keys(&[key])?.pop()?, parse_signature(signature)?))
        };
        let indexes = map_chunks(shares, MIN_BISECTED_CHUNK_LENGTH, |offset, chunk| {
            let indexes = isolation::find_invalid_shares(chunk.iter().map(parse_share), message);
            Vec::from_iter(indexes.into_iter().map(|index| offset + index))
        });
        indexes.concat()
    }

    fn remember_own_signature(&self, key: &PublicKey, message: &Hash, signature: &Signature) {
        let mut entry = self.own_signature.lock().expect("no code panics while it holds the entry");
        *entry = Some((*key, *message, *signature));
    }

    fn verify_batch(&self, batch: &[SignedMessage<'_>]) -> bool {
        let verify_chunk = |chunk| self.verify_combination(chunk).is_some();
        match batch {
            [] => return true,
            [item] => return self.verify_aggregate(&item.keys, &item.message.0, item.signature),
            _ if batch.len() <= MAX_INLINE_SIGNATURES => return verify_chunk(batch),
            _ => {}
        }
        map_chunks(batch, 1, |_, chunk| verify_chunk(chunk)).into_iter().all(|is_valid| is_valid)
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
