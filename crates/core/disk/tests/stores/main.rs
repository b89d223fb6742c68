//! Tests of both stores on real files.

mod backup;
mod chain_store;
mod file_damage;
mod guard_store;
mod integrity;
mod workload;

use std::{fs, path::Path};

use tempfile::{TempDir, tempdir};

/// Returns the files as a killed process would leave them.
fn copy_directory(source: &Path) -> TempDir {
    let copy = tempdir().unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}
