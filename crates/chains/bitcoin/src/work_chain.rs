//! Presents the mirror to the voter.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash, StakeUpdate};
use pawl_finality::{
    BlockState, ExecutionResult, WorkChain,
    pivot_time::{AttestedChain, PivotChain},
};
use pawl_store::StoreResult;

use crate::{BitcoinBackend, ledger::limit_checkpoint, mirror::Validity};

impl WorkChain for BitcoinBackend {
    /// A block is missing until the node has connected it (rule B4).
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        let tree = &self.mirror.tree;
        Ok(match tree.get_record(hash) {
            Some(record) if record.validity == Validity::Valid => {
                let pivot_time = tree.get_pivot_time(hash).unwrap_or_default();
                let remaining_delay = tree.confirmation_delay.saturating_sub(pivot_time);
                BlockState::Live { height: record.height, remaining_delay }
            }
            None if self.is_final(hash)? => BlockState::NotLive,
            _ => BlockState::Missing,
        })
    }

    fn get_attested_chain(&mut self) -> Option<&mut dyn AttestedChain> {
        Some(&mut self.mirror.tree)
    }

    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        self.mirror.tree.get_newest_eligible()
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        self.mirror.tree.get_time_to_next_eligible()
    }

    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        self.mirror.tree.forecast_eligible(lead_time)
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        Ok(self.mirror.tree.get_ancestor(hash, height))
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        Ok(limit_checkpoint(&self.mirror.tree, &self.parameters, hash))
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionResult> {
        let execution = self.take_execution(pivot)?;
        Ok(self.execution.insert(execution).result)
    }

    fn list_stake_updates(&self, min_age: Duration) -> Vec<StakeUpdate> {
        self.stake_proofs.list_updates(min_age)
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        let tree = &self.mirror.tree;
        match tree.get_record(hash) {
            Some(record) => Ok(tree.get_ancestor(pivot, record.height) == Some(*hash)),
            None => self.is_final(hash),
        }
    }
}
