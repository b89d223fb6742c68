//! A typed table with a write-back buffer.

use std::{collections::HashMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Store, StoreResult, Table};

/// Rows per batch when a table is emptied.
const DELETE_BATCH_ROWS: usize = 4096;

/// A row that is put and deleted between two flushes never reaches the store.
pub(super) struct BufferedTable<const KEY_BYTES: usize, V> {
    store: Arc<dyn Store>,
    table: Table,
    /// `None` hides a row of the store.
    buffer: HashMap<[u8; KEY_BYTES], Option<V>>,
    /// While false, the store is neither read nor sent deletions.
    has_stored_rows: bool,
}

impl<const KEY_BYTES: usize, V> BufferedTable<KEY_BYTES, V>
where
    V: Clone + BorshSerialize + BorshDeserialize,
{
    pub fn new(store: &Arc<dyn Store>, table: Table) -> Self {
        Self { store: store.clone(), table, buffer: HashMap::new(), has_stored_rows: true }
    }

    pub fn get(&self, key: &[u8; KEY_BYTES]) -> StoreResult<Option<V>> {
        match self.buffer.get(key) {
            Some(value) => Ok(value.clone()),
            None if self.has_stored_rows => self.store.load(self.table, key),
            None => Ok(None),
        }
    }

    pub fn put(&mut self, key: [u8; KEY_BYTES], value: V) {
        self.buffer.insert(key, Some(value));
    }

    pub fn delete(&mut self, key: [u8; KEY_BYTES]) {
        if self.has_stored_rows {
            self.buffer.insert(key, None);
        } else {
            self.buffer.remove(&key);
        }
    }

    pub fn count_buffered_rows(&self) -> usize {
        self.buffer.len()
    }

    /// Moves the buffer to `batch`, in key order, which is deterministic and fastest for a B-tree.
    pub fn flush(&mut self, batch: &mut Batch) {
        let mut rows: Vec<_> = std::mem::take(&mut self.buffer).into_iter().collect();
        rows.sort_unstable_by_key(|(key, _)| *key);
        for (key, value) in rows {
            match value {
                Some(value) => batch.put(self.table, &key, &value),
                None => batch.delete(self.table, &key),
            }
        }
        self.has_stored_rows = true;
    }

    /// Deletes every row of the store and keeps the buffered ones.
    pub fn delete_stored_rows(&mut self) -> StoreResult<()> {
        loop {
            let mut batch = Batch::default();
            for (key, _) in self.store.scan(self.table, &[], DELETE_BATCH_ROWS)? {
                batch.delete(self.table, &key);
            }
            if batch.writes.is_empty() {
                break;
            }
            self.store.write(batch)?;
        }
        self.buffer.retain(|_, value| value.is_some());
        self.has_stored_rows = false;
        Ok(())
    }
}
