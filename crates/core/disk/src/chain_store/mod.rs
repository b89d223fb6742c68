//! The chain store: an append-only log, indexed by a memtable and by immutable sorted runs.
//!
//! A batch is one record of the log, and a sync is one `fdatasync` of the log and one of the sync
//! marker. Large values, such as bodies and receipts, stay in the log file that received them.
//! Threads exist only while a large batch is written, a memtable is flushed or runs are merged.
//! `journal/chain-store.md` has the alternatives and their measurements.

mod backup;
mod block;
mod bulk_load;
mod compaction;
mod cursor;
mod files;
mod log;
mod manifest;
mod memory_limit;
mod memtable;
mod recovery;
mod row;
mod run;
mod run_writer;
mod version;
mod write_queue;
mod writer;

use std::{ops::RangeInclusive, path::Path, sync::Arc, time::Instant};

use pawl_store::{Batch, Entry, Snapshot, Store, StoreError, StoreReader, StoreResult, Table};

pub use self::backup::back_up_store;
pub(crate) use self::{
    bulk_load::{TableLoader, estimate_store_bytes},
    manifest::FORMAT_VERSION,
};
use self::{
    files::{Directory, FileId},
    manifest::Manifest,
    memory_limit::MemoryLimit,
    recovery::{create_files, recover_store},
    run::BlockSource,
    version::VersionReader,
    write_queue::WriteQueue,
    writer::Writer,
};
use crate::data_directory::{Content, DataDirectory};

/// Two memtables, their hash tables and the block cache take up to five times this much.
const MEMTABLE_BYTES: RangeInclusive<usize> = 512 << 10..=64 << 20;

pub(crate) fn is_store_file(name: &str) -> bool {
    manifest::FILE_NAMES.contains(&name) || is_row_file(name)
}

pub(crate) fn is_row_file(name: &str) -> bool {
    FileId::parse_name(name).is_some()
}

/// A [`Store`] in a data directory that it locks.
///
/// It returns what was written or an error, whatever happened to its files. After the first error
/// every call fails, also on snapshots. A killed process loses only the batches that are queued,
/// from one of 256 KiB on.
pub struct DiskStore {
    queue: Arc<WriteQueue>,
    _data_directory: Arc<DataDirectory>,
}

impl DiskStore {
    /// Opens the store in `data_directory`, and creates both if they are missing.
    pub fn open(data_directory: &Path) -> StoreResult<Self> {
        Self::open_with_memtable_bytes(data_directory, MEMTABLE_BYTES)
    }

    /// Like [`Self::open`], but returns `None` in place of creating a store, and for one that needs
    /// a migration.
    pub fn open_existing(data_directory: &Path) -> StoreResult<Option<Self>> {
        let has_store = data_directory.is_dir()
            && DataDirectory::lock(data_directory)?.recover_content()? == Content::Store;
        has_store.then(|| Self::open(data_directory)).transpose()
    }

    /// Like [`Self::open`], with the range within which the memtable's size follows the write rate.
    pub fn open_with_memtable_bytes(
        data_directory: &Path,
        memtable_bytes: RangeInclusive<usize>,
    ) -> StoreResult<Self> {
        let data_directory = Arc::new(DataDirectory::lock(data_directory)?);
        match data_directory.recover_content()? {
            Content::Store => {}
            Content::Empty => {
                data_directory.begin_creation()?;
                create_files(&Directory::new(&data_directory)?, &Manifest::create_empty())?;
                data_directory.commit_creation()?;
            }
            Content::Database | Content::CopiedDatabase => {
                let subject = format!("the format version of {}", data_directory.path.display());
                return Err(StoreError::mismatch(subject, 1, FORMAT_VERSION));
            }
        }
        let store = Self::open_files(data_directory.clone(), memtable_bytes)?;
        data_directory.create_placeholder()?;
        Ok(store)
    }

    /// Creates a store with the rows that `load_table` adds. The next open deletes it, unless its
    /// creation has been committed.
    pub(crate) fn create_incomplete<E: From<StoreError>>(
        data_directory: Arc<DataDirectory>,
        load_table: impl FnMut(Table, &mut TableLoader) -> Result<(), E>,
    ) -> Result<Self, E> {
        data_directory.begin_creation()?;
        bulk_load::load_tables(Directory::new(&data_directory)?, load_table)?;
        Ok(Self::open_locked(data_directory)?)
    }

    /// Opens the store's files in `data_directory`, whatever its markers declare.
    pub(crate) fn open_locked(data_directory: Arc<DataDirectory>) -> StoreResult<Self> {
        Self::open_files(data_directory, MEMTABLE_BYTES)
    }

    fn open_files(
        data_directory: Arc<DataDirectory>,
        memtable_bytes: RangeInclusive<usize>,
    ) -> StoreResult<Self> {
        let directory = Directory::new(&data_directory)?;
        let now = Instant::now();
        let limit = MemoryLimit::new(memtable_bytes, now);
        let store = recover_store(BlockSource::new(directory, limit.get_cache_bytes(now)))?;
        Ok(Self {
            queue: WriteQueue::new(Writer::start(store, limit)?),
            _data_directory: data_directory,
        })
    }

    /// Waits for the flushes and merges that earlier writes have started.
    pub fn wait_for_compaction(&self) {
        self.queue.wait_for_writes(None);
        self.queue.writer.join_threads();
    }

    fn create_reader(&self) -> VersionReader {
        let shared = self.queue.writer.shared.clone();
        let version = shared.get_version();
        VersionReader { visible_bytes: version.active.count_bytes(), version, shared }
    }
}

impl Drop for DiskStore {
    fn drop(&mut self) {
        self.queue.wait_for_writes(None);
        self.queue.writer.close_files();
    }
}

impl StoreReader for DiskStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        match self.queue.find_value(table, key) {
            Some(value) => self.queue.writer.shared.run_operation(|| Ok(value)),
            None => self.create_reader().get(table, key),
        }
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.queue.wait_for_writes(Some(table));
        self.create_reader().scan(table, start, limit)
    }

    fn contains_prefix(&self, table: Table, prefix: &[u8]) -> StoreResult<bool> {
        self.queue.wait_for_writes(Some(table));
        self.create_reader().contains_prefix(table, prefix)
    }
}

impl Store for DiskStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.queue.write_batch(batch)
    }

    fn sync(&self) -> StoreResult<()> {
        self.queue.wait_for_writes(None);
        self.queue.writer.sync_log()
    }

    fn create_snapshot(&self) -> Snapshot {
        self.queue.wait_for_writes(None);
        Arc::new(self.create_reader())
    }
}
