//! Limits a node's capacity while full checkpoints fall behind the blocks (rule S11).

use std::{mem, time::Duration};

/// A lag counts from this duration, and from `MIN_LAG_INTERVALS` times the last checkpoint's interval.
/// Slow votes alone cause a lag of about one interval.
const MIN_LAG: Duration = Duration::from_secs(10);
const MIN_LAG_INTERVALS: u32 = 3;
/// The fraction of the checkpoints' rate that new transactions get. The rest reduces the lag.
const ADMITTED_FRACTION: f64 = 0.75;

pub(crate) struct CheckpointSample {
    pub time: Duration,
    pub receipt_count: u32,
    /// `limits.max_checkpoint_transactions`.
    pub max_transaction_count: u32,
    /// For how long the first block above the checkpoint has been eligible.
    pub lag: Duration,
}

#[derive(Default)]
pub(crate) struct FinalityLimit {
    last_time: Duration,
    last_receipt_count: u64,
    /// The total interval and receipts of the newest consecutive checkpoints that were full and lagged.
    totals: Option<(Duration, u64)>,
}

impl FinalityLimit {
    pub fn record_checkpoint(&mut self, sample: CheckpointSample) {
        let interval = sample.time.saturating_sub(mem::replace(&mut self.last_time, sample.time));
        let receipt_count = u64::from(sample.receipt_count);
        // A checkpoint ends before an epoch that does not fit, and the next one holds that epoch.
        let pair_count = receipt_count + mem::replace(&mut self.last_receipt_count, receipt_count);
        let is_limiting = 4 * pair_count >= 3 * u64::from(sample.max_transaction_count)
            && sample.lag > MIN_LAG.max(interval * MIN_LAG_INTERVALS);
        let (duration, count) = self.totals.unwrap_or_default();
        self.totals = is_limiting.then_some((duration + interval, count + receipt_count));
    }

    /// Returns transactions per second, or infinity.
    pub fn get_max_rate(&self) -> f64 {
        self.totals.map_or(f64::INFINITY, |(duration, count)| {
            ADMITTED_FRACTION * count.max(1) as f64 / duration.as_secs_f64()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_full_checkpoints_with_a_lag_of_several_intervals_limit_the_rate() {
        let compute_rate = |(receipt_count, lag_s)| {
            let (mut limit, lag) = (FinalityLimit::default(), Duration::from_secs(lag_s));
            for time in [8, 16, 24].map(Duration::from_secs) {
                let max_transaction_count = 4096;
                limit.record_checkpoint(CheckpointSample {
                    time,
                    receipt_count,
                    max_transaction_count,
                    lag,
                });
            }
            limit.get_max_rate()
        };
        let rates = [(4000, 30), (4000, 20), (100, 3000)].map(compute_rate);
        assert_eq!(rates, [375.0, f64::INFINITY, f64::INFINITY]);
    }
}
