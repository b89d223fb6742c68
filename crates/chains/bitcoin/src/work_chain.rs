//! Presents the mirror to the voter.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash, PublicKey, StakeUpdate, StakeUpdateKind};
use pawl_finality::{
    BlockState, ExecutionResult, WorkChain,
    pivot_time::{AttestedChain, PivotChain, RECHECK_DELAY},
};
use pawl_store::StoreResult;

use crate::{BitcoinBackend, ledger::limit_checkpoint, mirror::Validity};

impl WorkChain for BitcoinBackend {
    /// A block is missing until the node has connected it (rule B4), and is not eligible until rule B29 holds.
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        let tree = &self.mirror.tree;
        Ok(match tree.get_record(hash) {
            Some(record) if record.validity == Validity::Valid => {
                let pivot_time = tree.get_pivot_time(hash).unwrap_or_default();
                let list_children = |hash: &Hash| Ok(tree.list_valid_children(hash));
                let mut remaining_delay =
                    tree.compute_remaining_delay((*hash, pivot_time), &list_children)?;
                if !self.activation.allows_votes() {
                    remaining_delay = remaining_delay.max(RECHECK_DELAY);
                }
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
        Ok(self.forecast_eligible(Duration::ZERO)?.0)
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        Ok(self.forecast_eligible(Duration::ZERO)?.1)
    }

    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        match self.activation.allows_votes() {
            true => self.mirror.tree.forecast_eligible(lead_time),
            false => Ok((None, None)),
        }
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

    fn has_double_sign_evidence(&self, key: &PublicKey) -> StoreResult<bool> {
        let exclusion = StakeUpdate { public_key: *key, kind: StakeUpdateKind::Exclude };
        Ok(self.list_stake_updates(Duration::ZERO).contains(&exclusion))
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        let tree = &self.mirror.tree;
        match tree.get_record(hash) {
            Some(record) => Ok(tree.get_ancestor(pivot, record.height) == Some(*hash)),
            None => self.is_final(hash),
        }
    }
}
