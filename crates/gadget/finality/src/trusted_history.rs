//! The history that leads to a checkpoint which the operator trusts. Rule C13.
//!
//! Signatures cannot identify it, because a retired committee can sign any history. Parent hashes
//! can, so they are followed backward from the trusted checkpoint to the node's newest one.

use std::{fmt, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Certificate, Checkpoint, Hash, VerifyError};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};

/// The trusted checkpoint and its oldest known ancestor.
const PROGRESS_KEY: &[u8] = b"trusted_history/v1/progress";
const HASH_KEY_PREFIX: &[u8] = b"trusted_history/v1/hash/";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CheckpointId {
    pub height: u64,
    pub hash: Hash,
}

impl CheckpointId {
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        Self { height: checkpoint.height, hash: checkpoint.compute_hash() }
    }

    fn require_hash(&self, actual: Hash) -> Result<(), VerifyError> {
        if actual == self.hash {
            return Ok(());
        }
        let field = "a checkpoint hash on the way to trusted_checkpoint";
        Err(VerifyError::HashMismatch { field, actual, expected: self.hash })
    }
}

impl fmt::Display for CheckpointId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} at height {}", self.hash, self.height)
    }
}

/// The newest checkpoint is older than the trusting period, so its committee's stake may be released.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExpiredHistory {
    pub newest: CheckpointId,
    pub trusting_period: Duration,
}

impl fmt::Display for ExpiredHistory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "this node's newest checkpoint, {}, is older than the trusting period of {} s; set \
             trusted_checkpoint to a recent one from `pawl status` of a node that you trust, or, only if \
             finality has paused since, to this one with confirmed_at set to the current time. A wrong \
             wall clock, on this machine or on a quorum of the signers, has the same effect",
            self.newest,
            self.trusting_period.as_secs()
        )
    }
}

/// Returns the last trusted checkpoint that a peer has served, and its oldest known ancestor.
pub fn load_search_progress(
    store: &dyn Store,
) -> StoreResult<Option<(CheckpointId, CheckpointId)>> {
    store.load(Table::Metadata, PROGRESS_KEY)
}

fn create_hash_key(height: u64) -> Vec<u8> {
    [HASH_KEY_PREFIX, &height.to_be_bytes()].concat()
}

/// The hashes of the trusted checkpoint's ancestors that the certificate chain does not hold yet.
pub struct TrustedHistory {
    store: Arc<dyn Store>,
    trusted: CheckpointId,
    oldest_ancestor: CheckpointId,
    /// The node's newest checkpoint at start-up, or its checkpoint at the trusted height if that is older.
    own: CheckpointId,
}

impl TrustedHistory {
    pub(crate) fn open(
        store: Arc<dyn Store>,
        trusted: CheckpointId,
        own: CheckpointId,
    ) -> StoreResult<Self> {
        let progress = load_search_progress(&*store)?;
        let progress = progress.filter(|(stored, _)| *stored == trusted);
        let oldest_ancestor = progress.map_or(trusted, |(_, ancestor)| ancestor);
        let mut history = Self { store, trusted, oldest_ancestor, own };
        if oldest_ancestor.height < own.height {
            // The chain has grown since, possibly without this setting. The search starts again
            // if the hash has been deleted.
            history.oldest_ancestor = history.load_ancestor(own.height)?.unwrap_or(trusted);
        }
        Ok(history)
    }

    pub fn get_trusted_checkpoint(&self) -> CheckpointId {
        self.trusted
    }

    /// Returns whether the stored chain is shown to lead to the trusted checkpoint, or to contain it.
    pub fn is_linked(&self) -> bool {
        self.oldest_ancestor == self.own
    }

    /// Returns the heights whose checkpoints are still needed to decide that, newest last.
    pub fn get_missing_heights(&self) -> Option<(u64, u64)> {
        let (own, oldest) = (self.own.height, self.oldest_ancestor.height);
        (own < oldest).then(|| (own + 1, oldest))
    }

    /// Returns the stored checkpoint that is shown not to lead to the trusted one.
    pub fn get_foreign_checkpoint(&self) -> Option<CheckpointId> {
        (!self.is_linked() && self.get_missing_heights().is_none()).then_some(self.own)
    }

    /// Follows parent hashes through the consecutive `certificates`, if they include the newest
    /// missing height. Reads no signature, and stores nothing if a hash differs.
    pub fn add_ancestors(
        &mut self,
        certificates: &[Certificate],
    ) -> StoreResult<Result<(), VerifyError>> {
        let (mut batch, mut oldest) = (Batch::default(), self.oldest_ancestor);
        for Certificate { checkpoint, .. } in certificates.iter().rev() {
            if checkpoint.height == oldest.height && oldest.height > self.own.height {
                if let Err(error) = oldest.require_hash(checkpoint.compute_hash()) {
                    return Ok(Err(error));
                }
                oldest = CheckpointId { height: oldest.height - 1, hash: checkpoint.parent_hash };
                batch.put(Table::Metadata, &create_hash_key(oldest.height), &oldest.hash);
            }
        }
        if oldest != self.oldest_ancestor {
            batch.put(Table::Metadata, PROGRESS_KEY, &(self.trusted, oldest));
            self.store.write(batch)?;
            self.oldest_ancestor = oldest;
        }
        Ok(Ok(()))
    }

    fn load_ancestor(&self, height: u64) -> StoreResult<Option<CheckpointId>> {
        if height == self.trusted.height {
            return Ok(Some(self.trusted));
        }
        let hash = self.store.load(Table::Metadata, &create_hash_key(height))?;
        Ok(hash.map(|hash| CheckpointId { height, hash }))
    }

    /// Checks a `checkpoint` above the newest of a linked chain, if it is not above the trusted one.
    pub(crate) fn check_checkpoint(
        &self,
        checkpoint: &Checkpoint,
    ) -> StoreResult<Result<(), VerifyError>> {
        let height = checkpoint.height;
        if height > self.trusted.height {
            return Ok(Ok(()));
        }
        let ancestor = self.load_ancestor(height)?.ok_or_else(|| {
            StoreError::corrupt(
                "the trusted history",
                format!("the ancestor at height {height} is missing"),
            )
        })?;
        Ok(ancestor.require_hash(checkpoint.compute_hash()))
    }

    /// Deletes the hash that appending the certificate at `height` makes obsolete.
    pub(crate) fn delete_parent_hash(&self, height: u64, batch: &mut Batch) {
        if height <= self.trusted.height {
            batch.delete(Table::Metadata, &create_hash_key(height - 1));
        }
    }
}
