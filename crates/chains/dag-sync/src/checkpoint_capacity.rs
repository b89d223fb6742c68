//! Keeps blocks and the backlog within the rate at which checkpoints make transactions final (rule S19).
//!
//! The rate follows from the duration of recent heights, whether or not their checkpoints were full. So
//! the limit applies one confirmation delay before an overload reaches the checkpoints, and the backlog
//! of a pause does not affect it.

use std::{collections::VecDeque, mem, time::Duration};

use pawl_certificate::Checkpoint;
use pawl_chain::dag::Dag;
use pawl_finality::pivot_time::PivotChain;
use pawl_store::StoreResult;

/// The part of the capacity that blocks use. The rest drains a lag.
const UTILIZATION: f64 = 0.9;
/// The estimate uses the newest heights that took this long together, and at most `MAX_SAMPLE_COUNT`.
const SAMPLE_TIME: Duration = Duration::from_secs(10);
const MAX_SAMPLE_COUNT: usize = 32;
/// A height is a pause if it took this long, and `PAUSE_FACTOR` times as long as the previous one.
const MIN_PAUSE: Duration = Duration::from_secs(4);
const PAUSE_FACTOR: u32 = 4;
/// Blocks may run ahead of the rate by the transactions of this time, or of one checkpoint.
const BURST_TIME: Duration = Duration::from_secs(4);
/// A block may always take one part in this many of its share of the rate, whatever other miners do.
const MIN_BLOCK_DIVISOR: f64 = 4.0;
/// The backlog may hold this many bursts.
const BACKLOG_BURST_COUNT: f64 = 2.0;

#[derive(Clone, Copy)]
struct HeightSample {
    /// From when the parent was executed and a block was eligible, until the execution.
    duration: Duration,
    /// The receipts of a checkpoint that had no space for the next epoch.
    full_receipt_count: Option<u32>,
}

#[derive(Default)]
pub(crate) struct CheckpointCapacity {
    /// Newest first.
    samples: VecDeque<HeightSample>,
    previous_duration: Duration,
    finalized_at: Duration,
    /// The `max_checkpoint_transactions` of the newest checkpoint.
    checkpoint_limit: f64,
    /// Transactions per second, once a height has been measured.
    rate: Option<f64>,
    /// A leaky bucket of the transactions that have taken effect in the latest state.
    excess_count: f64,
    execution_count: u64,
    updated_at: Duration,
}

impl CheckpointCapacity {
    /// Takes the next `checkpoint`, before `dag` makes it final.
    pub fn measure_height(&mut self, dag: &Dag, checkpoint: &Checkpoint) -> StoreResult<()> {
        let (now, parameters) = (dag.get_time(), dag.get_parameters());
        let interval = now - mem::replace(&mut self.finalized_at, now);
        let pivot_time = dag.get_oldest_pivot_time()?.unwrap_or_default();
        let duration = interval.min(pivot_time.saturating_sub(parameters.get_confirmation_delay()));
        let is_full = match dag.get_pivot_hash(checkpoint.pivot_height + 1)? {
            Some(next) => dag.limit_checkpoint(&next)? == Some(checkpoint.get_pivot()),
            None => false,
        };
        let full_receipt_count = is_full.then_some(checkpoint.receipt_count);
        let limit = parameters.limits.max_checkpoint_transactions;
        self.record_height(HeightSample { duration, full_receipt_count }, limit);
        Ok(())
    }

    fn record_height(&mut self, sample: HeightSample, checkpoint_limit: u32) {
        let previous_duration = mem::replace(&mut self.previous_duration, sample.duration);
        if sample.duration >= MIN_PAUSE.max(PAUSE_FACTOR * previous_duration) {
            return;
        }
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let (mut duration, mut transaction_count, mut height_count) = (Duration::ZERO, 0.0, 0.0);
        for sample in &self.samples {
            if duration < SAMPLE_TIME {
                duration += sample.duration;
                transaction_count +=
                    f64::from(sample.full_receipt_count.unwrap_or(checkpoint_limit));
                height_count += 1.0;
            }
        }
        self.checkpoint_limit = checkpoint_limit.into();
        // Two full checkpoints hold more than the limit, unless a miner adds transactions without effect.
        let transaction_count =
            f64::max(transaction_count, height_count * self.checkpoint_limit / 2.0);
        self.rate =
            (!duration.is_zero()).then(|| UTILIZATION * transaction_count / duration.as_secs_f64());
    }

    /// `execution_count` transactions have taken effect in the latest state since the start.
    pub fn record_executions(&mut self, now: Duration, execution_count: u64) {
        let added_count =
            execution_count - mem::replace(&mut self.execution_count, execution_count);
        let interval = now - mem::replace(&mut self.updated_at, now);
        self.excess_count = self.rate.map_or(0.0, |rate| {
            let remaining_count = (self.excess_count - rate * interval.as_secs_f64()).max(0.0);
            // The bound forgets the blocks of a partition or an outage, which arrive at once.
            (remaining_count + added_count as f64).min(2.0 * self.compute_burst(rate))
        });
    }

    fn compute_burst(&self, rate: f64) -> f64 {
        (rate * BURST_TIME.as_secs_f64()).max(self.checkpoint_limit)
    }

    /// Returns the most transactions of a new block.
    pub fn compute_block_limit(&self, block_interval: Duration) -> usize {
        self.rate.map_or(usize::MAX, |rate| {
            let min_count = rate * block_interval.as_secs_f64() / MIN_BLOCK_DIVISOR;
            (self.compute_burst(rate) - self.excess_count).max(min_count).ceil() as usize
        })
    }

    /// Returns the backlog from which clients are refused.
    pub fn compute_backlog_limit(&self) -> usize {
        self.rate
            .map_or(usize::MAX, |rate| (BACKLOG_BURST_COUNT * self.compute_burst(rate)) as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: u32 = 5000;

    fn record_heights(capacity: &mut CheckpointCapacity, heights: &[(f64, Option<u32>)]) {
        for &(duration_s, full_receipt_count) in heights {
            let duration = Duration::from_secs_f64(duration_s);
            capacity.record_height(HeightSample { duration, full_receipt_count }, LIMIT);
        }
    }

    #[test]
    fn pause_does_not_lower_the_rate_and_slow_heights_do() {
        let mut capacity = CheckpointCapacity::default();
        record_heights(&mut capacity, &[(1.0, None), (60.0, Some(LIMIT)), (1.0, None)]);
        assert_eq!(capacity.rate, Some(4500.0));
        record_heights(&mut capacity, &[(10.0, None), (10.0, Some(4000))]);
        assert_eq!(capacity.rate, Some(360.0));
    }

    #[test]
    fn checkpoints_that_are_full_of_skipped_transactions_at_most_halve_the_rate() {
        let mut capacity = CheckpointCapacity::default();
        record_heights(&mut capacity, &[(1.0, Some(0)); 20]);
        assert_eq!(capacity.rate, Some(2250.0));
    }

    #[test]
    fn blocks_of_an_outage_limit_new_blocks_for_at_most_two_bursts() {
        let (mut capacity, interval) = (CheckpointCapacity::default(), Duration::from_secs(1));
        record_heights(&mut capacity, &[(1.0, None)]);
        capacity.record_executions(Duration::ZERO, 1_000_000);
        assert_eq!(capacity.compute_block_limit(interval), 1125);
        capacity.record_executions(2 * BURST_TIME, 1_000_000);
        assert_eq!(capacity.compute_block_limit(interval), 18_000);
    }
}
