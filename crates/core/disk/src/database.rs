//! What the two SQLite databases have in common.

use std::{
    fs::File,
    path::{Path, PathBuf},
};

use rusqlite::Connection;

use crate::sync_directory;

pub(crate) type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

pub(crate) fn get_wal_path(database_path: &Path) -> PathBuf {
    database_path.with_extension("sqlite-wal")
}

/// Opens a database in WAL mode. Exclusive locking avoids the shared-memory index and all lock
/// system calls after the first. With `synchronous = NORMAL` a commit does not sync, and a power
/// loss drops a suffix of the commits since [`Wal::sync_commits`].
pub(crate) fn open_database(path: &Path) -> Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
         PRAGMA synchronous = NORMAL; PRAGMA temp_store = MEMORY;",
    )?;
    Ok(connection)
}

pub(crate) fn read_format_version(connection: &Connection) -> Result<u32> {
    Ok(connection.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

pub(crate) fn check_format_version(connection: &Connection, expected: u32) -> Result<()> {
    match read_format_version(connection)? {
        version if version == expected => Ok(()),
        version => Err(format!("format version is {version}, expected {expected}").into()),
    }
}

/// A second handle on the write-ahead log of an open database. Syncing it makes all commits
/// durable: SQLite itself syncs the database file before it reuses the log.
pub(crate) struct Wal(File);

impl Wal {
    /// Makes the commits of an earlier process durable, since it can leave some that are only
    /// readable. They are copied to the database file: after a failed sync, Linux keeps the log's
    /// pages in its cache, and a second sync succeeds without writing them.
    pub fn open(connection: &Connection, directory: &Path, database_path: &Path) -> Result<Self> {
        if connection.query_row("PRAGMA wal_checkpoint(FULL)", [], |row| row.get(0))? {
            return Err("the write-ahead log is in use".into());
        }
        let wal = Self(File::open(get_wal_path(database_path))?);
        sync_directory(directory)?;
        Ok(wal)
    }

    pub fn sync_commits(&self) -> Result<()> {
        Ok(self.0.sync_data()?)
    }
}
