//! Deletes the checkpoints that are older than the operator's retention, in bounded steps. Rule N1.

use std::{mem, time::Duration};

use pawl_certificate::Checkpoint;
use pawl_finality::{
    certificate_chain::CertificateChain,
    leaves::{LeafRange, compute_first_kept_leaf},
    retention::{
        MIN_RETAINED_TERMS, is_certificate_kept, load_archived_heights, load_oldest_heights,
        prune_certificates, prune_checkpoint, save_archived_heights, save_first_retained_height,
    },
};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};
use tracing::warn;

use crate::{ChainBackend, CheckpointChain};

/// A step takes no further checkpoint after this many checkpoints or receipts.
const MAX_CHECKPOINTS_PER_STEP: u64 = 256;
const MAX_RECEIPTS_PER_STEP: u32 = 4096;
/// The pause between the steps of a backlog, which leaves most of the time to other work.
const STEP_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Pruner {
    retention: Duration,
    /// Set during a backlog. Otherwise a step follows each tick.
    pub deadline: Option<Duration>,
    /// The first certified time. It bounds that of version 1's checkpoints, whose `time_ms` is 0.
    first_time_ms: Option<u64>,
    is_wait_logged: bool,
    /// The checkpoint that is due, and whose deletion waits for an archive (rule N10).
    pub blocked_height: Option<u64>,
}

pub(super) fn load_checkpoint(chain: &CertificateChain, height: u64) -> StoreResult<Checkpoint> {
    let report_missing =
        || StoreError::corrupt_row(Table::Certificates, &height.to_be_bytes(), "it is missing");
    Ok(chain.get_certificate(height)?.ok_or_else(report_missing)?.checkpoint)
}

/// Returns the first non-zero `time_ms` after `low_height`, by binary search up to `reported`.
fn find_first_time(
    chain: &CertificateChain,
    mut low_height: u64,
    reported: &Checkpoint,
) -> StoreResult<u64> {
    let (mut high_height, mut time_ms) = (reported.height, reported.time_ms);
    while high_height - low_height > 1 {
        let checkpoint = load_checkpoint(chain, low_height.midpoint(high_height))?;
        match checkpoint.time_ms {
            0 => low_height = checkpoint.height,
            _ => (high_height, time_ms) = (checkpoint.height, checkpoint.time_ms),
        }
    }
    Ok(time_ms)
}

/// Deletes one page of the leaves below `end_height`, and returns whether more remain. Rule N11.
fn prune_leaves(store: &dyn Store, end_height: u64) -> StoreResult<bool> {
    let (mut range, mut batch) = (LeafRange::load(store)?, Batch::default());
    let has_backlog = range.delete_leaves(end_height, &mut batch);
    if !batch.writes.is_empty() {
        range.save(&mut batch);
        store.write(batch)?;
    }
    Ok(has_backlog)
}

impl Pruner {
    pub fn new(retention: Duration) -> Self {
        Self {
            retention,
            deadline: None,
            first_time_ms: None,
            is_wait_logged: false,
            blocked_height: None,
        }
    }

    /// `reported` is the newest durable checkpoint, from whose certified time the retention counts.
    /// `find_confirmed_end` returns the first height, from its argument on, that must not be deleted.
    pub fn run_step(
        &mut self,
        now: Duration,
        reported: &Checkpoint,
        checkpoints: &mut CheckpointChain,
        backend: &mut impl ChainBackend,
        find_confirmed_end: impl FnOnce(u64) -> u64,
    ) -> StoreResult<()> {
        let parameters = &checkpoints.election.get_context().parameters;
        let term_length = parameters.term_length;
        let end_height =
            reported.height.saturating_sub(MIN_RETAINED_TERMS.saturating_mul(term_length));
        let end_time = Duration::from_millis(reported.time_ms).saturating_sub(self.retention);
        let (chain, store) = (&mut checkpoints.certificates, &*checkpoints.store);
        let mut archived_heights = load_archived_heights(store)?;
        let oldest_heights = load_oldest_heights(store)?;
        let first_height = oldest_heights.start;
        let confirmed_end = find_confirmed_end(first_height);
        let (mut batch, mut receipt_count, mut newest) = (Batch::default(), 0, None);
        (self.deadline, self.blocked_height) = (None, None);
        // A snapshot of the last pruned checkpoint is still served, with the peaks before it.
        let leaf_end = compute_first_kept_leaf(reported.height, parameters).min(first_height - 1);
        if prune_leaves(store, leaf_end)? {
            self.deadline = Some(now + STEP_INTERVAL);
        }
        if end_height <= chain.get_first_retained_height().max(1) {
            return Ok(());
        }
        // Without a snapshot, a node that needs a deleted checkpoint could never catch up.
        if !backend.allows_snapshot(load_checkpoint(chain, end_height)?.pivot_height) {
            if !mem::replace(&mut self.is_wait_logged, true) {
                warn!(
                    "history.retention deletes nothing until the chain has snapshots, which need protocol version 3"
                );
            }
            return Ok(());
        }
        let expiry_time_ms = reported.time_ms.saturating_sub(parameters.stake.trusting_period_ms);
        if prune_certificates(store, chain, term_length, expiry_time_ms)? {
            self.deadline = Some(now + STEP_INTERVAL);
        }
        for height in first_height..end_height.min(oldest_heights.end) {
            if height - first_height == MAX_CHECKPOINTS_PER_STEP
                || receipt_count >= MAX_RECEIPTS_PER_STEP
            {
                self.deadline = Some(now + STEP_INTERVAL);
                break;
            }
            let checkpoint = load_checkpoint(chain, height)?;
            if checkpoint.time_ms == 0 && self.first_time_ms.is_none() {
                // The search must not enter a gap. After one, the first retained time is an upper bound.
                let last = load_checkpoint(chain, reported.height.min(oldest_heights.end - 1))?;
                self.first_time_ms = Some(match find_first_time(chain, height, &last)? {
                    0 => load_checkpoint(chain, chain.get_first_retained_height().max(1))?.time_ms,
                    time_ms => time_ms,
                });
            }
            let time_ms = checkpoint.time_ms.max(self.first_time_ms.unwrap_or(0));
            if Duration::from_millis(time_ms) >= end_time {
                break;
            }
            if height >= confirmed_end {
                self.blocked_height = Some(height);
                break;
            }
            prune_checkpoint(store, &checkpoint, term_length, &mut batch)?;
            // `prune_certificates` starts after the last gap.
            if !archived_heights.is_empty()
                && !is_certificate_kept(height, term_length, chain.get_trusted_height())
            {
                batch.delete(Table::Certificates, &height.to_be_bytes());
            }
            receipt_count += checkpoint.receipt_count;
            newest = Some(checkpoint);
        }
        let Some(newest) = newest else { return Ok(()) };
        // Without its row, the range would follow the first retained height.
        LeafRange::load(store)?.save(&mut batch);
        if let Some(range) = archived_heights.first_mut() {
            range.start = newest.height + 1;
            save_archived_heights(archived_heights, &mut batch);
        } else {
            save_first_retained_height(newest.height + 1, &mut batch);
            chain.set_first_retained_height(newest.height + 1);
        }
        store.write(batch)?;
        backend.prune_history(newest.pivot_height);
        Ok(())
    }
}
