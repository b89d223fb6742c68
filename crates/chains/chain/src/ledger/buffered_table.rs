//! A typed table with a write-back buffer.

use std::{collections::HashMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Store, StoreResult, Table};

/// Rows per batch when a table is written or emptied in parts. A row costs a batch about 180 bytes.
const BATCH_ROWS: usize = 1024;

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

    /// Returns a row that was put since the last flush.
    pub fn get_buffered(&self, key: &[u8; KEY_BYTES]) -> Option<&V> {
        self.buffer.get(key)?.as_ref()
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

    /// Empties the buffer, in key order, which is deterministic and fastest for a B-tree.
    fn take_rows(&mut self) -> Vec<([u8; KEY_BYTES], Option<V>)> {
        self.has_stored_rows = true;
        let mut rows = Vec::from_iter(std::mem::take(&mut self.buffer));
        rows.sort_unstable_by_key(|(key, _)| *key);
        rows
    }

    fn add_row(&self, key: &[u8], value: Option<&V>, batch: &mut Batch) {
        match value {
            Some(value) => batch.put(self.table, key, value),
            None => batch.delete(self.table, key),
        }
    }

    /// Moves the buffer to `batch`.
    pub fn flush(&mut self, batch: &mut Batch) {
        for (key, value) in self.take_rows() {
            self.add_row(&key, value.as_ref(), batch);
        }
    }

    /// Moves the buffer to the store in small batches, so not atomically. `add_index_rows` adds the
    /// rows of other tables that derive from a value.
    pub fn flush_in_parts(&mut self, add_index_rows: impl Fn(&V, &mut Batch)) -> StoreResult<()> {
        let (mut rows, mut batch) = (self.take_rows().into_iter().peekable(), Batch::default());
        while let Some((key, value)) = rows.next() {
            self.add_row(&key, value.as_ref(), &mut batch);
            value.inspect(|value| add_index_rows(value, &mut batch));
            if batch.writes.len() >= BATCH_ROWS || rows.peek().is_none() {
                self.store.write(std::mem::take(&mut batch))?;
            }
        }
        Ok(())
    }

    /// Deletes every row of the store and keeps the buffered ones.
    pub fn delete_stored_rows(&mut self) -> StoreResult<()> {
        loop {
            let mut batch = Batch::default();
            for (key, _) in self.store.scan(self.table, &[], BATCH_ROWS)? {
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
