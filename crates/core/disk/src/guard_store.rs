//! The signing guard's store: one checksummed row, synced at every save.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use pawl_certificate::hash_value;
use pawl_signer::GuardStore;
use pawl_store::{StoreError, StoreResult};
use rusqlite::{Connection, ErrorCode};

use crate::{
    directory::{DirectoryLock, lock_directory},
    sync_directory,
};

const FORMAT_VERSION: u32 = 1;
const DATABASE_NAME: &str = "guard.sqlite";
const WAL_NAME: &str = "guard.sqlite-wal";
/// Its contents have no meaning.
const PROBE_NAME: &str = "guard.probe";

/// Operators delete a corrupt guard, so only wrong contents of readable files are `Corrupt`.
#[derive(Debug, thiserror::Error)]
enum GuardFileError {
    #[error(
        "cannot access the guard: {0}. Keep its files; check the disk's free space, health and \
         permissions, and that no other process uses them"
    )]
    Inaccessible(#[from] io::Error),
    #[error("of format version {0}")]
    UnsupportedVersion(u32),
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

#[derive(Debug, thiserror::Error)]
enum Corruption {
    #[error(transparent)]
    Database(rusqlite::Error),
    #[error("it has no format version")]
    MissingVersion,
    #[error("the record of save {sequence} does not match its checksum")]
    Checksum { sequence: i64 },
    #[error("it holds save {sequence}, expected at least {bound}")]
    RolledBack { sequence: i64, bound: i64 },
}

impl From<rusqlite::Error> for GuardFileError {
    fn from(error: rusqlite::Error) -> Self {
        match error.sqlite_error_code() {
            // `None` is a missing row or a wrong column type, and `Unknown` a missing table.
            None
            | Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown) => {
                Corruption::Database(error).into()
            }
            Some(_) => io::Error::other(error).into(),
        }
    }
}

type Result<T> = std::result::Result<T, GuardFileError>;

/// A [`GuardStore`] in a guard directory that it locks.
pub struct SqliteGuardStore {
    directory: PathBuf,
    /// The connection and a second handle on its write-ahead log. `None` while the guard is missing.
    database: Option<(Connection, File)>,
    /// The newest durable record.
    record: Option<Vec<u8>>,
    /// The number of saves since the guard was created.
    sequence: i64,
    /// Also holds a lower bound on the durable `sequence`. SQLite ignores a damaged or deleted
    /// write-ahead log, which would otherwise roll the guard back without an error.
    lock: DirectoryLock,
}

fn describe_error(directory: &Path, error: &GuardFileError) -> StoreError {
    let subject = format!("guard_directory {}", directory.display());
    let database = format!("{subject}: {DATABASE_NAME}");
    match error {
        GuardFileError::Inaccessible(_) => StoreError::io(subject, error),
        GuardFileError::UnsupportedVersion(_) => {
            StoreError::mismatch(database, error, FORMAT_VERSION)
        }
        GuardFileError::Corrupt(_) => StoreError::corrupt_guard(database, error),
    }
}

fn compute_checksum(sequence: i64, record: &[u8]) -> [u8; 32] {
    hash_value("pawl/guard-row", &(sequence, record)).0
}

fn write_row(connection: &Connection, sequence: i64, record: &[u8]) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached("REPLACE INTO guard VALUES (1, ?, ?, ?)")?;
    statement.execute((sequence, compute_checksum(sequence, record), record)).map(drop)
}

fn read_row(connection: &Connection) -> Result<(i64, Vec<u8>)> {
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        FORMAT_VERSION => {}
        0 => return Err(Corruption::MissingVersion.into()),
        version => return Err(GuardFileError::UnsupportedVersion(version)),
    }
    let (sequence, checksum, record): (i64, [u8; 32], Vec<u8>) =
        connection
            .query_row("SELECT sequence, checksum, record FROM guard", [], |row| row.try_into())?;
    if checksum != compute_checksum(sequence, &record) {
        return Err(Corruption::Checksum { sequence }.into());
    }
    Ok((sequence, record))
}

fn remove_file_if_present(path: &Path) -> io::Result<()> {
    if path.try_exists()? { fs::remove_file(path) } else { Ok(()) }
}

impl SqliteGuardStore {
    /// Locks `directory`, which is created if it is missing. Verifies the guard in it, if any, and
    /// makes its record durable.
    pub fn open(directory: &Path) -> StoreResult<Self> {
        Self::open_files(directory).map_err(|error| describe_error(directory, &error))
    }

    fn open_files(directory: &Path) -> Result<Self> {
        let lock = lock_directory(directory, "guard.lock")?;
        let mut store =
            Self { directory: directory.into(), database: None, record: None, sequence: 0, lock };
        match store.connect_database() {
            Err(GuardFileError::Corrupt(_)) => {
                // SQLite reports a read that fails with EIO as corruption. The diagnosis holds only
                // if both files are readable and a second attempt repeats it.
                for path in [DATABASE_NAME, WAL_NAME].map(|name| directory.join(name)) {
                    if path.try_exists()? {
                        io::copy(&mut File::open(path)?, &mut io::sink())?;
                    }
                }
                store.connect_database()?;
            }
            result => result?,
        }
        Ok(store)
    }

    fn connect_database(&mut self) -> Result<()> {
        let path = self.directory.join(DATABASE_NAME);
        if !path.try_exists()? {
            return Ok(());
        }
        let connection = Connection::open(&path)?;
        // Exclusive locking avoids the shared-memory index. A commit does not sync the log.
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
             PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 256;",
        )?;
        let (sequence, record) = read_row(&connection)?;
        let mut bound_bytes = [0; 8];
        self.lock.file.read_at(&mut bound_bytes, 0)?;
        let bound = i64::from_le_bytes(bound_bytes);
        if sequence < bound {
            return Err(Corruption::RolledBack { sequence, bound }.into());
        }
        // After a failed sync, Linux keeps the log's newest pages in its cache and never writes
        // them. So the record is copied to the database file, and the log is durably emptied: after
        // a power loss, SQLite would replay the older part of the log over that copy.
        if connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |row| row.get(0))? {
            return Err(io::Error::from(io::ErrorKind::ResourceBusy).into());
        }
        let wal = File::open(self.directory.join(WAL_NAME))?;
        wal.sync_all()?;
        sync_directory(&self.directory)?;
        (self.database, self.record, self.sequence) =
            (Some((connection, wal)), Some(record), sequence);
        Ok(())
    }

    /// Renames a complete database into position, so that one without a record is always corrupt.
    fn create_database(&mut self, record: &[u8]) -> Result<()> {
        let path = self.directory.join(DATABASE_NAME);
        let temporary_path = path.with_extension("new");
        remove_file_if_present(&temporary_path)?;
        remove_file_if_present(&self.directory.join(WAL_NAME))?;
        self.lock.file.set_len(0)?;
        self.lock.file.sync_all()?;
        // The deleted guard's log must not reappear beside the new database.
        sync_directory(&self.directory)?;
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
        // Only the next start can tell whether a failed write has damaged the files.
        write_row(connection, self.sequence, record).map_err(io::Error::other)?;
        wal.sync_data()?;
        self.record = Some(record.to_vec());
        Ok(self.lock.file.write_all_at(&self.sequence.to_le_bytes(), 0)?)
    }
}

impl GuardStore for SqliteGuardStore {
    fn load_record(&mut self) -> StoreResult<Option<Vec<u8>>> {
        Ok(self.record.clone())
    }

    fn save_record(&mut self, record: &[u8]) -> StoreResult<()> {
        self.replace_record(record).map_err(|error| describe_error(&self.directory, &error))
    }

    fn probe_disk(&mut self) -> StoreResult<()> {
        let sync_probe_file = || {
            let path = self.directory.join(PROBE_NAME);
            let file =
                File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
            file.write_all_at(&[0], 0)?;
            file.sync_data()
        };
        sync_probe_file().map_err(|error| describe_error(&self.directory, &error.into()))
    }
}
