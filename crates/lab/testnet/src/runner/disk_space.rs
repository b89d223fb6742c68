//! Refuses a run that would fill its disk.

use std::path::{self, Path};

use anyhow::{Context, Result, ensure};

use crate::scenario::Scenario;

// What one node stores, measured in `calm-small` with more accounts and with background transfers.
const BYTES_PER_ACCOUNT: f64 = 110.0;
const BYTES_PER_TRANSFER: f64 = 400.0;
/// Blocks, certificates and the node's records.
const BYTES_PER_SECOND: f64 = 4000.0;
const MIB: f64 = (1 << 20) as f64;

/// Checks that the file system of `directory`, which need not exist, has room for `node_count` nodes
/// that each store `transfer_count` transfers.
pub(super) fn check_disk_space(
    directory: &Path,
    scenario: &Scenario,
    node_count: usize,
    transfer_count: f64,
) -> Result<()> {
    let node_bytes = BYTES_PER_ACCOUNT * scenario.chain.account_count as f64
        + BYTES_PER_TRANSFER * transfer_count
        + BYTES_PER_SECOND * scenario.duration.as_secs_f64();
    let required_bytes = node_bytes * node_count as f64;
    let path = path::absolute(directory)?;
    let existing = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
    let status = rustix::fs::statvfs(existing)
        .with_context(|| format!("cannot read the free space of {}", existing.display()))?;
    let free_bytes = status.f_bavail as f64 * status.f_frsize as f64;
    ensure!(
        required_bytes <= free_bytes,
        "{node_count} nodes need about {:.0} MiB in {}, which has {:.0} MiB free",
        required_bytes / MIB,
        directory.display(),
        free_bytes / MIB
    );
    Ok(())
}
