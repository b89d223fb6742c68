//! One marker for each transaction that a command has reported as final. Equal commands with one
//! nonce can sign the same transaction, and must not both report it.
//!
//! A marker is a symbolic link to the name of its [`Reporter`], so one call creates and fills it.

use std::{
    fs,
    io::ErrorKind,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use pawl_certificate::Hash;

use super::salt_log::get_salt_directory;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reporter {
    /// No other payment command may report the transaction.
    Exclusive,
    /// A retry of this machine's only equal command without `--nonce`. It may be repeated.
    Retry,
}

impl Reporter {
    fn get_name(self) -> &'static Path {
        Path::new(match self {
            Self::Exclusive => "exclusive",
            Self::Retry => "retry",
        })
    }
}

fn get_marker_directory() -> Result<PathBuf> {
    Ok(get_salt_directory()?.join("reported"))
}

/// Returns false if the marker of `hash` excludes `reporter`.
pub fn may_report(hash: &Hash, reporter: Reporter) -> bool {
    let Ok(directory) = get_marker_directory() else { return true };
    let name = fs::read_link(directory.join(hash.to_string())).ok();
    name.is_none_or(|name| reporter == Reporter::Retry && name == reporter.get_name())
}

/// Returns false if `hash` already has a marker that excludes `reporter`.
pub fn create_report_marker(hash: &Hash, reporter: Reporter) -> Result<bool> {
    let directory = get_marker_directory()?;
    let describe_error = || format!("cannot write to {}", directory.display());
    fs::create_dir_all(&directory).with_context(describe_error)?;
    // The marker is not synced: a command that is killed during the sync would leave it behind.
    match symlink(reporter.get_name(), directory.join(hash.to_string())) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(may_report(hash, reporter)),
        result => result.map(|()| true).with_context(describe_error),
    }
}
