//! The workload as one Pawl voter's work chain. As for GRANDPA, blocks have no content to execute.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_finality::{
    BlockState, ExecutionResult, WorkChain,
    inclusion::{InclusionChain, InclusionSource},
    pivot_time::AttestedChain,
};
use pawl_store::StoreResult;

use crate::workload::{Workload, compute_block_hash, parse_block_height};

pub struct LinearChain<'a> {
    pub workload: &'a Workload,
    pub now: Duration,
    pub final_height: u64,
}

fn create_block_id(height: u64) -> BlockId {
    BlockId { height, hash: Hash(compute_block_hash(height)) }
}

impl WorkChain for LinearChain<'_> {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        let height = parse_block_height(&hash.0);
        if height <= self.final_height {
            return Ok(BlockState::NotLive);
        }
        let time = self.workload.eligible_times.get(height as usize - 1);
        Ok(time.map_or(BlockState::Missing, |time| BlockState::Live {
            height,
            remaining_delay: time.saturating_sub(self.now),
        }))
    }

    fn get_attested_chain(&mut self) -> Option<&mut dyn AttestedChain> {
        None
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
        let horizon = self.now + lead_time;
        let height = self.workload.get_eligible_height(horizon);
        let next_time = self.workload.eligible_times.get(height as usize);
        let block = (height > self.final_height).then(|| create_block_id(height));
        Ok((block, next_time.map(|time| *time - horizon)))
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        Ok((height <= parse_block_height(&hash.0)).then(|| create_block_id(height).hash))
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        Ok(Some(create_block_id(parse_block_height(&hash.0))))
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionResult> {
        let block_count = (parse_block_height(&pivot.0) - self.final_height) as u32;
        Ok(ExecutionResult { block_count, receipt_count: 0, receipts_root: Hash::ZERO })
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        Ok(parse_block_height(&hash.0) <= parse_block_height(&pivot.0))
    }
}

impl InclusionSource for LinearChain<'_> {
    fn count_stored_blocks(&self) -> u64 {
        0
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        Ok(None)
    }
}
