//! Decides between pushing batches and announcing them (rules S3 and S5).

use std::{mem, time::Duration};

use crate::gossip::BATCH_RETENTION;

/// Longer than two ticks, so that one quiet second does not change the mode.
const HIGH_RATE_RETENTION: Duration = Duration::from_secs(3);
/// A link may be sent this many whole transactions a second, or `max_push_rate` if that is more.
const MIN_LINK_PUSH_RATE: usize = 256;

/// The rate at which transactions from all sources enter the mempool.
pub(crate) struct TransactionRate {
    max_push_rate: usize,
    /// The time and the mempool's insertion count at the last tick.
    last_sample: (Duration, u64),
    /// The last tick at which the rate was at least `max_push_rate`.
    exceeded_at: Option<Duration>,
}

impl TransactionRate {
    pub fn new(max_push_rate: usize, now: Duration) -> Self {
        Self { max_push_rate, last_sample: (now, 0), exceeded_at: None }
    }

    pub fn record_sample(&mut self, now: Duration, insertion_count: u64) {
        let (time, count) = mem::replace(&mut self.last_sample, (now, insertion_count));
        let min_count = self.max_push_rate as f64 * (now - time).as_secs_f64();
        if now > time && (insertion_count - count) as f64 >= min_count {
            self.exceeded_at = Some(now);
        }
    }

    pub fn is_high(&self) -> bool {
        self.exceeded_at.is_some_and(|time| self.last_sample.0 < time + HIGH_RATE_RETENTION)
    }

    /// Returns whether `transaction_count` transactions for one link are sent whole.
    pub fn allows_push(&self, transaction_count: usize) -> bool {
        !self.is_high() && transaction_count <= self.max_push_rate
    }

    /// Returns the part of a link's time that a push of `transaction_count` transactions takes. No window limits
    /// pushes, and a burst precedes the sample that shows a high rate.
    pub fn compute_push_time(&self, transaction_count: usize) -> Duration {
        Duration::from_secs_f64(
            transaction_count as f64 / self.max_push_rate.max(MIN_LINK_PUSH_RATE) as f64,
        )
    }

    /// Returns whether this node probably holds many transactions of the blocks that it lacks.
    pub fn was_recently_high(&self) -> bool {
        self.exceeded_at.is_some_and(|time| self.last_sample.0 < time + BATCH_RETENTION)
    }
}
