//! Keeps concurrent miners from selecting the same transactions. Rule L16.
//!
//! A transaction that every block takes is repeated by each block that is found before the first one
//! has spread. So the senders lie on a ring, which the miners divide by their shares of the recent
//! blocks. A miner knows its own blocks at once, and repeats nothing of its own range. Its *shard* is
//! that range, widened as far as the concurrency of blocks allows, which shortens the wait.
//!
//! With more ready transactions than a block holds, a repeat takes the space of another transaction. The
//! shards then narrow, and a block fills its free space from the shards whose miners fall behind.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::Address;

use super::selection::{BlockPlan, MIN_TRANSACTION_BYTES};
use crate::dag::{BlockRates, BlockReader};

/// The shards are so narrow that a transaction is repeated this often on average.
const TARGET_REPEAT_COUNT: f64 = 0.5;
/// A saturated node's block has room for this many copies of its limit. Repeats cost every node time, which makes
/// more blocks concurrent, so without a bound miners that lag would keep the nodes saturated by themselves.
const MAX_COPY_COUNT: f64 = 3.0;
/// Bodies that carry fewer transactions per second cost too little to be worth any wait.
const MIN_BODY_RATE: f64 = 512.0;
/// Upper bound on the mean time until a block has a given sender in its shard.
const MAX_MEAN_WAIT: Duration = Duration::from_secs(1);
/// Blocks count as rare up to the first of these blocks per second, and as frequent from the second.
const FREQUENT_BLOCK_RATES: (f64, f64) = (2.0, 6.0);
/// Every block takes a transaction that has waited this long beyond the minimum age. That bounds the
/// wait also if a miner ignores its range, or forks on purpose.
const MAX_WAIT: Duration = Duration::from_secs(4);
/// A transaction that has waited this long is *stale*: an overload at the backlog limit does not explain its wait.
const STALE_AGE: Duration = Duration::from_secs(30);
/// Free space is filled with no transaction that has waited less than this beyond the minimum age.
const MIN_FILLER_WAIT: Duration = Duration::from_secs(1);
/// A full block is this many times as likely to take a sender of its shard as an overdue other one.
const SHARD_WEIGHT: u64 = 32;
/// Upper bound on `SelectionLimits::min_age`.
const MAX_MIN_AGE: Duration = Duration::from_secs(2);
/// The resolution of a transaction's age.
const MARK_INTERVAL: Duration = Duration::from_millis(100);
/// The length of the ring in the unit of a sender's position.
const RING_LENGTH: f64 = u64::MAX as f64;

/// What a saturated node leaves out of its blocks. Rule S11.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SelectionLimits {
    /// The transactions that a block adds to those of concurrent blocks, on average.
    pub max_count: usize,
    /// A block takes no transaction that arrived less than this long ago.
    pub min_age: Duration,
}

impl SelectionLimits {
    pub const NONE: Self = Self { max_count: usize::MAX, min_age: Duration::ZERO };
}

/// What distinguishes the selection of one block from that of others.
#[derive(Clone, Copy, Debug)]
pub struct MinerIdentity {
    /// That of all headers of this miner.
    pub miner_tag: u32,
    /// Random for each block.
    pub seed: u64,
}

pub(super) struct Sharding {
    limits: SelectionLimits,
    /// The mempool's next sequence number at recent times, oldest first.
    marks: VecDeque<(Duration, u64)>,
}

/// In the order in which a block takes them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ShardClass {
    /// In the block's shard, or overdue.
    Member,
    Filler,
}

/// The transactions that one block may take.
pub(super) struct ShardFilter {
    pub max_count: usize,
    /// The first position of the shard, and the distance to its last.
    start: u64,
    width: u64,
    multiplier: u64,
    /// Transactions below it have the minimum age.
    end_sequence: u64,
    /// Transactions below it may fill the space that the shard leaves.
    filler_sequence: u64,
    /// Transactions below it are in every shard.
    pub overdue_sequence: u64,
    stale_sequence: u64,
}

impl Default for Sharding {
    fn default() -> Self {
        Self { limits: SelectionLimits::NONE, marks: VecDeque::new() }
    }
}

/// Returns 0 for rare blocks, which repeat too little to be sharded, up to 1 for frequent ones.
fn compute_frequency_weight(rates: BlockRates) -> f64 {
    let (min_rate, full_rate) = FREQUENT_BLOCK_RATES;
    ((rates.blocks_per_second - min_rate) / (full_rate - min_rate)).clamp(0.0, 1.0)
}

/// Returns the ratio of the ring to a shard. The ready transactions fill `backlog_blocks` blocks, at least 1.
fn compute_shard_count(rates: BlockRates, ready_count: usize, backlog_blocks: f64) -> f64 {
    let BlockRates { blocks_per_second, concurrent_block_count, empty_share } = rates;
    // An empty block repeats nothing, and takes no shard. A censor's blocks must not narrow those of the others.
    let unsharded_body_rate = blocks_per_second * (1.0 - empty_share) * ready_count as f64;
    (concurrent_block_count * backlog_blocks / TARGET_REPEAT_COUNT)
        .min(blocks_per_second * MAX_MEAN_WAIT.as_secs_f64() * compute_frequency_weight(rates))
        .min(unsharded_body_rate / MIN_BODY_RATE)
        .max(1.0)
}

impl Sharding {
    pub fn set_limits(&mut self, limits: SelectionLimits) {
        self.limits = SelectionLimits { min_age: limits.min_age.min(MAX_MIN_AGE), ..limits };
    }

    /// Records that the transactions below `next_sequence` arrived by `now`.
    pub fn advance_time(&mut self, now: Duration, next_sequence: u64) {
        if self.marks.back().is_none_or(|(time, _)| *time + MARK_INTERVAL <= now) {
            self.marks.push_back((now, next_sequence));
        }
        while self.marks.get(1).is_some_and(|(time, _)| *time + STALE_AGE <= now) {
            self.marks.pop_front();
        }
    }

    /// Returns the sequence number below which transactions have `age` at `now`.
    fn find_sequence(&self, now: Duration, age: Duration) -> u64 {
        if age.is_zero() {
            return u64::MAX;
        }
        self.marks.iter().rfind(|(time, _)| *time + age <= now).map_or(0, |mark| mark.1)
    }

    /// Returns the sequence number below which transactions are in every shard at `now`.
    pub fn find_overdue_sequence(&self, now: Duration) -> u64 {
        self.find_sequence(now, self.limits.min_age + MAX_WAIT)
    }

    /// Returns the filter for one block, which chooses among `ready_count` transactions.
    pub fn create_filter(
        &self,
        dag: &dyn BlockReader,
        plan: &BlockPlan,
        ready_count: usize,
    ) -> ShardFilter {
        let (now, rates, share) = (dag.get_time(), plan.rates, &plan.miner_share);
        let body_capacity = dag.get_parameters().limits.max_block_transaction_bytes as usize
            / MIN_TRANSACTION_BYTES;
        // A saturated node's blocks are short of its time, and not of space.
        let backlog_blocks = match self.limits.max_count >= body_capacity {
            true => (ready_count as f64 / body_capacity as f64).max(1.0),
            false => 1.0,
        };
        let shard_count = compute_shard_count(rates, ready_count, backlog_blocks);
        let filler_wait = MAX_WAIT.div_f64(backlog_blocks).max(MIN_FILLER_WAIT);
        let width = ((share.end - share.start).max(1.0 / shard_count) * RING_LENGTH) as u64;
        let center = (share.start.midpoint(share.end) * RING_LENGTH) as u64;
        let SelectionLimits { max_count, min_age } = self.limits;
        let copy_count = MAX_COPY_COUNT.min(1.0 + rates.concurrent_block_count / shard_count);
        ShardFilter {
            max_count: plan.max_count.min((max_count as f64 * copy_count) as usize),
            start: center.wrapping_sub(width / 2),
            width,
            multiplier: plan.seed | 1,
            end_sequence: self.find_sequence(now, min_age),
            filler_sequence: self.find_sequence(now, min_age + filler_wait),
            overdue_sequence: self.find_overdue_sequence(now),
            stale_sequence: self.find_sequence(now, STALE_AGE),
        }
    }
}

fn get_position(sender: &Address) -> u64 {
    u64::from_le_bytes(*sender.0.first_chunk().expect("an address has 32 bytes"))
}

impl ShardFilter {
    pub fn is_sharded(&self) -> bool {
        self.width < u64::MAX
    }

    /// Returns the class of the transaction of `sender` that has `sequence`, if the block may take it.
    pub fn classify_transaction(&self, sender: &Address, sequence: u64) -> Option<ShardClass> {
        if sequence < self.overdue_sequence
            || sequence < self.end_sequence && self.contains_sender(sender)
        {
            Some(ShardClass::Member)
        } else {
            (sequence < self.filler_sequence).then_some(ShardClass::Filler)
        }
    }

    fn contains_sender(&self, sender: &Address) -> bool {
        get_position(sender).wrapping_sub(self.start) <= self.width
    }

    /// Returns the factor of the rank of the transaction with `sequence`, which follows the next one of `sender`.
    /// A stale one has none, which bounds what the range of a miner that censors loses.
    pub fn get_rank_factor(&self, sender: &Address, sequence: u64) -> u64 {
        if sequence < self.stale_sequence || self.contains_sender(sender) {
            1
        } else {
            SHARD_WEIGHT
        }
    }

    /// Returns a random key by which a block orders the senders. It favors those of the shard, so that
    /// full blocks differ also in their overdue transactions.
    pub fn draw_order(&self, sender: &Address) -> u64 {
        // Multiplicative hashing: the product of two odd numbers, one of them random, is uniform.
        let hash = (get_position(sender) | 1).wrapping_mul(self.multiplier);
        if self.contains_sender(sender) { hash / SHARD_WEIGHT } else { hash }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimum_age_is_bounded() {
        let mut sharding = Sharding::default();
        sharding.set_limits(SelectionLimits { min_age: Duration::MAX, ..SelectionLimits::NONE });
        // One transaction arrives per mark.
        (0..=50).for_each(|index| sharding.advance_time(MARK_INTERVAL * index, index.into()));
        assert_eq!(sharding.find_sequence(MARK_INTERVAL * 50, sharding.limits.min_age), 30);
    }
}
