//! When a member asks further collectors.
//!
//! A late answer does not show whether its collector is faulty or all members are overloaded. In an
//! overload each further collector adds to the cause, so hedges back off while no collector is fast.
//! A faulty collector cannot cause that: an honest one answers the hedge in time.

use std::time::Duration;

/// A collector's answer is overdue after this long. It covers one batch interval and two round trips.
const MIN_COLLECTOR_TIMEOUT: Duration = Duration::from_millis(1100);
/// Below the timeout, so that the backoff lasts while the answers take about as long as that.
const MAX_TIMELY_DURATION: Duration = Duration::from_millis(900);
/// After this many doublings a batch expires before it is overdue.
const MAX_BACKOFF_COUNT: u32 = 3;
/// The timeout returns to its minimum this long after the last hedge.
const BACKOFF_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct HedgeTimer {
    hedged_at: Option<Duration>,
    backoff_count: u32,
}

impl HedgeTimer {
    /// Returns when a batch that is sent at `sent_at` is overdue.
    pub fn compute_deadline(&self, sent_at: Duration) -> Duration {
        let is_backing_off = self.hedged_at.is_some_and(|time| sent_at < time + BACKOFF_DURATION);
        sent_at + MIN_COLLECTOR_TIMEOUT * if is_backing_off { 1 << self.backoff_count } else { 1 }
    }

    /// Doubles the timeout.
    pub fn record_hedge(&mut self, now: Duration) {
        if self.hedged_at.replace(now).is_some_and(|time| now >= time + BACKOFF_DURATION) {
            self.backoff_count = 0;
        }
        self.backoff_count = (self.backoff_count + 1).min(MAX_BACKOFF_COUNT);
    }

    /// Ends the backoff if a collector's answer has taken less than `MAX_TIMELY_DURATION`.
    pub fn record_answer(&mut self, duration: Duration) {
        if duration < MAX_TIMELY_DURATION {
            self.backoff_count = 0;
        }
    }

    /// Returns whether this node's own hedge is in progress.
    pub fn is_hedging(&self, now: Duration) -> bool {
        self.backoff_count > 0
            && self.hedged_at.is_some_and(|time| now < time + MIN_COLLECTOR_TIMEOUT / 2)
    }
}
