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

use crate::{
    chain_store::is_store_file,
    directory::{DirectoryLock, lock_directory},
    sync_directory,
};

/// The store of format version 1.
pub(crate) const DATABASE_NAME: &str = "chain.sqlite";
const DATABASE_FILE_NAMES: [&str; 3] = [DATABASE_NAME, "chain.sqlite-wal", "chain.sqlite-shm"];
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
    _lock: DirectoryLock,
}

fn convert_error(path: &Path, error: &io::Error) -> StoreError {
    StoreError::from_io(format_args!("data_directory {}", path.display()), error)
}

impl DataDirectory {
    /// Creates the directory if it is missing.
    pub fn lock(path: &Path) -> StoreResult<Self> {
        let lock =
            lock_directory(path, "chain.lock").map_err(|error| convert_error(path, &error))?;
        Ok(Self { path: path.to_owned(), _lock: lock })
    }

    /// Deletes what an interrupted creation or migration left, and returns what remains.
    pub fn recover_content(&self) -> StoreResult<Content> {
        self.run_operation(|| {
            self.delete_marked_files(INCOMPLETE_MARKER_NAME, is_store_file)?;
            self.delete_marked_files(MIGRATED_MARKER_NAME, |name| {
                DATABASE_FILE_NAMES.contains(&name)
            })?;
            let has_store = !list_files(&self.path, is_store_file)?.is_empty();
            match (has_store, fs::exists(self.path.join(DATABASE_NAME))?) {
                (false, false) => Ok(Content::Empty),
                (false, true) => Ok(Content::Database),
                (true, false) => Ok(Content::Store),
                (true, true) => Err(io::Error::other(format!(
                    "it holds both a current store and an earlier release's {DATABASE_NAME}; \
                     remove either {DATABASE_NAME}* or all other files"
                ))),
            }
        })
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
