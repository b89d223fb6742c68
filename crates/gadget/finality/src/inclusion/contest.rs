//! Measures for how long two forks of similar weight have both grown. Rule I3.
//!
//! Under a balancing miner each signer's own pivot chain consumes every transaction, so none is late.

use std::time::Duration;

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    InclusionChain,
    fork::measure_close_forks,
    thresholds::{PROPOSER_DEPTH, Thresholds},
    tracker::Interval,
};

/// The contest time decreases by one part in this many of the time without a growing contest.
const DECAY_DIVISOR: u32 = 4;
/// The share of the stored blocks that raise the tip is averaged over about this many.
const AVERAGED_BLOCK_COUNT: f64 = 32.0;
/// Two close forks cause a greater share of other blocks, so the search is skipped below it.
const MIN_SIDE_SHARE: f64 = 0.3;

#[derive(Debug, Default)]
pub(super) struct ContestTimer {
    /// A moving average of the share of the stored blocks that did not raise the tip.
    side_share: f64,
    tip_height: Option<u64>,
    /// The result of the last search.
    side_block_count: usize,
    /// The contest counts as growing until this time.
    growth_end: Duration,
    contest_time: Duration,
}

impl ContestTimer {
    pub fn get_contest_time(&self) -> Duration {
        self.contest_time
    }

    /// Adds `elapsed`, and returns the number of blocks that it visited.
    pub fn advance_time(
        &mut self,
        chain: &dyn InclusionChain,
        base: (Hash, u64),
        thresholds: &Thresholds,
        (now, elapsed): (Duration, Interval),
    ) -> StoreResult<usize> {
        let mut visited_count = 0;
        let tip_height = chain.get_pivot_chain().get_height_range().1;
        if elapsed.block_count > 0 {
            let previous_height = self.tip_height.replace(tip_height).unwrap_or(tip_height);
            let gain = tip_height.saturating_sub(previous_height).min(elapsed.block_count);
            let share = 1.0 - gain as f64 / elapsed.block_count as f64;
            let weight = (elapsed.block_count as f64 / AVERAGED_BLOCK_COUNT).min(1.0);
            self.side_share += weight * (share - self.side_share);
            let mut side_block_count = 0;
            if self.side_share >= MIN_SIDE_SHARE {
                let min_count = thresholds.grace_lateness.block_count as usize;
                (side_block_count, visited_count) = measure_close_forks(chain, base, min_count)?;
            }
            if side_block_count > std::mem::replace(&mut self.side_block_count, side_block_count) {
                self.growth_end = now + thresholds.margin * PROPOSER_DEPTH;
            }
        }
        self.contest_time = match now < self.growth_end {
            true => self.contest_time + elapsed.duration,
            false => self.contest_time.saturating_sub(elapsed.duration / DECAY_DIVISOR),
        };
        Ok(visited_count)
    }
}
