//! Locks a data directory, and makes the creation of its store atomic.
//!
//! While a store is created or migrated, a marker file declares its files incomplete. So a store
//! with a missing file is damaged, and is never taken for a new one. Files are deleted only if they
//! hold no row, or if the files that remain hold their rows.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use pawl_store::{StoreError, StoreResult};
use rusqlite::Connection;
use rustix::fs::{Mode, OFlags, fstatvfs, openat};

use crate::{
    chain_store::{is_row_file, is_store_file},
    directory::{DirectoryLock, lock_directory},
    sync_directory,
};

/// The `user_version` of the placeholder. It differs from 1, and an upgrade of the store does not change it.
const PLACEHOLDER_VERSION: u32 = 3;
/// The store of format version 1. Beside a later store, it is a placeholder.
pub(crate) const DATABASE_NAME: &str = "chain.sqlite";
const DATABASE_LOG_NAMES: [&str; 2] = ["chain.sqlite-wal", "chain.sqlite-shm"];
const TEMPORARY_PLACEHOLDER_NAME: &str = "chain.sqlite.tmp";
/// One page. A database with a table has at least two.
const PLACEHOLDER_BYTES: u64 = 512;
const LOCK_NAME: &str = "chain.lock";
const INCOMPLETE_MARKER_NAME: &str = "chain.incomplete";
/// Declares that the store is complete, and that the placeholder may not have replaced the database.
const MIGRATED_MARKER_NAME: &str = "chain.migrated";
pub(crate) const TWO_STORES_MESSAGE: &str = "it holds both a current store and release 0.1.0's \
    chain.sqlite. Each may have accepted transactions that the other lacks: move chain.sqlite* to a \
    directory of its own, and run a node on each until they are final";

#[derive(PartialEq, Eq)]
pub(crate) enum Content {
    Empty,
    Database,
    /// A database and a complete copy of it. Release 0.1.0 may have written to the database since.
    CopiedDatabase,
    Store,
}

pub(crate) struct DataDirectory {
    pub path: PathBuf,
    lock: DirectoryLock,
}

fn convert_error(path: &Path, error: &io::Error) -> StoreError {
    StoreError::from_io(format_args!("data_directory {}", path.display()), error)
}

fn read_database_size(directory: &Path) -> io::Result<Option<u64>> {
    match fs::metadata(directory.join(DATABASE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(result?.len())),
    }
}

/// Returns what a node would open in `directory`. It changes nothing, and needs no lock.
pub(crate) fn read_content(directory: &Path) -> StoreResult<Content> {
    classify_files(directory).map_err(|error| convert_error(directory, &error))
}

/// Returns whether `directory` holds a store of any format version. It changes nothing.
pub fn contains_store(directory: &Path) -> StoreResult<bool> {
    Ok(read_content(directory)? != Content::Empty)
}

fn classify_files(directory: &Path) -> io::Result<Content> {
    let is_incomplete = fs::exists(directory.join(INCOMPLETE_MARKER_NAME))?;
    let has_store = !is_incomplete && !list_files(directory, is_store_file)?.is_empty();
    match (has_store, read_database_size(directory)?) {
        (false, None) if count_row_bytes(directory)? == 0 => Ok(Content::Empty),
        (false, None | Some(PLACEHOLDER_BYTES)) => Err(io::Error::other(
            "it holds no complete store: it is the output of an interrupted or failed `pawl backup`, \
             or files were deleted. Restore a complete backup, or start with an empty \
             data_directory, so that the node fetches the chain from its peers",
        )),
        (false, Some(_)) => Ok(Content::Database),
        (true, None | Some(..=PLACEHOLDER_BYTES)) => Ok(Content::Store),
        (true, Some(_)) if fs::exists(directory.join(MIGRATED_MARKER_NAME))? => {
            Ok(Content::CopiedDatabase)
        }
        (true, Some(_)) => Err(io::Error::other(TWO_STORES_MESSAGE)),
    }
}

/// Returns whether `directory` is missing, is empty, or has only the files of an incomplete backup.
/// Only a backup has the placeholder beside the marker `chain.incomplete`.
pub(crate) fn is_valid_backup_target(directory: &Path) -> io::Result<bool> {
    if !fs::exists(directory)? {
        return Ok(true);
    }
    let has_placeholder = read_database_size(directory)? == Some(PLACEHOLDER_BYTES);
    let is_incomplete = has_placeholder && fs::exists(directory.join(INCOMPLETE_MARKER_NAME))?;
    let is_expected = |name: &str| match name {
        LOCK_NAME | TEMPORARY_PLACEHOLDER_NAME => true,
        DATABASE_NAME | INCOMPLETE_MARKER_NAME => has_placeholder,
        _ => is_incomplete && is_store_file(name),
    };
    Ok(list_files(directory, |name| !is_expected(name))?.is_empty())
}

/// Returns the total size of the files that hold rows. It is 0 for a newly created store.
fn count_row_bytes(directory: &Path) -> io::Result<u64> {
    list_files(directory, is_row_file)?.iter().map(|path| Ok(path.metadata()?.len())).sum()
}

impl DataDirectory {
    /// Creates the directory if it is missing.
    pub fn lock(path: &Path) -> StoreResult<Self> {
        let lock = lock_directory(path, LOCK_NAME).map_err(|error| convert_error(path, &error))?;
        Ok(Self { path: path.to_owned(), lock })
    }

    /// Deletes what an interrupted creation or migration left, and returns what remains.
    pub fn recover_content(&self) -> StoreResult<Content> {
        let content = read_content(&self.path)?;
        self.run_operation(|| {
            self.delete_marked_files(INCOMPLETE_MARKER_NAME, is_store_file)?;
            if content == Content::Store && fs::exists(self.path.join(MIGRATED_MARKER_NAME))? {
                self.replace_database_files()?;
            }
            // Without the copy, the marker describes nothing.
            if content != Content::CopiedDatabase {
                self.delete_marked_files(MIGRATED_MARKER_NAME, |_| false)?;
            }
            Ok(content)
        })
    }

    /// Deletes the files of a store whose creation has begun and is not committed.
    pub fn abort_creation(&self) -> StoreResult<()> {
        self.run_operation(|| self.delete_marked_files(INCOMPLETE_MARKER_NAME, is_store_file))
    }

    /// Atomically replaces the database, whose rows the store must hold, by an empty one with
    /// `PLACEHOLDER_VERSION`. Release 0.1.0 refuses that, and would otherwise start with an empty
    /// history beside the store.
    pub fn create_placeholder(&self) -> StoreResult<()> {
        self.run_operation(|| self.replace_database_files())
    }

    fn replace_database_files(&self) -> io::Result<()> {
        if read_database_size(&self.path)? != Some(PLACEHOLDER_BYTES) {
            let path = self.path.join(TEMPORARY_PLACEHOLDER_NAME);
            let file = File::create(&path)?;
            let statements = format!(
                "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
                 PRAGMA page_size = {PLACEHOLDER_BYTES}; PRAGMA user_version = {PLACEHOLDER_VERSION};"
            );
            Connection::open(&path)
                .and_then(|database| database.execute_batch(&statements))
                .map_err(io::Error::other)?;
            file.sync_all()?;
            fs::rename(path, self.path.join(DATABASE_NAME))?;
            sync_directory(&self.path)?;
        }
        self.delete_marked_files(MIGRATED_MARKER_NAME, |name| DATABASE_LOG_NAMES.contains(&name))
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

    /// Declares the store complete, and then replaces the database, if any, by the placeholder.
    pub fn commit_creation(&self) -> StoreResult<()> {
        self.run_operation(|| {
            fs::rename(
                self.path.join(INCOMPLETE_MARKER_NAME),
                self.path.join(MIGRATED_MARKER_NAME),
            )?;
            sync_directory(&self.path)
        })?;
        self.create_placeholder()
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
