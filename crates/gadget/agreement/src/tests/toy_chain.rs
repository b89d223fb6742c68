//! A work chain whose blocks are a branch number and a height.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash, PublicKey, hash_value};
use pawl_store::StoreResult;

use pawl_finality::{
    BlockState, ExecutionResult, WorkChain,
    inclusion::{ChildBlock, Consumption, Exclusion, InclusionChain, InclusionSource, Resource},
    pivot_time::{AttestedChain, PivotChain},
};

/// The branch of blocks that no node holds.
pub const UNKNOWN_BRANCH: u8 = u8::MAX;

#[derive(Clone, Debug, Default)]
pub struct ToyChain {
    pub now: Duration,
    /// When the pivot block at height `index + 1` becomes eligible, in ascending order.
    pub eligible_times: Vec<Duration>,
    pub final_height: u64,
    /// The branch of the pivot chain. All branches share the blocks up to `fork_height`.
    pub branch: u8,
    pub fork_height: u64,
    pub max_block_count: Option<u64>,
    /// If set, a transaction is excluded, and the inclusion rules see the tip at this height.
    pub censored_tip_height: Option<u64>,
    pub durable_count: usize,
    pub double_signers: Vec<PublicKey>,
}

pub fn create_block(branch: u8, height: u64) -> BlockId {
    let mut hash = Hash([branch; 32]);
    hash.0[..8].copy_from_slice(&height.to_be_bytes());
    BlockId { height, hash }
}

fn parse_block(hash: &Hash) -> (u8, u64) {
    (hash.0[8], u64::from_be_bytes(*hash.0.first_chunk().unwrap()))
}

impl ToyChain {
    fn get_block(&self, branch: u8, height: u64) -> BlockId {
        create_block(if height <= self.fork_height { 0 } else { branch }, height)
    }

    fn count_eligible(&self) -> usize {
        self.eligible_times.partition_point(|time| *time <= self.now)
    }

    /// Panics unless `hash` is live or the checkpoint's pivot, as [`WorkChain`] requires.
    fn parse_pivot(&self, hash: &Hash) -> (u8, u64) {
        let is_live = matches!(self.get_block_state(hash), Ok(BlockState::Live { .. }));
        let is_checkpoint = self.get_block(self.branch, self.final_height).hash == *hash;
        assert!(is_live || is_checkpoint, "{hash} is not live");
        parse_block(hash)
    }
}

impl WorkChain for ToyChain {
    fn get_block_state(&self, hash: &Hash) -> StoreResult<BlockState> {
        let (branch, height) = parse_block(hash);
        let is_held = branch != UNKNOWN_BRANCH
            && height <= self.eligible_times.len() as u64
            && self.get_block(branch, height).hash == *hash;
        Ok(if !is_held {
            BlockState::Missing
        } else if height <= self.final_height {
            BlockState::NotLive
        } else if self.get_block(self.branch, height).hash == *hash {
            let remaining_delay = self.eligible_times[height as usize - 1].saturating_sub(self.now);
            BlockState::Live { height, remaining_delay }
        } else {
            BlockState::Live { height, remaining_delay: Duration::from_secs(180) }
        })
    }

    fn get_attested_chain(&mut self) -> Option<&mut dyn AttestedChain> {
        None
    }

    fn get_newest_eligible(&self) -> StoreResult<Option<BlockId>> {
        let height = self.count_eligible() as u64;
        Ok((height > self.final_height).then(|| self.get_block(self.branch, height)))
    }

    fn get_time_to_next_eligible(&self) -> StoreResult<Option<Duration>> {
        Ok(self.eligible_times.get(self.count_eligible()).map(|time| *time - self.now))
    }

    fn forecast_eligible(
        &self,
        lead_time: Duration,
    ) -> StoreResult<(Option<BlockId>, Option<Duration>)> {
        let count = self.eligible_times.partition_point(|time| *time <= self.now + lead_time);
        Ok((
            (count as u64 > self.final_height).then(|| self.get_block(self.branch, count as u64)),
            self.eligible_times.get(count).map(|time| *time - self.now - lead_time),
        ))
    }

    fn get_ancestor(&self, hash: &Hash, height: u64) -> StoreResult<Option<Hash>> {
        let (branch, own_height) = self.parse_pivot(hash);
        Ok((height <= own_height).then(|| self.get_block(branch, height).hash))
    }

    fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        let (branch, height) = self.parse_pivot(hash);
        let max_height = self.max_block_count.map_or(height, |count| self.final_height + count);
        Ok(Some(self.get_block(branch, height.min(max_height))))
    }

    fn execute(&mut self, pivot: &Hash) -> StoreResult<ExecutionResult> {
        let block_count = (self.parse_pivot(pivot).1 - self.final_height) as u32;
        Ok(ExecutionResult {
            block_count,
            receipt_count: 1,
            receipts_root: hash_value("toy", pivot),
        })
    }

    fn has_double_sign_evidence(&self, key: &PublicKey) -> StoreResult<bool> {
        Ok(self.double_signers.contains(key))
    }

    fn is_covered_by(&self, hash: &Hash, pivot: &Hash) -> StoreResult<bool> {
        assert_ne!(self.get_block_state(hash)?, BlockState::Missing);
        Ok(parse_block(hash).1 <= self.parse_pivot(pivot).1)
    }
}

impl InclusionSource for ToyChain {
    fn count_stored_blocks(&self) -> u64 {
        self.censored_tip_height.map_or(0, |_| self.now.as_secs())
    }

    fn open_inclusion_chain(&mut self) -> StoreResult<Option<Box<dyn InclusionChain + '_>>> {
        let heights =
            self.censored_tip_height.map(|it| (self.final_height, it.max(self.final_height)));
        Ok(heights.map(|heights| Box::new(CensoredChain(heights)) as _))
    }
}

/// Branch 0 between the heights of the checkpoint and the tip, which consumes nothing.
struct CensoredChain((u64, u64));

impl PivotChain for CensoredChain {
    fn get_confirmation_delay(&self) -> Duration {
        Duration::from_secs(180)
    }

    fn get_height_range(&self) -> (u64, u64) {
        self.0
    }

    fn get_timed_block(&self, height: u64) -> StoreResult<(BlockId, Duration)> {
        Ok((create_block(0, height), Duration::from_secs(60)))
    }
}

impl InclusionChain for CensoredChain {
    fn get_pivot_chain(&self) -> &dyn PivotChain {
        self
    }

    fn get_block_height(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        Ok(Some(parse_block(hash).1))
    }

    fn find_exclusion(&self, _: u64) -> StoreResult<Exclusion> {
        Ok(Exclusion {
            resources: vec![Resource { owner: [0; 32], index: 0 }.into()],
            ..Exclusion::default()
        })
    }

    fn list_pivot_resources(&self, _: u64) -> StoreResult<Vec<Resource>> {
        Ok(Vec::new())
    }

    fn list_children(&self, _: &Hash, _: usize) -> StoreResult<Vec<ChildBlock>> {
        Ok(Vec::new())
    }

    fn execute_side_block(&mut self, hash: &Hash) -> StoreResult<Consumption> {
        panic!("{hash} is no side block")
    }
}
