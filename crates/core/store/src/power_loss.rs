//! A store without a disk that shows what a power loss would leave.

use std::sync::{Mutex, MutexGuard};

use crate::{Batch, Entry, MemoryStore, Snapshot, Store, StoreReader, StoreResult, Table};

#[derive(Default)]
struct Synced {
    snapshot: MemoryStore,
    sync_count: usize,
}

/// Copies all tables at each sync.
#[derive(Default)]
pub struct PowerLossStore {
    written: MemoryStore,
    synced: Mutex<Synced>,
}

impl PowerLossStore {
    /// Returns the tables as they were at the last sync.
    pub fn get_synced_store(&self) -> MemoryStore {
        self.lock_synced().snapshot.clone()
    }

    pub fn get_sync_count(&self) -> usize {
        self.lock_synced().sync_count
    }

    fn lock_synced(&self) -> MutexGuard<'_, Synced> {
        self.synced.lock().expect("no code panics while it holds the snapshot")
    }
}

impl StoreReader for PowerLossStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.written.get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.written.scan(table, start, limit)
    }
}

impl Store for PowerLossStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.written.write(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        let mut synced = self.lock_synced();
        synced.snapshot = self.written.clone();
        synced.sync_count += 1;
        Ok(())
    }

    fn create_snapshot(&self) -> Snapshot {
        self.written.create_snapshot()
    }
}
