//! One empty file for each transaction that a command has reported as final. Equal commands with one
//! nonce can sign the same transaction from the salt log, and only one of them may report it.

use std::{
    fs::{self, File},
    io::ErrorKind,
    path::PathBuf,
};

use anyhow::{Context, Result};
use pawl_certificate::Hash;

use super::salt_log::get_salt_directory;

fn get_marker_directory() -> Result<PathBuf> {
    Ok(get_salt_directory()?.join("reported"))
}

pub fn is_reported(hash: &Hash) -> bool {
    get_marker_directory().is_ok_and(|directory| directory.join(hash.to_string()).exists())
}

/// Returns false if another command has created the marker of `hash`.
pub fn create_report_marker(hash: &Hash) -> Result<bool> {
    let directory = get_marker_directory()?;
    let describe_error = || format!("cannot write to {}", directory.display());
    fs::create_dir_all(&directory).with_context(describe_error)?;
    match File::create_new(directory.join(hash.to_string())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => {
            result.and_then(|_| File::open(&directory)?.sync_all()).with_context(describe_error)?;
            Ok(true)
        }
    }
}
