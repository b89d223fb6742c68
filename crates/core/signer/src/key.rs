//! Secret signing keys.

use blst::min_pk;
use pawl_certificate::{
    Address, POSSESSION_CIPHERSUITE, PublicKey, SIGNATURE_CIPHERSUITE, Signature,
    StakeRegistration, hash_value,
};

/// The secret half of a `SignatureScheme`. A node hands it to a `Signer` and keeps no copy.
pub trait SecretKey: Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    fn sign_message(&self, message: &[u8]) -> Signature;

    fn prove_possession(&self) -> Signature;

    /// Returns the seed of the node's transport key, so that a signer's node id survives restarts.
    fn derive_transport_seed(&self) -> [u8; 32];
}

/// Returns the consent of `key` to be staked by `owner`.
pub fn create_registration(key: &dyn SecretKey, owner: &Address) -> StakeRegistration {
    StakeRegistration {
        public_key: key.get_public_key(),
        proof_of_possession: key.prove_possession(),
        owner_proof: key.sign_message(&StakeRegistration::compute_owner_hash(owner).0),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a secret key is 32 big-endian bytes, above zero and below the group order")]
pub struct KeyError;

/// A BLS12-381 secret key, erased from memory when dropped.
#[derive(Clone)]
pub struct BlsSecretKey {
    secret: min_pk::SecretKey,
    public_key: PublicKey,
}

impl BlsSecretKey {
    fn new(secret: min_pk::SecretKey) -> Self {
        Self { public_key: PublicKey(secret.sk_to_pk().compress()), secret }
    }

    /// Derives a key from 32 uniformly random bytes.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self::new(min_pk::SecretKey::key_gen(seed, &[]).expect("the seed has the minimum length"))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, KeyError> {
        min_pk::SecretKey::from_bytes(bytes).map(Self::new).map_err(|_| KeyError)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.secret.to_bytes()
    }
}

impl SecretKey for BlsSecretKey {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(self.secret.sign(message, SIGNATURE_CIPHERSUITE, &[]).compress())
    }

    fn prove_possession(&self) -> Signature {
        Signature(self.secret.sign(&self.public_key.0, POSSESSION_CIPHERSUITE, &[]).compress())
    }

    fn derive_transport_seed(&self) -> [u8; 32] {
        hash_value("pawl/transport-seed", &self.secret.to_bytes()).0
    }
}
