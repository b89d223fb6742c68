//! The memtables and runs that hold the store's content, and reads from them.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use pawl_store::{Entry, StoreError, StoreReader, StoreResult, Table};
use tracing::error;

use super::{
    cursor::{Cursor, merge_rows},
    memtable::Memtable,
    row::{KeyHasher, Row, TableId, Value},
    run::{BlockSource, Run, create_cursors, find_value},
};

/// The sources of rows, from the newest to the oldest.
#[derive(Clone)]
pub(super) struct Version {
    pub active: Arc<Memtable>,
    /// The memtable that is being written to a run.
    pub frozen: Option<Arc<Memtable>>,
    pub runs: Vec<Arc<Run>>,
}

/// What readers, the writer and the background threads share.
pub(super) struct SharedState {
    pub source: BlockSource,
    pub hasher: KeyHasher,
    /// Indexed by `Table`.
    pub table_ids: Vec<TableId>,
    /// Includes tables that only earlier releases used.
    pub table_count: usize,
    pub version: Mutex<Arc<Version>>,
    /// The first error. Nothing is read or written after it.
    pub failure: OnceLock<StoreError>,
}

impl SharedState {
    pub fn get_version(&self) -> Arc<Version> {
        self.version.lock().clone()
    }

    pub fn update_version(&self, update: impl FnOnce(&mut Version)) {
        update(Arc::make_mut(&mut self.version.lock()));
    }

    /// Runs `operation` unless the store has failed, and fails the store if it returns an error.
    pub fn run_operation<T>(&self, operation: impl FnOnce() -> StoreResult<T>) -> StoreResult<T> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        operation().inspect_err(|failure| {
            if self.failure.set(failure.clone()).is_ok() {
                error!(error = failure.to_string(), "the store failed");
            }
        })
    }

    fn read_value(&self, value: Value<Vec<u8>>) -> StoreResult<Option<Vec<u8>>> {
        match value {
            Value::Tombstone => Ok(None),
            Value::Inline(bytes) => Ok(Some(bytes)),
            Value::Pointer(pointer) => pointer.read_value(&self.source.directory).map(Some),
        }
    }
}

/// Reads one version, of whose active memtable the first `visible_bytes` count.
pub(super) struct VersionReader {
    pub shared: Arc<SharedState>,
    pub version: Arc<Version>,
    pub visible_bytes: usize,
}

impl VersionReader {
    fn iter_memtables(&self) -> impl Iterator<Item = (&Memtable, usize)> {
        let frozen = self.version.frozen.as_deref().map(|memtable| (memtable, usize::MAX));
        [(&*self.version.active, self.visible_bytes)].into_iter().chain(frozen)
    }

    /// Passes the rows from `start` on, tombstones too, to `visit` until it returns false.
    fn visit_rows(
        &self,
        table: Table,
        start: &[u8],
        visit: impl FnMut(Row) -> StoreResult<bool>,
    ) -> StoreResult<()> {
        self.shared.run_operation(|| {
            let table = self.shared.table_ids[table as usize];
            let mut cursors =
                Vec::from_iter(self.iter_memtables().map(|(memtable, visible_bytes)| {
                    Box::new(memtable.create_cursor(table, start, visible_bytes)) as Box<dyn Cursor>
                }));
            cursors.extend(create_cursors(&self.version.runs, &self.shared.source, table, start)?);
            merge_rows(cursors, visit)
        })
    }
}

impl StoreReader for VersionReader {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        let shared = &self.shared;
        shared.run_operation(|| {
            let (table, key_hash) = (shared.table_ids[table as usize], shared.hasher.hash_key(key));
            let value = self.iter_memtables().find_map(|(memtable, visible_bytes)| {
                memtable.get_value(table, key, key_hash, visible_bytes)
            });
            shared.read_value(match value {
                Some(value) => value,
                None => find_value(&self.version.runs, &shared.source, table, key, key_hash)?,
            })
        })
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let mut entries = Vec::new();
        self.visit_rows(table, start, |row| {
            if limit > 0
                && let Some(value) = self.shared.read_value(row.value.into_owned())?
            {
                entries.push((row.key.to_vec(), value));
            }
            Ok(entries.len() < limit)
        })?;
        Ok(entries)
    }

    fn contains_prefix(&self, table: Table, prefix: &[u8]) -> StoreResult<bool> {
        let mut is_found = false;
        self.visit_rows(table, prefix, |row| {
            let has_prefix = row.key.starts_with(prefix);
            is_found = has_prefix && !matches!(row.value, Value::Tombstone);
            Ok(has_prefix && !is_found)
        })?;
        Ok(is_found)
    }
}
