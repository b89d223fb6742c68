//! Decides between sending whole transactions and sending short ids (rules S3 and S5).

use std::{mem, time::Duration};

/// Longer than two ticks, so that one quiet second does not change the mode.
const HIGH_RATE_RETENTION: Duration = Duration::from_secs(3);
/// How long the transactions of a stored block can be found by short id.
const SHORT_ID_RETENTION: Duration = Duration::from_secs(30);

/// A link may be sent this many whole transactions a second, or `max_push_rate` if that is more.
const MIN_LINK_PUSH_RATE: usize = 256;
/// A burst may exceed a push rate by this much time's worth of it. Announcing a burst would multiply every
/// node's frames when it has the most work (`journal/gossip-bursts.md`).
pub(crate) const PUSH_BURST_DURATION: Duration = Duration::from_secs(2);

/// The rate at which transactions from all sources enter the mempool.
pub(crate) struct TransactionRate {
    max_push_rate: usize,
    /// The time and the mempool's insertion count at the last tick.
    last_sample: (Duration, u64),
    /// The level of a leaky bucket of insertions, which drains at `max_push_rate` and holds one burst.
    /// It starts full, since a node that starts does not know the recent rate.
    excess_count: f64,
    /// The last tick at which that bucket was full.
    exceeded_at: Option<Duration>,
}

impl TransactionRate {
    pub fn new(max_push_rate: usize, now: Duration) -> Self {
        let excess_count = max_push_rate as f64 * PUSH_BURST_DURATION.as_secs_f64();
        Self { max_push_rate, last_sample: (now, 0), excess_count, exceeded_at: None }
    }

    pub fn record_sample(&mut self, now: Duration, insertion_count: u64) {
        let (time, count) = mem::replace(&mut self.last_sample, (now, insertion_count));
        let [drained_count, burst_count] = [now - time, PUSH_BURST_DURATION]
            .map(|duration| self.max_push_rate as f64 * duration.as_secs_f64());
        let excess_count = self.excess_count + (insertion_count - count) as f64 - drained_count;
        self.excess_count = excess_count.clamp(0.0, burst_count);
        if now > time && excess_count >= burst_count {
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
        self.exceeded_at.is_some_and(|time| self.last_sample.0 < time + SHORT_ID_RETENTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the rate is high after each second, which has the next of `insertion_counts`.
    fn classify_seconds<const N: usize>(insertion_counts: [u64; N]) -> [bool; N] {
        let (mut rate, mut now, mut total_count) =
            (TransactionRate::new(100, Duration::ZERO), Duration::ZERO, 0);
        insertion_counts.map(|count| {
            (now, total_count) = (now + Duration::from_secs(1), total_count + count);
            rate.record_sample(now, total_count);
            rate.is_high()
        })
    }

    #[test]
    fn bursts_within_the_mean_rate_are_pushed() {
        assert_eq!(classify_seconds([0, 0, 250, 50, 50, 50, 250, 50]), [false; 8]);
    }

    #[test]
    fn sustained_excess_makes_the_rate_high() {
        assert_eq!(classify_seconds([0, 150, 150, 150]), [false, false, true, true]);
    }

    #[test]
    fn flood_is_announced_from_its_first_second_until_3_s_after_its_last() {
        assert_eq!(classify_seconds([9000, 9000, 50, 50, 50]), [true, true, true, true, false]);
    }
}
