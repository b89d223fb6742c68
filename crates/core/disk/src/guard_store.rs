//! The signing guard's store: one checksummed row, synced at every save.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use pawl_certificate::hash_value;
use pawl_signer::GuardStore;
use pawl_store::{StoreError, StoreResult};
use rusqlite::Connection;

use crate::{
    database::{Result, Wal, check_format_version, get_wal_path, open_database},
    directory::{DirectoryLock, lock_directory},
    sync_directory,
};

const FORMAT_VERSION: u32 = 1;
const DATABASE_NAME: &str = "guard.sqlite";

/// A [`GuardStore`] in a guard directory that it locks.
pub struct SqliteGuardStore {
    directory: PathBuf,
    /// `None` while the guard is missing.
    database: Option<(Connection, Wal)>,
    /// The number of saves since the guard was created.
    sequence: i64,
    /// Also holds a lower bound on the durable `sequence`. SQLite ignores a damaged or deleted
    /// write-ahead log, which would otherwise roll the guard back without an error.
    lock: DirectoryLock,
}

fn describe_error(directory: &Path, error: &dyn std::error::Error) -> StoreError {
    StoreError::io(format_args!("guard_directory {}", directory.display()), error)
}

fn compute_checksum(sequence: i64, record: &[u8]) -> [u8; 32] {
    hash_value("pawl/guard-row", &(sequence, record)).0
}

fn write_row(connection: &Connection, sequence: i64, record: &[u8]) -> Result<()> {
    let mut statement = connection.prepare_cached("REPLACE INTO guard VALUES (1, ?, ?, ?)")?;
    statement.execute((sequence, compute_checksum(sequence, record), record))?;
    Ok(())
}

fn read_row(connection: &Connection) -> Result<(i64, Vec<u8>)> {
    check_format_version(connection, FORMAT_VERSION)?;
    let (sequence, checksum, record): (i64, [u8; 32], Vec<u8>) =
        connection
            .query_row("SELECT sequence, checksum, record FROM guard", [], |row| row.try_into())?;
    if checksum != compute_checksum(sequence, &record) {
        return Err("the record does not match its checksum".into());
    }
    Ok((sequence, record))
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}

impl SqliteGuardStore {
    /// Locks `directory`, which is created if it is missing, and verifies the guard in it, if any.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        let lock = lock_directory(directory, "guard.lock")
            .map_err(|error| describe_error(directory, &error))?;
        let mut store = Self { directory: directory.into(), database: None, sequence: 0, lock };
        store.connect_database().map_err(|error| {
            let reason = format!("{DATABASE_NAME} is unreadable or corrupt: {error}");
            describe_error(directory, &io::Error::other(reason))
        })?;
        Ok(store)
    }

    fn connect_database(&mut self) -> Result<()> {
        let path = self.directory.join(DATABASE_NAME);
        if !path.try_exists()? {
            return Ok(());
        }
        let connection = open_database(&path)?;
        connection.execute_batch("PRAGMA wal_autocheckpoint = 256")?;
        (self.sequence, _) = read_row(&connection)?;
        let mut bound_bytes = [0; 8];
        self.lock.0.read_at(&mut bound_bytes, 0)?;
        let (sequence, bound) = (self.sequence, i64::from_le_bytes(bound_bytes));
        if sequence < bound {
            return Err(format!("it holds save {sequence}, expected at least {bound}").into());
        }
        let wal = Wal::open(&connection, &self.directory, &path)?;
        self.database = Some((connection, wal));
        Ok(())
    }

    /// Renames a complete database into position, so that one without a record is always corrupt.
    fn create_database(&mut self, record: &[u8]) -> Result<()> {
        let path = self.directory.join(DATABASE_NAME);
        let temporary_path = path.with_extension("new");
        remove_file_if_present(&temporary_path)?;
        remove_file_if_present(&get_wal_path(&path))?;
        self.lock.0.set_len(0)?;
        self.lock.0.sync_all()?;
        let connection = Connection::open(&temporary_path)?;
        fs::set_permissions(&temporary_path, fs::Permissions::from_mode(0o600))?;
        connection.execute_batch(&format!(
            "PRAGMA journal_mode = OFF; BEGIN; PRAGMA user_version = {FORMAT_VERSION};
             CREATE TABLE guard (id INTEGER PRIMARY KEY, sequence, checksum, record);"
        ))?;
        write_row(&connection, 0, record)?;
        connection.execute_batch("COMMIT")?;
        drop(connection);
        File::open(&temporary_path)?.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        sync_directory(&self.directory)?;
        self.connect_database()
    }

    fn replace_record(&mut self, record: &[u8]) -> Result<()> {
        let Some((connection, wal)) = &self.database else {
            return self.create_database(record);
        };
        self.sequence += 1;
        write_row(connection, self.sequence, record)?;
        wal.sync_commits()?;
        Ok(self.lock.0.write_all_at(&self.sequence.to_le_bytes(), 0)?)
    }
}

impl GuardStore for SqliteGuardStore {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        let row = self.database.as_ref().map(|(connection, _)| read_row(connection)).transpose();
        Ok(row.map_err(|error| describe_error(&self.directory, &*error))?.map(|(_, record)| record))
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        self.replace_record(record).map_err(|error| describe_error(&self.directory, &*error))
    }
}
