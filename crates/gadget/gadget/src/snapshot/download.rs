//! One verified manifest, and what it still needs before its installation. Rules N4, N7 and N8.

use std::collections::VecDeque;

use pawl_certificate::{Checkpoint, Hash};
use pawl_finality::leaves::compute_first_evidence_height;
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{Manifest, manifest::MAX_REQUEST_CHUNKS};
use crate::{CheckpointChain, state_root::compute_chunk_hash};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum DownloadStage {
    Chunks {
        missing_count: usize,
    },
    /// No peer has proven yet that the snapshot's history contains the executed checkpoints.
    Proof,
    Complete {
        /// Whether those checkpoints may be served beside the snapshot's history.
        can_keep_history: bool,
    },
}

pub(super) struct Download {
    pub manifest: Box<Manifest>,
    /// A requested chunk moves to the back, so that another peer is asked if it does not arrive.
    missing_hashes: VecDeque<Hash>,
    /// The newest verified checkpoint that follows the snapshot.
    pub newest_checkpoint: Checkpoint,
    /// The snapshot's history is proven to contain the stored checkpoints up to this height.
    pub proven_height: u64,
}

impl Download {
    /// Keeps the chunks that an earlier process or manifest has brought.
    pub fn new(store: &dyn Store, manifest: Box<Manifest>) -> StoreResult<Self> {
        let newest_checkpoint = manifest.root_certificate.checkpoint.clone();
        let mut download =
            Self { manifest, missing_hashes: VecDeque::new(), newest_checkpoint, proven_height: 0 };
        download.count_missing_chunks(store)?;
        Ok(download)
    }

    /// Reads again which chunks `store` lacks.
    pub fn count_missing_chunks(&mut self, store: &dyn Store) -> StoreResult<usize> {
        self.missing_hashes.clear();
        for hash in &self.manifest.chunk_hashes {
            if !store.contains_prefix(Table::SnapshotChunks, &hash.0)? {
                self.missing_hashes.push_back(*hash);
            }
        }
        Ok(self.missing_hashes.len())
    }

    pub fn get_stage(&self, checkpoints: &CheckpointChain) -> DownloadStage {
        if !self.missing_hashes.is_empty() {
            return DownloadStage::Chunks { missing_count: self.missing_hashes.len() };
        }
        let height = checkpoints.get_executed().height;
        if height <= self.proven_height {
            return DownloadStage::Complete { can_keep_history: true };
        }
        let parameters = self.manifest.election.committee.parameters.unwrap_or_default();
        if height < compute_first_evidence_height(self.manifest.get_height(), &parameters) {
            return DownloadStage::Complete { can_keep_history: false };
        }
        DownloadStage::Proof
    }

    /// Returns the hashes of the next request.
    pub fn select_chunks(&mut self) -> Vec<Hash> {
        let hashes = Vec::from_iter(self.missing_hashes.iter().take(MAX_REQUEST_CHUNKS).copied());
        self.missing_hashes.rotate_left(hashes.len());
        hashes
    }

    /// Adds the missing ones of `chunks` to `batch`. Stops at the first of `hashes` that its chunk lacks.
    pub fn add_chunks(
        &mut self,
        hashes: &[Hash],
        chunks: &[Vec<u8>],
        batch: &mut Batch,
    ) -> Result<(), Hash> {
        for (hash, chunk) in hashes.iter().zip(chunks) {
            if compute_chunk_hash(chunk) != *hash {
                return Err(*hash);
            }
            if let Some(index) = self.missing_hashes.iter().rposition(|missing| missing == hash) {
                self.missing_hashes.remove(index);
                batch.put(Table::SnapshotChunks, &hash.0, chunk);
            }
        }
        Ok(())
    }
}
