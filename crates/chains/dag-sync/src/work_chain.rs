//! Presents `pawl-chain` to the gadget as a `WorkChain`.

use std::{task::Poll, time::Duration};

use pawl_certificate::{BlockId, Hash, PublicKey};
use pawl_chain::{dag::BlockStatus, inclusion::InclusionView, ledger};
use pawl_finality::{
    BlockState, ExecutionResult, WorkChain,
    inclusion::{InclusionChain, InclusionSource},
    pivot_time::{AttestedChain, PivotChain},
};
use pawl_store::StoreResult;

use crate::{ChainState, DagBackend};

fn convert_summary(summary: ledger::ExecutionSummary) -> ExecutionResult {
    let ledger::ExecutionSummary { block_count, receipt_count, receipts_root } = summary;
    ExecutionResult { block_count, receipt_count, receipts_root }
}

impl WorkChain for DagBackend {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        Ok(match self.mirror.dag.get_summary(hash)? {
            None => BlockState::Missing,
            Some(summary) if summary.status == BlockStatus::Live => {
                let dag = &self.mirror.dag;
                let pivot_time = dag.get_pivot_time(hash)?.unwrap_or_default();
                let list_children = |hash: &Hash| {
                    Ok(dag.list_children(hash, usize::MAX)?.iter().map(|it| it.hash).collect())
                };
                let remaining_delay =
                    dag.compute_remaining_delay((*hash, pivot_time), &list_children)?;
                BlockState::Live { height: summary.header.height, remaining_delay }
            }
            Some(_) => BlockState::NotLive,
        })
    }

    fn get_attested_chain(&mut self) -> Option<&mut dyn AttestedChain> {
        Some(&mut self.mirror.dag)
    }

    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        self.mirror.dag.get_newest_eligible()
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        self.mirror.dag.get_time_to_next_eligible()
    }

    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        self.mirror.dag.forecast_eligible(lead_time)
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        self.mirror.dag.get_ancestor(hash, height)
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        self.mirror.dag.limit_checkpoint(hash)
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionResult> {
        self.mirror.state.get_mut()?.ledger.execute(&self.mirror.dag, pivot).map(convert_summary)
    }

    fn poll_execution(&mut self, pivot: &Hash) -> StoreResult<Poll<ExecutionResult>> {
        let chain = (&self.mirror.dag, &mut self.mirror.state);
        Ok(self.execution.poll_execution(chain, pivot)?.map(convert_summary))
    }

    fn has_double_sign_evidence(&self, key: &PublicKey) -> StoreResult<bool> {
        let Some(state) = self.mirror.state.get_local() else { return Ok(false) };
        let stake = state.ledger.get_stake(key, ledger::StateView::Latest)?;
        Ok(stake.is_some_and(|stake| stake.is_forfeited))
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        self.mirror.dag.is_covered_by(hash, pivot)
    }
}

impl InclusionSource for DagBackend {
    fn count_stored_blocks(&self) -> u64 {
        self.mirror.dag.count_live_arrivals()
    }

    fn is_saturated(&self) -> bool {
        DagBackend::is_saturated(self)
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        // Executing blocks that are about to be final would double the cost of catching up.
        if self.mirror.is_catching_up {
            return Ok(None);
        }
        let (dag, ChainState { ledger, mempool, .. }) = self.mirror.borrow_state()?;
        InclusionView::open(dag, ledger, mempool)
    }
}
