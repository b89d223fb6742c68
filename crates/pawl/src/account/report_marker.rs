//! One marker for each transaction that a command has reported as final. Equal commands with one
//! nonce can sign the same transaction, and must not both report it.
//!
//! A marker is a symbolic link to the name of its [`Reporter`], so one call creates and fills it.
//! If `pawl wallet track` has created the marker, the payment commands share a second one.

use std::{
    fs,
    io::ErrorKind,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use pawl_certificate::Hash;

use super::salt_log::get_salt_directory;

const TRACK_NAME: &str = "track";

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

fn get_marker_path(hash: &Hash) -> Result<PathBuf> {
    Ok(get_salt_directory()?.join("reported").join(hash.to_string()))
}

fn get_payment_marker_path(hash: &Hash) -> Result<PathBuf> {
    Ok(get_marker_path(hash)?.with_extension(if is_tracked(hash) { "payment" } else { "" }))
}

/// Returns whether `pawl wallet track` was the first command to report `hash`.
pub fn is_tracked(hash: &Hash) -> bool {
    let Ok(path) = get_marker_path(hash) else { return false };
    fs::read_link(path).is_ok_and(|name| name == Path::new(TRACK_NAME))
}

/// Returns false if a payment command's marker of `hash` excludes `reporter`.
pub fn may_report(hash: &Hash, reporter: Reporter) -> bool {
    let Ok(path) = get_payment_marker_path(hash) else { return true };
    let name = fs::read_link(path).ok().filter(|name| name != Path::new(TRACK_NAME));
    name.is_none_or(|name| reporter == Reporter::Retry && name == reporter.get_name())
}

/// Returns false if `hash` already has a payment command's marker that excludes `reporter`.
pub fn create_report_marker(hash: &Hash, reporter: Reporter) -> Result<bool> {
    Ok(create_marker(&get_marker_path(hash)?, reporter.get_name())?
        || create_marker(&get_payment_marker_path(hash)?, reporter.get_name())?
        || may_report(hash, reporter))
}

pub fn create_track_marker(hash: &Hash) -> Result<()> {
    create_marker(&get_marker_path(hash)?, Path::new(TRACK_NAME)).map(drop)
}

pub fn has_marker(hash: &Hash) -> bool {
    get_marker_path(hash).is_ok_and(|path| path.is_symlink())
}

/// A marker that cannot be removed still excludes other commands.
pub fn remove_markers(hash: &Hash) {
    for path in [get_payment_marker_path(hash), get_marker_path(hash)].into_iter().flatten() {
        drop(fs::remove_file(path));
    }
}

/// Returns false if `path` exists.
fn create_marker(path: &Path, name: &Path) -> Result<bool> {
    let directory = path.parent().expect("a marker path has a directory");
    let describe_error = || format!("cannot write to {}", directory.display());
    fs::create_dir_all(directory).with_context(describe_error)?;
    // The marker is not synced: a command that is killed during the sync would leave it behind.
    match symlink(name, path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
        result => result.map(|()| true).with_context(describe_error),
    }
}
