//! Presents `pawl-chain` to the gadget as a `WorkChain`.

use std::time::Duration;

use pawl_certificate::{BlockId, Checkpoint, Hash};
use pawl_chain::{
    dag::{BlockStatus, Dag},
    ledger::{self, Ledger},
};
use pawl_finality::{BlockState, ExecutionSummary, WorkChain};
use pawl_gadget::WritePosition;
use pawl_store::{Store, StoreResult};

pub(crate) struct ChainAdapter<'a> {
    pub dag: &'a Dag,
    pub ledger: &'a mut Ledger,
    pub store: &'a dyn Store,
    pub durable_position: WritePosition,
    pub confirmation_delay: Duration,
}

impl WorkChain for ChainAdapter<'_> {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        Ok(match self.dag.get_summary(hash)? {
            None => BlockState::Missing,
            Some(summary) if summary.status == BlockStatus::Live => {
                let pivot_time = self.dag.get_pivot_time(hash)?.unwrap_or_default();
                let remaining_delay = self.confirmation_delay.saturating_sub(pivot_time);
                BlockState::Live { height: summary.header.height, remaining_delay }
            }
            Some(_) => BlockState::NotLive,
        })
    }

    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        self.dag.get_newest_eligible()
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        self.dag.get_time_to_next_eligible()
    }

    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        self.dag.forecast_eligible(lead_time)
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        self.dag.get_ancestor(hash, height)
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        self.dag.limit_checkpoint(hash)
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionSummary> {
        let ledger::ExecutionSummary { block_count, receipt_count, receipts_root } =
            self.ledger.execute(self.dag, pivot)?;
        Ok(ExecutionSummary { block_count, receipt_count, receipts_root })
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        self.dag.is_covered_by(hash, pivot)
    }

    fn select_required_block(&self, pivot: &Hash) -> StoreResult<Option<Hash>> {
        self.dag.select_required_block(pivot)
    }

    fn check_required_block(&self, pivot: &Hash, required: &Hash) -> StoreResult<bool> {
        self.dag.check_required_block(pivot, required)
    }

    fn select_deadlock_block(&self, failed_round_time: Duration) -> StoreResult<Option<Hash>> {
        self.dag.select_deadlock_block(failed_round_time)
    }

    fn check_deadlock_block(
        &self,
        required: &Hash,
        failed_round_time: Duration,
    ) -> StoreResult<bool> {
        self.dag.check_deadlock_block(required, failed_round_time)
    }

    fn limit_failed_time(&self, failed_round_time: Duration) -> StoreResult<Duration> {
        self.dag.limit_failed_time(failed_round_time)
    }
}

impl ChainAdapter<'_> {
    /// Carries out `VoterOutput::Persist`.
    pub fn make_durable(&self, checkpoint: &Checkpoint) -> StoreResult<()> {
        let WritePosition { checkpoint_height, arrival_index_end } = self.durable_position;
        let mut is_durable = checkpoint.height <= checkpoint_height + 1;
        for hash in [checkpoint.pivot_hash].iter().chain(&checkpoint.required_block) {
            is_durable &=
                self.dag.get_arrival_index(hash)?.is_some_and(|it| it < arrival_index_end);
        }
        if is_durable { Ok(()) } else { self.store.sync() }
    }
}
