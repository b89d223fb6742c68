//! Keeps concurrent miners from selecting the same transactions. Rule L16.
//!
//! A transaction that every block takes is repeated by each block that is found before the first one
//! has spread. While that is more than one block on average, a new block takes only a random shard
//! of the senders, and every transaction that has waited for [`MAX_DEFERRAL`].

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::Address;

use crate::ledger::ExecutionCounts;

/// Bounds what sharding adds to a transaction's wait, also if a miner repeats transactions on purpose.
const MAX_DEFERRAL: Duration = Duration::from_secs(3);
/// The resolution of a transaction's age.
const MARK_INTERVAL: Duration = Duration::from_millis(100);
/// The shard count is revised after this many blocks and this long.
const WINDOW_BLOCKS: u64 = 32;
const WINDOW_DURATION: Duration = Duration::from_secs(2);
/// Below this many transactions per second, duplicates cost too little to be worth any wait.
const MIN_TRANSACTION_RATE: u64 = 200;
/// The shard count aims at one duplicate in this many effective transactions.
const TARGET_DUPLICATE_DIVISOR: u64 = 3;

pub(super) struct Sharding {
    shard_count: u64,
    window: ExecutionCounts,
    window_started_at: Duration,
    /// The mempool's next sequence number at recent times, oldest first.
    marks: VecDeque<(Duration, u64)>,
    /// Transactions below this sequence number have waited for `MAX_DEFERRAL`.
    overdue_sequence: u64,
}

/// The transactions that one block may take.
pub(super) struct ShardFilter {
    shard_count: u64,
    multiplier: u64,
    overdue_sequence: u64,
}

impl Default for Sharding {
    fn default() -> Self {
        Self {
            shard_count: 1,
            window: ExecutionCounts::default(),
            window_started_at: Duration::ZERO,
            marks: VecDeque::new(),
            overdue_sequence: 0,
        }
    }
}

impl Sharding {
    /// Records that the transactions below `next_sequence` arrived by `now`.
    pub fn advance_time(&mut self, now: Duration, next_sequence: u64) {
        if self.marks.back().is_none_or(|(time, _)| *time + MARK_INTERVAL <= now) {
            self.marks.push_back((now, next_sequence));
        }
        while let Some((_, sequence)) = self.marks.pop_front_if(|(it, _)| *it + MAX_DEFERRAL <= now)
        {
            self.overdue_sequence = sequence;
        }
    }

    /// Adds newly executed blocks to the window, and revises the shard count at its end.
    pub fn record_blocks(&mut self, now: Duration, counts: ExecutionCounts) {
        self.window.block_count += counts.block_count;
        self.window.effective_count += counts.effective_count;
        self.window.duplicate_count += counts.duplicate_count;
        let duration = now - self.window_started_at;
        if self.window.block_count < WINDOW_BLOCKS || duration < WINDOW_DURATION {
            return;
        }
        self.window_started_at = now;
        let ExecutionCounts { block_count, effective_count, duplicate_count } =
            mem::take(&mut self.window);
        let unsharded_duplicate_count = self.shard_count * duplicate_count;
        let mut shard_count = 1;
        if effective_count >= MIN_TRANSACTION_RATE * duration.as_secs()
            && unsharded_duplicate_count > effective_count
        {
            // With more shards than this, many transactions become overdue, and every block takes those.
            let max_count =
                u128::from(block_count) * MAX_DEFERRAL.as_millis() / (2 * duration.as_millis());
            let needed_count =
                TARGET_DUPLICATE_DIVISOR * unsharded_duplicate_count / effective_count;
            shard_count = needed_count.min(max_count as u64).max(1);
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
    pub fn create_filter(&self, seed: u64) -> ShardFilter {
        let Self { shard_count, overdue_sequence, .. } = *self;
        ShardFilter { shard_count, multiplier: seed | 1, overdue_sequence }
    }
}

impl ShardFilter {
    pub fn accepts(&self, sender: &Address, sequence: u64) -> bool {
        let prefix = u64::from_le_bytes(*sender.0.first_chunk().expect("an address has 32 bytes"));
        // Multiplicative hashing: the product of two odd numbers, one of them random, is uniform.
        let hash = (prefix | 1).wrapping_mul(self.multiplier);
        sequence < self.overdue_sequence || hash <= u64::MAX / self.shard_count
    }
}
