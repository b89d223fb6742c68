//! The chain store: batches accumulate in one open transaction, which commits about once a second.

use std::{
    fs::File,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::{Duration, Instant},
};

use pawl_store::{Batch, Entry, Store, StoreError, StoreResult, Table, Write};
use rusqlite::{Connection, OptionalExtension};

use crate::{
    database::{Result, check_format_version, open_database, read_format_version, sync_wal},
    directory::lock_directory,
};

const FORMAT_VERSION: u32 = 1;
/// The age at which the open transaction is due to commit. Bounds what a killed process loses.
const COMMIT_DELAY: Duration = Duration::from_secs(1);

/// With `synchronous = NORMAL` a commit does not sync, and a power loss drops a suffix of commits.
/// The page cache holds 4 MiB; a larger transaction spills to the log.
const SETTINGS: &str = "PRAGMA synchronous = NORMAL; PRAGMA cache_size = -4096;
    PRAGMA journal_size_limit = 67108864;";

/// The SQL text for one table.
struct Statements {
    get: String,
    scan: String,
    put: String,
    delete: String,
}

impl Statements {
    fn new(table: &Table) -> Self {
        Self {
            get: format!("SELECT value FROM [{table:?}] WHERE key = ?"),
            scan: format!("SELECT key, value FROM [{table:?}] WHERE key >= ? ORDER BY key"),
            put: format!(
                "INSERT INTO [{table:?}] VALUES (?1, ?2) ON CONFLICT (key) DO UPDATE SET value = ?2"
            ),
            delete: format!("DELETE FROM [{table:?}] WHERE key = ?"),
        }
    }
}

struct Database {
    connection: Connection,
    wal: File,
    /// Set while a transaction is open.
    commit_deadline: Option<Instant>,
    has_unsynced_writes: bool,
    /// The first error. It may have interrupted a batch, so nothing is read or committed after it.
    failure: Option<StoreError>,
    _lock: File,
}

impl Database {
    fn open(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory, "chain.lock")?;
        let path = directory.join("chain.sqlite");
        let connection = open_database(&path)?;
        connection.set_prepared_statement_cache_capacity(4 * Table::ALL.len() + 2);
        connection.execute_batch(SETTINGS)?;
        connection.execute_batch("BEGIN")?;
        if read_format_version(&connection)? == 0 {
            connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        }
        check_format_version(&connection, FORMAT_VERSION)?;
        for table in Table::ALL {
            // Not WITHOUT ROWID: there, each key comparison reads the whole of a large value.
            connection.execute_batch(&format!(
                "CREATE TABLE IF NOT EXISTS [{table:?}] (key BLOB PRIMARY KEY, value BLOB)"
            ))?;
        }
        connection.execute_batch("COMMIT")?;
        Ok(Self {
            connection,
            wal: sync_wal(directory, &path)?,
            commit_deadline: None,
            has_unsynced_writes: false,
            failure: None,
            _lock: lock,
        })
    }

    fn commit_transaction(&mut self) -> Result<()> {
        if self.commit_deadline.take().is_some() {
            self.connection.prepare_cached("COMMIT")?.execute([])?;
        }
        Ok(())
    }
}

/// A [`Store`] in a data directory that it locks. Dropping it discards uncommitted batches.
pub struct SqliteStore {
    directory: PathBuf,
    statements: Vec<Statements>,
    database: Mutex<Database>,
}

fn describe_error(directory: &Path, error: &dyn std::error::Error) -> StoreError {
    StoreError(format!("data_directory {}: {error}", directory.display()))
}

impl SqliteStore {
    /// Opens the store in `directory`, and creates both if they are missing.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        let database =
            Database::open(directory).map_err(|error| describe_error(directory, &*error))?;
        Ok(Self {
            directory: directory.to_owned(),
            statements: Table::ALL.iter().map(Statements::new).collect(),
            database: Mutex::new(database),
        })
    }

    /// Returns when the host should call [`Self::commit_writes`], if any write is uncommitted.
    pub fn get_commit_deadline(&self) -> Option<Instant> {
        self.lock_database().commit_deadline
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

impl Store for SqliteStore {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>> {
        self.use_database(|database| {
            let sql = &self.statements[table as usize].get;
            let mut statement = database.connection.prepare_cached(sql)?;
            Ok(statement.query_row([key], |row| row.get(0)).optional()?)
        })
    }

    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>> {
        self.use_database(|database| {
            let sql = &self.statements[table as usize].scan;
            let mut statement = database.connection.prepare_cached(sql)?;
            let entries = statement.query_map([start], |row| Ok((row.get(0)?, row.get(1)?)))?;
            Ok(entries.take(limit).collect::<rusqlite::Result<_>>()?)
        })
    }

    fn write(&self, batch: Batch) -> StoreResult<()> {
        self.use_database(|database| {
            if batch.writes.is_empty() {
                return Ok(());
            }
            let connection = &database.connection;
            if database.commit_deadline.is_none() {
                connection.prepare_cached("BEGIN")?.execute([])?;
                database.commit_deadline = Some(Instant::now() + COMMIT_DELAY);
            }
            database.has_unsynced_writes = true;
            for Write { table, key, value } in batch.writes {
                let statements = &self.statements[table as usize];
                match value {
                    Some(value) => {
                        connection.prepare_cached(&statements.put)?.execute([key, value])
                    }
                    None => connection.prepare_cached(&statements.delete)?.execute([key]),
                }?;
            }
            Ok(())
        })
    }

    fn sync(&self) -> StoreResult<()> {
        self.use_database(|database| {
            if database.has_unsynced_writes {
                database.commit_transaction()?;
                // SQLite itself syncs the database file before it reuses the log.
                database.wal.sync_data()?;
                database.has_unsynced_writes = false;
            }
            Ok(())
        })
    }
}
