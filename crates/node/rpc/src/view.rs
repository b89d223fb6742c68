//! A node at one instant, for reading on any thread.

use std::{ops::Range, sync::Arc};

use pawl_api::{RefusedFork, RpcError, Status};
use pawl_certificate::Committee;
use pawl_finality::{
    certificate_chain::Conflict, history_reader::HistoryReader, retention::load_archived_heights,
};
use pawl_store::{Snapshot, StoreResult};

use crate::{freshness::require_current, read_queue::ReadContext};

/// Everything up to `status.checkpoint_height` is durable and in `snapshot`. Certificates can
/// have later heights, which are not final.
pub(crate) struct NodeView {
    pub status: Status,
    pub snapshot: Snapshot,
    pub history: HistoryReader,
    /// The committee of the next checkpoint.
    pub committee: Arc<Committee>,
    pub conflict: Option<Conflict>,
    /// Whether the history is shown to lead to the trusted checkpoint, if there is one.
    pub is_trusted: bool,
    /// The height of the trusted checkpoint, or 0.
    pub trusted_height: u64,
    pub refused_forks: Vec<RefusedFork>,
}

impl NodeView {
    pub fn new(context: &ReadContext, snapshot: Snapshot) -> Self {
        let checkpoints = context.engine.get_checkpoint_chain();
        let certificates = checkpoints.get_certificates();
        Self {
            status: context.status.clone(),
            history: certificates.create_reader(snapshot.clone()),
            snapshot,
            committee: checkpoints.get_election().get_context().committee.clone(),
            conflict: certificates.get_conflict().cloned(),
            is_trusted: certificates.is_trusted(),
            trusted_height: certificates.get_trusted_height(),
            refused_forks: context.engine.list_refused_forks(),
        }
    }

    /// Returns the consecutive retained heights that contain `height`, or `None` if it is pruned or in
    /// a gap. The range that contains the newest checkpoint ends at `u64::MAX`.
    pub fn find_retained_range(&self, height: u64) -> StoreResult<Option<Range<u64>>> {
        if height >= self.status.first_retained_height {
            return Ok(Some(self.status.first_retained_height..u64::MAX));
        }
        Ok(load_archived_heights(&*self.snapshot)?.into_iter().find(|it| it.contains(&height)))
    }

    /// Returns the term of the checkpoint at `height`. Rule C1.
    pub fn compute_term(&self, height: u64) -> u64 {
        height.saturating_sub(1) / self.status.term_length
    }
}

/// Rule C13. A node whose history is not trusted is not current, and its status gives the reason.
pub(crate) fn require_trusted_history(is_trusted: bool, status: &Status) -> Result<(), RpcError> {
    if !is_trusted {
        require_current(status)?;
    }
    Ok(())
}
