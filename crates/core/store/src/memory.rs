//! A store without a disk.

use std::{
    collections::BTreeMap,
    sync::{Mutex, MutexGuard},
};

use crate::{Batch, Entry, Store, StoreResult, Table, Write};

type Tables = Vec<BTreeMap<Vec<u8>, Vec<u8>>>;

/// Keeps all tables in memory. Never fails and never loses a write.
pub struct MemoryStore(Mutex<Tables>);

impl MemoryStore {
    fn lock_tables(&self) -> MutexGuard<'_, Tables> {
        self.0.lock().expect("no code panics while it holds the tables")
    }
}

impl Default for MemoryStore {
    fn default() -> Self {
        Self(Mutex::new(vec![BTreeMap::new(); Table::ALL.len()]))
    }
}

impl Clone for MemoryStore {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.lock_tables().clone()))
    }
}

impl Store for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.lock_tables()[table as usize].get(key).cloned())
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let tables = self.lock_tables();
        let entries = tables[table as usize].range(start.to_vec()..).take(limit);
        Ok(entries.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn write(&self, batch: Batch) -> StoreResult<()> {
        let mut tables = self.lock_tables();
        for Write { table, key, value } in batch.writes {
            match value {
                Some(value) => tables[table as usize].insert(key, value),
                None => tables[table as usize].remove(&key),
            };
        }
        Ok(())
    }

    fn sync(&self) -> StoreResult<()> {
        Ok(())
    }
}
