//! Refuses a run that would fill its disk.

use std::path::{self, Path};

use anyhow::{Context, Result, ensure};

use crate::scenario::Scenario;

// What one node stores, measured in `calm-small` with more accounts and with background transfers.
const BYTES_PER_ACCOUNT: f64 = 110.0;
const BYTES_PER_TRANSFER: f64 = 400.0;
/// Blocks, certificates and the node's records.
const BYTES_PER_SECOND: f64 = 4000.0;
/// Nodes may refuse the transfers beyond this rate, so only [`require_free_space`] covers those.
const MAX_EXPECTED_TRANSFERS_PER_S: f64 = 50_000.0;
const MIB: f64 = (1 << 20) as f64;
const MIN_FREE_BYTES: f64 = 64.0 * MIB;

fn read_free_bytes(directory: &Path) -> Result<f64> {
    let path = path::absolute(directory)?;
    let existing = path.ancestors().find(|it| it.exists()).unwrap_or(&path);
    let status = rustix::fs::statvfs(existing)
        .with_context(|| format!("cannot read the free space of {}", existing.display()))?;
    Ok(status.f_bavail as f64 * status.f_frsize as f64)
}

/// Fails if the file system of `directory` is almost full.
pub(super) fn require_free_space(directory: &Path) -> Result<()> {
    let free_bytes = read_free_bytes(directory)?;
    ensure!(
        free_bytes >= MIN_FREE_BYTES,
        "the run is stopped, because {} has only {:.0} MiB free",
        directory.display(),
        free_bytes / MIB
    );
    Ok(())
}

/// Checks that the file system of `directory`, which need not exist, has room for `node_count` nodes
/// that each store `transfer_count` transfers.
pub(super) fn check_disk_space(
    directory: &Path,
    scenario: &Scenario,
    node_count: usize,
    transfer_count: f64,
) -> Result<()> {
    let transfer_count =
        transfer_count.min(MAX_EXPECTED_TRANSFERS_PER_S * scenario.duration.as_secs_f64());
    let retentions = scenario.groups.values().map(|it| it.retention.unwrap_or(scenario.duration));
    let kept_duration = retentions.max().unwrap_or_default() + scenario.chain.confirmation_delay;
    let transfer_count =
        transfer_count * kept_duration.div_duration_f64(scenario.duration).min(1.0);
    let node_bytes = BYTES_PER_ACCOUNT * scenario.chain.account_count as f64
        + BYTES_PER_TRANSFER * transfer_count
        + BYTES_PER_SECOND * scenario.duration.as_secs_f64();
    let required_bytes = node_bytes * node_count as f64;
    let free_bytes = read_free_bytes(directory)?;
    ensure!(
        required_bytes <= free_bytes,
        "{node_count} nodes need about {:.0} MiB in {}, which has {:.0} MiB free",
        required_bytes / MIB,
        directory.display(),
        free_bytes / MIB
    );
    Ok(())
}
