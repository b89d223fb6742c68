//! A store without a disk.

use std::{
    collections::BTreeMap,
    ops::Bound,
    sync::{Arc, Mutex, MutexGuard},
};

use crate::{Batch, Bytes, Entry, Snapshot, Store, StoreReader, StoreResult, Table, Write};

type Rows = BTreeMap<Bytes, Bytes>;

/// All tables, in memory. Clones share a table until one of them writes to it, which copies it.
#[derive(Clone)]
pub struct MemoryTables(Vec<Arc<Rows>>);

impl Default for MemoryTables {
    fn default() -> Self {
        Self(Table::ALL.iter().map(|_| Arc::default()).collect())
    }
}

impl MemoryTables {
    /// Applies `write` and returns its inverse.
    pub fn apply_write(&mut self, Write { table, key, value }: Write) -> Write {
        let rows = Arc::make_mut(&mut self.0[table as usize]);
        let value = match value {
            Some(value) => rows.insert(key.clone(), value),
            None => rows.remove(&key),
        };
        Write { table, key, value }
    }

    /// Returns the total length of all keys and values.
    pub fn count_bytes(&self) -> usize {
        self.0.iter().flat_map(|rows| rows.iter()).map(|(key, value)| key.len() + value.len()).sum()
    }
}

impl StoreReader for MemoryTables {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.0[table as usize].get(key).map(|value| value.to_vec()))
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let bounds = (Bound::Included(start), Bound::Unbounded);
        let entries = self.0[table as usize].range::<[u8], _>(bounds).take(limit);
        Ok(entries.map(|(key, value)| (key.to_vec(), value.to_vec())).collect())
    }
}

/// Keeps all tables in memory. Never fails and never loses a write.
#[derive(Default)]
pub struct MemoryStore(Mutex<MemoryTables>);

impl MemoryStore {
    fn lock_tables(&self) -> MutexGuard<'_, MemoryTables> {
        self.0.lock().expect("no code panics while it holds the tables")
    }
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock_tables().clone()))
    }
}

impl StoreReader for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.lock_tables().get(table, key)
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.lock_tables().scan(table, start, limit)
    }
}

impl Store for MemoryStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        let mut tables = self.lock_tables();
        for write in batch.writes {
            tables.apply_write(write);
        }
        Ok(())
    }

    fn sync(&self) -> StoreResult<()> {
        Ok(())
    }

    fn create_snapshot(&self) -> Snapshot {
        Arc::new(self.lock_tables().clone())
    }
}
