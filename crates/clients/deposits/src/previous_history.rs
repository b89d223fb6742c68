//! The checkpoints of a network beside a Bitcoin-family chain, for scans after that network has halted.
//!
//! The file has the format of a recovery history. No chain id commits to it, so the parent hashes from
//! the database's last checkpoint authenticate it instead.

use std::io::Write;

use anyhow::{Result, bail};
use pawl_api::{RecoveredEntry, RecoveryLine};
use pawl_certificate::{Committee, Hash, RecoveryLink, RecoveryPoint};
use pawl_client::{DepositStream, SecretUrl, StreamCursor, TrustPolicy, VerifiedCheckpoint};
use tokio::runtime::Runtime;

use crate::nodes::Nodes;

/// Writes the checkpoints from 1 to `last_height` of the network of `committee` to `output`. Waits until
/// the nodes at `urls` have them.
pub fn export_history(
    urls: &[SecretUrl],
    committee: &Committee,
    last_height: u64,
    mut output: impl Write,
) -> Result<()> {
    let (runtime, mut cursor) = (Runtime::new()?, StreamCursor::from_committee(committee));
    // The file is authenticated when it is read, so neither the record's age nor a delay matters.
    let anchor = cursor.apply_pin(Some(cursor.get_pin_hash()));
    if cursor.checkpoint_height > 0 {
        cursor = Nodes::new(urls, runtime.handle().clone())?.fetch_earlier_cursor(anchor, 1);
    }
    let cursor = cursor
        .apply_pin(Some(cursor.get_pin_hash()))
        .apply_min_confirmation_delay(Default::default());
    let urls = Vec::from_iter(urls.iter().map(SecretUrl::expose_secret));
    let policy = TrustPolicy { anchor: Some(anchor), ..TrustPolicy::default() };
    let mut stream = DepositStream::with_policy(&urls, cursor, policy)?;
    let mut write_line =
        |line: RecoveryLine| anyhow::Ok(writeln!(output, "{}", serde_json::to_string(&line)?)?);
    while stream.get_cursor().checkpoint_height < last_height {
        let receive = async {
            tokio::time::timeout(crate::watchdog::OPERATION_TIMEOUT, stream.receive_checkpoint())
                .await
        };
        let Ok(result) = runtime.block_on(receive) else {
            bail!("the export has stalled: {}", stream.get_health())
        };
        let VerifiedCheckpoint { certificate, receipts, .. } = result?;
        let entry = RecoveredEntry {
            checkpoint: certificate.checkpoint,
            receipts,
            transaction_hashes: Vec::new(),
        };
        write_line(RecoveryLine::Entry(entry.into()))?;
    }
    let StreamCursor { chain_id, checkpoint_height, checkpoint_hash, .. } = stream.get_cursor();
    let point = RecoveryPoint {
        chain_id,
        checkpoint_height,
        checkpoint_hash: checkpoint_hash.unwrap_or(Hash::ZERO),
    };
    write_line(RecoveryLine::Link(RecoveryLink { point, genesis_hash: Hash::ZERO, tree: None }))?;
    Ok(output.flush()?)
}
