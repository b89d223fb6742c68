//! The files that describe a change of the protocol version or of the parameters.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pawl_certificate::{Announcement, Hash, PROTOCOL_VERSION};
use serde::{Deserialize, Serialize};

use crate::json_file::read_json_file;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedChange {
    pub file: PathBuf,
    /// As `pawl change` prints it.
    pub hash: Hash,
}

impl ApprovedChange {
    pub(crate) fn load_announcement(&self, chain_id: &Hash) -> Result<Announcement> {
        let announcement = read_change_file(&self.file).context("signer.approved_changes")?;
        let (path, actual, expected) =
            (self.file.display(), announcement.compute_hash(chain_id), self.hash);
        ensure!(
            actual == expected,
            "signer.approved_changes: {path} has the hash {actual} on this chain, not {expected}"
        );
        Ok(announcement)
    }
}

pub fn read_change_file(path: &Path) -> Result<Announcement> {
    let describe_file = || format!("change file {}", path.display());
    let announcement: Announcement = read_json_file(path)?;
    let version = announcement.version;
    ensure!(
        (2..=PROTOCOL_VERSION).contains(&version),
        "{}: this release cannot change to protocol version {version}",
        describe_file()
    );
    Ok(announcement)
}
