//! The chain store: batches accumulate in one open transaction, which the host commits.

use std::{
    collections::BTreeMap,
    mem,
    ops::Range,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Instant,
};

use pawl_store::{Batch, Entry, Snapshot, Store, StoreError, StoreReader, StoreResult, Table};

use crate::{
    database::{Result, Wal, check_format_version, open_database, read_format_version},
    directory::{DirectoryLock, lock_directory},
    tables::Tables,
    write_buffer::WriteBuffer,
};

const FORMAT_VERSION: u32 = 1;
/// The write-ahead log is copied to the database at a size drawn from this range. Nodes write the
/// same data, so a fixed size would stall all signers, and all nodes on one disk, at one instant.
/// At 4 to 16 MiB, a page that is rewritten often is copied seldom.
const WAL_PAGE_LIMITS: Range<u32> = 1024..4096;

/// The page cache follows the write rate, in whole MiB within this range: a syncing node needs the
/// pages, and a quiet one the memory. A larger transaction spills to the write-ahead log.
const MIN_CACHE_MIB: usize = 1;
const MAX_CACHE_MIB: usize = 4;

struct Database {
    tables: Tables,
    buffer: WriteBuffer,
    wal: Wal,
    /// Zero until the first [`Self::resize_cache`].
    cache_mib: usize,
    /// Set while a transaction is open.
    transaction_start: Option<Instant>,
    has_unsynced_writes: bool,
    /// The first error. It may have interrupted a batch, so nothing is read or committed after it.
    failure: Option<StoreError>,
    snapshots: Vec<Weak<SqliteSnapshot>>,
    _lock: DirectoryLock,
}

impl Database {
    fn open(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory, "chain.lock")?;
        let path = directory.join("chain.sqlite");
        let connection = open_database(&path)?;
        connection.pragma_update(None, "journal_size_limit", 64 << 20)?;
        connection.pragma_update(
            None,
            "wal_autocheckpoint",
            rand::random_range(WAL_PAGE_LIMITS),
        )?;
        connection.execute_batch("BEGIN")?;
        if read_format_version(&connection)? == 0 {
            connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        check_format_version(&connection, FORMAT_VERSION)?;
        let tables = Tables::open(connection)?;
        tables.connection.execute_batch("COMMIT")?;
        let mut database = Self {
            buffer: WriteBuffer::open(&tables)?,
            wal: Wal::open(&tables.connection, directory, &path)?,
            tables,
            cache_mib: 0,
            transaction_start: None,
            has_unsynced_writes: false,
            failure: None,
            snapshots: Vec::new(),
            _lock: lock,
        };
        database.resize_cache()?;
        Ok(database)
    }

    fn resize_cache(&mut self) -> Result<()> {
        let cache_mib =
            (self.buffer.get_generation_bytes() >> 21).clamp(MIN_CACHE_MIB, MAX_CACHE_MIB);
        if mem::replace(&mut self.cache_mib, cache_mib) != cache_mib {
            self.tables.connection.pragma_update(None, "cache_size", -1024 * cache_mib as i64)?;
        }
        Ok(())
    }

    fn begin_transaction(&mut self) -> Result<()> {
        if self.transaction_start.is_none() {
            self.tables.connection.prepare_cached("BEGIN")?.execute([])?;
            self.transaction_start = Some(Instant::now());
        }
        Ok(())
    }

    fn commit_transaction(&mut self) -> Result<()> {
        if self.transaction_start.take().is_some() {
            self.tables.connection.prepare_cached("COMMIT")?.execute([])?;
        }
        Ok(())
    }
}

/// A [`Store`] in a data directory that it locks. Dropping it discards uncommitted batches.
#[derive(Clone)]
pub struct SqliteStore {
    directory: PathBuf,
    database: Arc<Mutex<Database>>,
}

fn describe_error(directory: &Path, error: &dyn std::error::Error) -> StoreError {
    StoreError::io(format_args!("data_directory {}", directory.display()), error)
}

impl SqliteStore {
    /// Opens the store in `directory`, and creates both if they are missing.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        let database =
            Database::open(directory).map_err(|error| describe_error(directory, &*error))?;
        Ok(Self { directory: directory.to_owned(), database: Arc::new(Mutex::new(database)) })
    }

    /// Returns the time of the oldest write that [`Self::commit_writes`] would commit.
    pub fn get_oldest_write_time(&self) -> Option<Instant> {
        self.lock_database().transaction_start
    }

    /// Hands all writes to the operating system, so that they survive the end of this process.
    pub fn commit_writes(&self) -> StoreResult<()> {
        self.use_database(Database::commit_transaction)
    }

    fn lock_database(&self) -> MutexGuard<'_, Database> {
        self.database.lock().expect("no code panics while it holds the database")
    }

    fn use_database<T>(
        &self,
        operation: impl FnOnce(&mut Database) -> Result<T>,
    ) -> StoreResult<T> {
        let mut database = self.lock_database();
        if let Some(failure) = &database.failure {
            return Err(failure.clone());
        }
        operation(&mut database).map_err(|error| {
            database.failure.insert(describe_error(&self.directory, &*error)).clone()
        })
    }
}

impl StoreReader for SqliteStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.use_database(|database| match database.buffer.get_value(table, key) {
            Some(value) => Ok(value.map(Vec::from)),
            None => database.tables.read_value(table, key),
        })
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.use_database(|database| {
            if database.buffer.has_entries_from(table, start) {
                database.begin_transaction()?;
                database.buffer.move_entries_from(&database.tables, table, start)?;
            }
            database.tables.scan_entries(table, start, limit)
        })
    }
}

impl Store for SqliteStore {
    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.lock_database().snapshots.retain(|snapshot| snapshot.strong_count() > 0);
        let snapshots =
            Vec::from_iter(self.lock_database().snapshots.iter().filter_map(Weak::upgrade));
        for write in batch.writes.iter().filter(|_| !snapshots.is_empty()) {
            let value = self.get(write.table, &write.key)?;
            for snapshot in &snapshots {
                snapshot
                    .lock_overwritten()
                    .entry((write.table, write.key.clone()))
                    .or_insert_with(|| value.clone());
            }
        }
        self.use_database(|database| {
            if batch.writes.is_empty() {
                return Ok(());
            }
            database.begin_transaction()?;
            database.has_unsynced_writes = true;
            database.buffer.write_batch(&database.tables, batch)?;
            database.resize_cache()
        })
    }

    fn sync(&self) -> StoreResult<()> {
        self.use_database(|database| {
            if database.has_unsynced_writes {
                database.commit_transaction()?;
                database.wal.sync_commits()?;
                database.has_unsynced_writes = false;
            }
            Ok(())
        })
    }

    fn create_snapshot(&self) -> Snapshot {
        let snapshot =
            Arc::new(SqliteSnapshot { store: self.clone(), overwritten: Mutex::default() });
        self.lock_database().snapshots.push(Arc::downgrade(&snapshot));
        snapshot
    }
}

type OverwrittenRows = BTreeMap<(Table, Vec<u8>), Option<Vec<u8>>>;

/// Must be created by the thread that writes.
struct SqliteSnapshot {
    store: SqliteStore,
    overwritten: Mutex<OverwrittenRows>,
}

impl SqliteSnapshot {
    fn lock_overwritten(&self) -> MutexGuard<'_, OverwrittenRows> {
        self.overwritten.lock().expect("no code panics while it holds the rows")
    }
}

impl StoreReader for SqliteSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        match self.lock_overwritten().get(&(table, key.to_vec())) {
            Some(value) => Ok(value.clone()),
            None => self.store.get(table, key),
        }
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        let overwritten = self.lock_overwritten();
        let old_rows =
            overwritten.range((table, start.to_vec())..).take_while(|(key, _)| key.0 == table);
        let scan_limit = limit.saturating_add(old_rows.clone().count());
        let mut rows = BTreeMap::from_iter(self.store.scan(table, start, scan_limit)?);
        for ((_, key), value) in old_rows {
            match value {
                Some(value) => rows.insert(key.clone(), value.clone()),
                None => rows.remove(key),
            };
        }
        Ok(rows.into_iter().take(limit).collect())
    }
}
