//! The signing guard: check, record, sync, then sign.

use std::sync::Arc;

use pawl_certificate::{Hash, PublicKey, Signature};
use pawl_store::StoreResult;

use crate::SecretKey;

/// Holds one opaque, versioned record, exclusively for one process.
pub trait GuardStore: Send {
    /// Returns the newest saved record, or `None` if the guard is missing.
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>>;

    /// Replaces the record atomically, and returns only once it is durable. After an error the
    /// store holds either the old or the new record.
    fn save_record(&mut self, record: &[u8]) -> StoreResult<()>;
}

/// A secret key behind its guard.
pub struct Signer {}

impl Signer {
    /// Returns the guard record of a key that has never signed. It binds to a chain at first use.
    pub fn create_guard_record(public_key: &PublicKey) -> Vec<u8> {
        todo!()
    }

    /// Loads the guard. A missing guard is not an error: the signer then needs recovery.
    /// Fails for a corrupt record, or one of another key or chain.
    pub fn open(
        key: Arc<dyn SecretKey>,
        store: Box<dyn GuardStore>,
        chain_id: Hash,
    ) -> StoreResult<Self> {
        todo!()
    }

    pub fn get_public_key(&self) -> PublicKey {
        todo!()
    }

    /// Signs `hash_value("pawl/address-record", &(chain_id, record_bytes))`.
    pub fn sign_address_record(&self, record_bytes: &[u8]) -> Signature {
        todo!()
    }

    /// Signs `compute_resume_hash(chain_id, suspended_term)`.
    pub fn sign_resume(&self, suspended_term: u64) -> Signature {
        todo!()
    }
}
