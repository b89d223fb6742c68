//! The snapshots that a node stores. Chunks are keyed by hash, so an unchanged one is stored once.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Announcement, Hash};
use pawl_store::{Batch, Store, StoreResult, Table};

const ARCHIVE_KEY: &[u8] = b"snapshot/v1/archive";
/// The newest root is not certified before the middle of its term, so the one before it stays.
const RETAINED_SNAPSHOT_COUNT: usize = 2;

/// The part of a manifest that no other table holds.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct ArchivedSnapshot {
    pub height: u64,
    pub pending_announcement: Option<Announcement>,
    pub chunk_hashes: Vec<Hash>,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Archive {
    /// Oldest first.
    pub snapshots: Vec<ArchivedSnapshot>,
    /// The snapshot whose root is being computed. It has no hashes yet.
    incomplete: Option<ArchivedSnapshot>,
}

impl Archive {
    pub fn load(store: &dyn Store) -> StoreResult<Self> {
        Ok(store.load(Table::Metadata, ARCHIVE_KEY)?.unwrap_or_default())
    }

    pub fn collect_hashes(&self) -> HashSet<Hash> {
        self.snapshots.iter().flat_map(|snapshot| &snapshot.chunk_hashes).copied().collect()
    }

    pub fn is_collecting_chunks(&self) -> bool {
        self.incomplete.is_some()
    }

    pub fn start_snapshot(&mut self, snapshot: ArchivedSnapshot, batch: &mut Batch) {
        self.incomplete = Some(snapshot);
        batch.put(Table::Metadata, ARCHIVE_KEY, self);
    }

    pub fn add_chunks(&self, chunks: Vec<(Hash, Vec<u8>)>, batch: &mut Batch) {
        let stored_hashes = self.collect_hashes();
        for (hash, bytes) in chunks.iter().filter(|(hash, _)| !stored_hashes.contains(hash)) {
            batch.put(Table::SnapshotChunks, &hash.0, bytes);
        }
    }

    /// Completes the started snapshot, if there is one, and deletes the one that it supersedes.
    pub fn finish_snapshot(&mut self, chunk_hashes: Vec<Hash>, batch: &mut Batch) {
        let Some(snapshot) = self.incomplete.take() else { return };
        self.snapshots.push(ArchivedSnapshot { chunk_hashes, ..snapshot });
        if self.snapshots.len() > RETAINED_SNAPSHOT_COUNT {
            let (oldest, retained_hashes) = (self.snapshots.remove(0), self.collect_hashes());
            for hash in oldest.chunk_hashes.iter().filter(|hash| !retained_hashes.contains(hash)) {
                batch.delete(Table::SnapshotChunks, &hash.0);
            }
        }
        batch.put(Table::Metadata, ARCHIVE_KEY, self);
    }
}
