//! The newest live blocks, from which a node estimates how fast blocks spread and who mines them.

use std::{collections::VecDeque, ops::Range, time::Duration};

use super::record::Index;

/// The miners' shares are those of this many blocks: 20 KiB.
const SHARE_BLOCK_COUNT: usize = 512;
/// The rates are those of up to this many blocks, and are unknown below a quarter of them.
const RATE_BLOCK_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, Default)]
pub struct BlockRates {
    pub blocks_per_second: f64,
    /// The mean number of blocks that are found while one block spreads.
    pub concurrent_block_count: f64,
    /// The fraction of the blocks that have no transactions, if the next one has some.
    pub empty_share: f64,
}

pub(super) struct Arrival {
    pub index: Index,
    pub time: Duration,
    pub miner_tag: u32,
    pub is_empty: bool,
    /// That of the pivot tip after the arrival.
    pub tip_height: u64,
}

#[derive(Default)]
pub(super) struct Arrivals(VecDeque<Arrival>);

impl Arrivals {
    pub fn record_arrival(&mut self, arrival: Arrival) {
        if self.0.len() == SHARE_BLOCK_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(arrival);
    }

    /// Yields the blocks, newest first.
    pub fn iter_newest_indexes(&self) -> impl Iterator<Item = Index> {
        self.0.iter().rev().map(|arrival| arrival.index)
    }

    /// Divides 0 to 1 among the miners in the order of their tags, by their shares of the blocks, and
    /// returns the range of `miner_tag`.
    pub fn compute_share(&self, miner_tag: u32) -> Range<f64> {
        let compute_fraction = |count: usize| count as f64 / self.0.len().max(1) as f64;
        compute_fraction(self.0.iter().filter(|it| it.miner_tag < miner_tag).count())
            ..compute_fraction(self.0.iter().filter(|it| it.miner_tag <= miner_tag).count())
    }

    pub fn estimate_rates(&self, now: Duration) -> Option<BlockRates> {
        let last_index = self.0.len().checked_sub(1)?;
        let block_count = last_index.min(RATE_BLOCK_COUNT);
        let (first, last) = (&self.0[last_index - block_count], &self.0[last_index]);
        // Of the blocks that do not know each other, one adds a height.
        let height_count = last.tip_height.saturating_sub(first.tip_height).max(1);
        let empty_count = self.0.iter().rev().take(block_count).filter(|it| it.is_empty).count();
        (block_count >= RATE_BLOCK_COUNT / 4 && now > first.time).then(|| BlockRates {
            blocks_per_second: block_count as f64 / (now - first.time).as_secs_f64(),
            concurrent_block_count: (block_count as f64 / height_count as f64 - 1.0).max(0.0),
            empty_share: empty_count as f64 / (block_count + 1) as f64,
        })
    }
}
