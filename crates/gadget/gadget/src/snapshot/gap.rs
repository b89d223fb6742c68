//! Decides whether the operator has accepted a gap in the history. Rule N9.

use std::time::Duration;

use pawl_store::{Batch, Store, StoreResult, Table};

use crate::{CheckpointChain, GadgetConfig};

/// The certified height at which a peer last told this node, without a retention, that it has pruned the next.
const STALLED_HEIGHT_KEY: &[u8] = b"snapshot/v1/stalled_height";
/// Such a retention deletes nothing, so adding it to a stalled node has no other purpose.
const MIN_ACCEPTING_RETENTION: Duration = Duration::from_secs(100 * 365 * 24 * 3600);
/// The time in which another peer can still serve the next checkpoint.
const GAP_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) fn save_stalled_height(store: &dyn Store, height: u64) -> StoreResult<()> {
    let mut batch = Batch::default();
    batch.put(Table::Metadata, STALLED_HEIGHT_KEY, &height);
    store.write(batch)
}

/// A height at which a peer has said that it has pruned the next checkpoint. It ends with any progress.
#[derive(Clone, Copy)]
pub(crate) struct Stall {
    pub height: u64,
    pub started_at: Duration,
}

impl Stall {
    pub fn is_current(&self, checkpoints: &CheckpointChain) -> bool {
        self.height == checkpoints.get_certified_height()
    }

    /// Returns whether the other peers have had the time to serve the next checkpoint.
    pub fn has_timed_out(&self, now: Duration, checkpoints: &CheckpointChain) -> bool {
        self.is_current(checkpoints) && now >= self.started_at + GAP_TIMEOUT
    }
}

/// The operator's decision to skip the checkpoints after one height.
pub(crate) struct GapAcceptance {
    height: u64,
}

impl GapAcceptance {
    pub fn load(config: &GadgetConfig) -> StoreResult<Option<Self>> {
        if config.retention < Some(MIN_ACCEPTING_RETENTION) {
            return Ok(None);
        }
        let height = config.store.load(Table::Metadata, STALLED_HEIGHT_KEY)?;
        Ok(height.map(|height| Self { height }))
    }

    /// A history that is not linked to the trusted checkpoint is not final (rule C13), so it is not kept.
    pub fn is_applicable(&self, checkpoints: &CheckpointChain) -> bool {
        self.height == checkpoints.get_certified_height()
            && checkpoints.get_executed().height > 0
            && checkpoints.certificates.is_trusted()
            && !checkpoints.is_below_trusted_checkpoint()
    }
}
