//! Deletes the checkpoints that are older than the operator's retention, in bounded steps. Rule N1.

use std::time::Duration;

use pawl_certificate::Checkpoint;
use pawl_finality::retention::{prune_checkpoint, save_first_retained_height};
use pawl_store::{Batch, StoreError, StoreResult, Table};

use crate::{ChainBackend, CheckpointChain};

/// The stored snapshots are at most two terms old, and a node that restores one needs what follows it.
const MIN_RETAINED_TERMS: u64 = 3;
/// A step takes no further checkpoint after this many checkpoints or receipts.
const MAX_CHECKPOINTS_PER_STEP: u64 = 256;
const MAX_RECEIPTS_PER_STEP: u32 = 4096;
/// The pause between the steps of a backlog, which leaves most of the time to other work.
const STEP_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Pruner {
    retention: Duration,
    /// Set during a backlog. Otherwise a step follows each tick.
    pub deadline: Option<Duration>,
}

impl Pruner {
    pub fn new(retention: Duration) -> Self {
        Self { retention, deadline: None }
    }

    /// `reported` is the newest durable checkpoint, from whose certified time the retention counts.
    pub fn run_step(
        &mut self,
        now: Duration,
        reported: &Checkpoint,
        checkpoints: &mut CheckpointChain,
        backend: &mut impl ChainBackend,
    ) -> StoreResult<()> {
        let term_length = checkpoints.election.get_context().parameters.term_length;
        let end_height =
            reported.height.saturating_sub(MIN_RETAINED_TERMS.saturating_mul(term_length));
        let end_time = Duration::from_millis(reported.time_ms).saturating_sub(self.retention);
        let (chain, store) = (&mut checkpoints.certificates, &*checkpoints.store);
        let first_height = chain.get_first_retained_height().max(1);
        let (mut batch, mut receipt_count, mut newest) = (Batch::default(), 0, None);
        self.deadline = None;
        for height in first_height..end_height {
            if height - first_height == MAX_CHECKPOINTS_PER_STEP
                || receipt_count >= MAX_RECEIPTS_PER_STEP
            {
                self.deadline = Some(now + STEP_INTERVAL);
                break;
            }
            let report_missing = || {
                StoreError::corrupt_row(Table::Certificates, &height.to_be_bytes(), "it is missing")
            };
            let checkpoint = chain.get_certificate(height)?.ok_or_else(report_missing)?.checkpoint;
            if Duration::from_millis(checkpoint.time_ms) >= end_time {
                break;
            }
            prune_checkpoint(
                store,
                &checkpoint,
                term_length,
                chain.get_trusted_height(),
                &mut batch,
            )?;
            receipt_count += checkpoint.receipt_count;
            newest = Some(checkpoint);
        }
        let Some(newest) = newest else { return Ok(()) };
        save_first_retained_height(newest.height + 1, &mut batch);
        store.write(batch)?;
        chain.set_first_retained_height(newest.height + 1);
        backend.prune_history(newest.pivot_height);
        Ok(())
    }
}
