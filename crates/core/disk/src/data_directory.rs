//! Locks a data directory, and makes the creation of its store atomic.
//!
//! While a store is created or migrated, a marker file declares its files incomplete. So a store
//! with a missing file is damaged, and is never taken for a new one.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use pawl_store::{StoreError, StoreResult};
use rusqlite::Connection;
use rustix::fs::{Mode, OFlags, fstatvfs, openat};

use crate::{
    chain_store::{FORMAT_VERSION, is_store_file},
    directory::{DirectoryLock, lock_directory},
    sync_directory,
};

/// The store of format version 1. Beside a later store, it is a placeholder.
pub(crate) const DATABASE_NAME: &str = "chain.sqlite";
const DATABASE_FILE_NAMES: [&str; 3] = [DATABASE_NAME, "chain.sqlite-wal", "chain.sqlite-shm"];
/// One page. A database with a table has at least two.
const PLACEHOLDER_BYTES: u64 = 512;
const INCOMPLETE_MARKER_NAME: &str = "chain.incomplete";
/// Declares that the database's files are obsolete.
const MIGRATED_MARKER_NAME: &str = "chain.migrated";

#[derive(PartialEq, Eq)]
pub(crate) enum Content {
    Empty,
    Database,
    Store,
}

pub(crate) struct DataDirectory {
    pub path: PathBuf,
    lock: DirectoryLock,
}

fn convert_error(path: &Path, error: &io::Error) -> StoreError {
    StoreError::from_io(format_args!("data_directory {}", path.display()), error)
}

impl DataDirectory {
    /// Creates the directory if it is missing.
    pub fn lock(path: &Path) -> StoreResult<Self> {
        let lock =
            lock_directory(path, "chain.lock").map_err(|error| convert_error(path, &error))?;
        Ok(Self { path: path.to_owned(), lock })
    }

    /// Deletes what an interrupted creation or migration left, and returns what remains.
    pub fn recover_content(&self) -> StoreResult<Content> {
        self.run_operation(|| {
            self.delete_marked_files(INCOMPLETE_MARKER_NAME, is_store_file)?;
            self.delete_marked_files(MIGRATED_MARKER_NAME, |name| {
                DATABASE_FILE_NAMES.contains(&name)
            })?;
            let has_store = !list_files(&self.path, is_store_file)?.is_empty();
            match (has_store, self.read_database_size()?) {
                (false, None | Some(PLACEHOLDER_BYTES)) => Ok(Content::Empty),
                (false, Some(_)) => Ok(Content::Database),
                (true, None | Some(..=PLACEHOLDER_BYTES)) => Ok(Content::Store),
                (true, Some(_)) => Err(io::Error::other(format!(
                    "it holds both a current store and release 0.1.0's {DATABASE_NAME}. Each may \
                     have accepted transactions that the other lacks: move {DATABASE_NAME}* to a \
                     directory of its own, and run a node on each until they are final"
                ))),
            }
        })
    }

    fn read_database_size(&self) -> io::Result<Option<u64>> {
        match fs::metadata(self.path.join(DATABASE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?.len())),
        }
    }

    /// Writes an empty database with the current format version, unless it exists. Release 0.1.0
    /// refuses that, and would otherwise start with an empty history beside the store.
    pub fn create_placeholder(&self) -> StoreResult<()> {
        self.run_operation(|| {
            if self.read_database_size()? == Some(PLACEHOLDER_BYTES) {
                return Ok(());
            }
            let path = self.path.join(DATABASE_NAME);
            File::create(&path)?;
            let statements = format!(
                "PRAGMA journal_mode = OFF; PRAGMA page_size = {PLACEHOLDER_BYTES};
                 PRAGMA user_version = {FORMAT_VERSION};"
            );
            let result =
                Connection::open(path).and_then(|database| database.execute_batch(&statements));
            result.map_err(io::Error::other)
        })
    }

    /// Opens the locked directory again. The result does not share its lock.
    pub fn open_descriptor(&self) -> StoreResult<File> {
        let flags = OFlags::DIRECTORY | OFlags::CLOEXEC;
        self.run_operation(|| Ok(openat(&self.lock.directory, ".", flags, Mode::empty())?.into()))
    }

    pub fn read_free_bytes(&self) -> StoreResult<u64> {
        let status = self.run_operation(|| Ok(fstatvfs(&self.lock.directory)?))?;
        Ok(status.f_bavail.saturating_mul(status.f_frsize))
    }

    pub fn begin_creation(&self) -> StoreResult<()> {
        self.run_operation(|| {
            File::create(self.path.join(INCOMPLETE_MARKER_NAME))?;
            sync_directory(&self.path)
        })
    }

    /// Declares the store complete and the database, if any, obsolete, in one atomic step.
    pub fn commit_creation(&self) -> StoreResult<()> {
        self.run_operation(|| {
            fs::rename(
                self.path.join(INCOMPLETE_MARKER_NAME),
                self.path.join(MIGRATED_MARKER_NAME),
            )?;
            sync_directory(&self.path)
        })?;
        self.recover_content().map(drop)
    }

    /// If the file `marker_name` exists, deletes the files that `is_marked` selects, and then it.
    fn delete_marked_files(
        &self,
        marker_name: &str,
        is_marked: fn(&str) -> bool,
    ) -> io::Result<()> {
        let marker_path = self.path.join(marker_name);
        if fs::exists(&marker_path)? {
            list_files(&self.path, is_marked)?.iter().try_for_each(fs::remove_file)?;
            sync_directory(&self.path)?;
            fs::remove_file(marker_path)?;
        }
        Ok(())
    }

    fn run_operation<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> StoreResult<T> {
        operation().map_err(|error| convert_error(&self.path, &error))
    }
}

/// Returns the paths in `directory` whose file names `is_selected` accepts.
pub(crate) fn list_files(
    directory: &Path,
    is_selected: impl Fn(&str) -> bool,
) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(&is_selected) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
