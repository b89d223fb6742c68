//! Computes the receipts, their root and the rows of a large checkpoint on any thread.

use std::{mem, sync::Arc, task::Poll, time::Duration};

use pawl_certificate::Hash;
use pawl_store::{Batch, StoreResult};

use super::{ExecutionSummary, Ledger, candidate::Candidate, latest::BlockEffects, load_block_id};
use crate::{dag::Dag, fork_join::join_calls};

/// A checkpoint with fewer receipts takes less time than a job's two thread wakeups save.
const MIN_RECEIPT_COUNT: usize = 2048;
/// The estimated time per receipt.
const RECEIPT_COST: Duration = Duration::from_micros(1);

#[derive(Default)]
pub(super) enum JobState {
    #[default]
    Idle,
    Queued(CheckpointJob),
    Running,
}

/// It owns the effects of its blocks, so no later reorg or checkpoint changes its result.
pub struct CheckpointJob {
    checkpoint_height: u64,
    pivot: Hash,
    blocks: Vec<Arc<BlockEffects>>,
}

pub struct PreparedCheckpoint {
    checkpoint_height: u64,
    pivot: Hash,
    summary: ExecutionSummary,
    candidate: Candidate,
    rows: Batch,
}

impl CheckpointJob {
    fn count_receipts(&self) -> usize {
        self.blocks.iter().map(|block| block.transaction_hashes.len()).sum()
    }

    pub fn estimate_cost(&self) -> Duration {
        RECEIPT_COST * self.count_receipts() as u32
    }

    pub fn prepare_checkpoint(self) -> PreparedCheckpoint {
        let Self { checkpoint_height, pivot, blocks } = self;
        let mut candidate = Candidate::merge_effects(None, blocks.iter().map(|it| &**it))
            .expect("blocks that have their transfers need no body");
        let summary = candidate.compute_summary();
        let (mut rows, mut account_rows) = (Batch::default(), Batch::default());
        join_calls(
            candidate.receipts.len(),
            || candidate.add_receipt_rows(checkpoint_height, &mut rows),
            || candidate.add_account_rows(&mut account_rows),
        );
        rows.writes.append(&mut account_rows.writes);
        PreparedCheckpoint { checkpoint_height, pivot, summary, candidate, rows }
    }
}

impl Ledger {
    /// As [`Self::execute`], but leaves a large checkpoint whose transfers the latest state has executed
    /// to [`Self::take_checkpoint_job`]. The caller repeats it after [`Self::complete_checkpoint_job`].
    pub fn poll_execution(
        &mut self,
        dag: &Dag,
        pivot: &Hash,
    ) -> StoreResult<Poll<ExecutionSummary>> {
        if self.candidate.as_ref().is_none_or(|cached| cached.0 != *pivot)
            && let Some(blocks) = self.latest_state.iter_effects(load_block_id(dag, pivot)?)
        {
            let checkpoint_height = self.final_state.get_checkpoint_height() + 1;
            let job = CheckpointJob {
                checkpoint_height,
                pivot: *pivot,
                blocks: blocks.cloned().collect(),
            };
            if job.count_receipts() >= MIN_RECEIPT_COUNT
                && job.blocks.iter().all(|block| block.transfers.is_some())
            {
                if matches!(self.job_state, JobState::Idle) {
                    self.job_state = JobState::Queued(job);
                }
                return Ok(Poll::Pending);
            }
        }
        self.execute(dag, pivot).map(Poll::Ready)
    }

    pub fn has_checkpoint_job(&self) -> bool {
        matches!(self.job_state, JobState::Queued(_))
    }

    /// Returns the job to run. There is no other until it is completed.
    pub fn take_checkpoint_job(&mut self) -> Option<CheckpointJob> {
        match mem::replace(&mut self.job_state, JobState::Running) {
            JobState::Queued(job) => Some(job),
            state => {
                self.job_state = state;
                None
            }
        }
    }

    /// Caches `prepared`, unless its height has become final meanwhile.
    pub fn complete_checkpoint_job(&mut self, prepared: PreparedCheckpoint) {
        self.job_state = JobState::Idle;
        let PreparedCheckpoint { checkpoint_height, pivot, summary, candidate, rows } = prepared;
        if checkpoint_height == self.final_state.get_checkpoint_height() + 1 {
            self.candidate = Some((pivot, summary, candidate, Some(rows)));
        }
    }
}
