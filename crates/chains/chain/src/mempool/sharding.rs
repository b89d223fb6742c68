//! Keeps concurrent miners from selecting the same transactions. Rule L16.
//!
//! A transaction that every block takes is repeated by each block that is found before the first one
//! has spread. While blocks are frequent and repeat each other, a new block takes only a random shard
//! of the senders. For each second that a transaction has waited, the shard count is halved.

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::Address;

use crate::ledger::ExecutionCounts;

/// Bounds the seconds that sharding adds to a wait, also if a miner repeats transactions on purpose.
const MAX_HALVINGS: usize = 4;
const MAX_SHARD_COUNT: u64 = (2 << MAX_HALVINGS) - 1;
/// With fewer shards, most transactions are in every shard before the first block takes them.
const MIN_SHARD_COUNT: u64 = 4;
/// Upper bound on `Sharding::min_age`.
const MAX_MIN_AGE: Duration = Duration::from_secs(2);
/// It falls by at most one part in this many of the elapsed time.
const MIN_AGE_DECAY_DIVISOR: u32 = 4;
/// From this minimum age the node is saturated, and shards without waiting for duplicates.
const SATURATED_MIN_AGE: Duration = Duration::from_millis(300);
/// The resolution of a transaction's age.
const MARK_INTERVAL: Duration = Duration::from_millis(100);
/// The shard count is revised after this many blocks and this long.
const WINDOW_BLOCKS: u64 = 32;
const WINDOW_DURATION: Duration = Duration::from_secs(2);
/// Below this many transactions per second, duplicates cost too little to be worth any wait.
const MIN_TRANSACTION_RATE: u64 = 200;
/// The shard count aims at one duplicate in this many effective transactions.
const TARGET_DUPLICATE_DIVISOR: u64 = 3;

/// What a saturated node leaves out of its blocks. Rule S11.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SelectionLimits {
    pub max_count: usize,
    /// A block takes no transaction that arrived less than this long ago.
    pub min_age: Duration,
}

impl SelectionLimits {
    pub const NONE: Self = Self { max_count: usize::MAX, min_age: Duration::ZERO };
}

#[derive(Default)]
struct Window {
    started_at: Duration,
    first_arrival_index: u64,
    counts: ExecutionCounts,
}

pub(super) struct Sharding {
    shard_count: u64,
    window: Option<Window>,
    max_count: usize,
    /// No block takes a younger transaction. The halvings count from this age.
    min_age: Duration,
    min_age_set_at: Duration,
    /// The greatest shard count that the block rate allows.
    max_shard_count: u64,
    /// The mempool's next sequence number at recent times, oldest first.
    marks: VecDeque<(Duration, u64)>,
}

/// The transactions that one block may take.
pub(super) struct ShardFilter {
    pub max_count: usize,
    shard_count: u64,
    multiplier: u64,
    /// Transactions below element `i` have waited for `i + 1` seconds beyond the minimum age.
    end_sequences: [u64; MAX_HALVINGS],
    /// Transactions below it have the minimum age.
    end_sequence: u64,
}

impl Default for Sharding {
    fn default() -> Self {
        Self {
            shard_count: 1,
            window: None,
            max_count: usize::MAX,
            min_age: Duration::ZERO,
            min_age_set_at: Duration::ZERO,
            max_shard_count: 1,
            marks: VecDeque::new(),
        }
    }
}

impl Sharding {
    /// The age falls slowly, or the next few blocks would all take the same released transactions.
    pub fn set_limits(
        &mut self,
        now: Duration,
        SelectionLimits { max_count, min_age }: SelectionLimits,
    ) {
        self.max_count = max_count;
        let max_decrease =
            (now - mem::replace(&mut self.min_age_set_at, now)) / MIN_AGE_DECAY_DIVISOR;
        self.min_age = min_age.clamp(self.min_age.saturating_sub(max_decrease), MAX_MIN_AGE);
    }

    /// Records that the transactions below `next_sequence` arrived by `now`.
    pub fn advance_time(&mut self, now: Duration, next_sequence: u64) {
        if self.marks.back().is_none_or(|(time, _)| *time + MARK_INTERVAL <= now) {
            self.marks.push_back((now, next_sequence));
        }
        let max_age = MAX_MIN_AGE + Duration::from_secs(MAX_HALVINGS as u64);
        while self.marks.get(1).is_some_and(|(time, _)| *time + max_age <= now) {
            self.marks.pop_front();
        }
    }

    /// Adds the `counts` of newly executed blocks to the window, and revises the shard count at its
    /// end. `arrival_index` is the number of blocks that have ever arrived.
    pub fn record_execution(&mut self, now: Duration, arrival_index: u64, counts: ExecutionCounts) {
        let next_window =
            Window { started_at: now, first_arrival_index: arrival_index, ..Window::default() };
        let Some(window) = &mut self.window else {
            // The first execution after a start is of old blocks.
            self.window = Some(next_window);
            return;
        };
        window.counts.effective_count += counts.effective_count;
        window.counts.duplicate_count += counts.duplicate_count;
        let (duration, block_count) =
            (now - window.started_at, arrival_index - window.first_arrival_index);
        if block_count < WINDOW_BLOCKS || duration < WINDOW_DURATION {
            return;
        }
        let ExecutionCounts { effective_count, duplicate_count } =
            mem::replace(window, next_window).counts;
        let compute_rate = |count: u64| count * 1000 / duration.as_millis() as u64;
        let needed_count =
            TARGET_DUPLICATE_DIVISOR * self.shard_count * duplicate_count / effective_count.max(1);
        // Each shard gets at least one block per second.
        let max_count = compute_rate(block_count).min(MAX_SHARD_COUNT);
        self.max_shard_count = if max_count < MIN_SHARD_COUNT { 1 } else { max_count };
        let mut shard_count = needed_count.min(max_count);
        if shard_count < MIN_SHARD_COUNT || compute_rate(effective_count) < MIN_TRANSACTION_RATE {
            shard_count = 1;
        }
        if mem::replace(&mut self.shard_count, shard_count) != shard_count {
            tracing::debug!(
                shard_count,
                effective_count,
                duplicate_count,
                "changed the shard count"
            );
        }
    }

    /// Returns the filter for one block. `seed` is random, and selects the shard.
    pub fn create_filter(&self, now: Duration, seed: u64) -> ShardFilter {
        let find_sequence = |age: Duration| {
            self.marks.iter().rfind(|(time, _)| *time + age <= now).map_or(0, |mark| mark.1)
        };
        let end_sequences = std::array::from_fn(|index| {
            find_sequence(self.min_age + Duration::from_secs(index as u64 + 1))
        });
        let end_sequence =
            if self.min_age.is_zero() { u64::MAX } else { find_sequence(self.min_age) };
        let is_saturated = self.min_age >= SATURATED_MIN_AGE;
        ShardFilter {
            max_count: self.max_count,
            shard_count: if is_saturated { self.max_shard_count } else { self.shard_count },
            multiplier: seed | 1,
            end_sequences,
            end_sequence,
        }
    }
}

impl ShardFilter {
    pub fn has_min_age(&self, sequence: u64) -> bool {
        sequence < self.end_sequence
    }

    /// Multiplicative hashing: the product of two odd numbers, one of them random, is uniform.
    pub fn hash_sender(&self, sender: &Address) -> u64 {
        let prefix = u64::from_le_bytes(*sender.0.first_chunk().expect("an address has 32 bytes"));
        (prefix | 1).wrapping_mul(self.multiplier)
    }

    /// Returns the order of a transaction among those of its rank, or `None` if it is outside the
    /// shard. With shards that order is random, so that full blocks differ too.
    pub fn find_shard_position(&self, sender: &Address, sequence: u64) -> Option<u64> {
        if self.shard_count == 1 {
            return Some(0);
        }
        let halving_count = self.end_sequences.iter().filter(|end| sequence < **end).count();
        let hash = self.hash_sender(sender);
        hash.checked_mul((self.shard_count >> halving_count).max(1)).map(|_| hash >> halving_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimum_age_is_bounded_and_falls_slowly() {
        let mut sharding = Sharding::default();
        // One transaction arrives per mark.
        let mut count_excluded = |sequence: u64, min_age| {
            let now = MARK_INTERVAL * sequence as u32;
            sharding.advance_time(now, sequence);
            sharding.set_limits(now, SelectionLimits { min_age, ..SelectionLimits::NONE });
            let filter = sharding.create_filter(now, 1);
            (0..sequence).filter(|it| !filter.has_min_age(*it)).count()
        };
        assert_eq!((0..=50).map(|it| count_excluded(it, Duration::MAX)).max(), Some(20));
        let counts = Vec::from_iter((51..=130).map(|it| count_excluded(it, Duration::ZERO)));
        assert_eq!([counts[39], counts[79]], [10, 0]);
    }
}
