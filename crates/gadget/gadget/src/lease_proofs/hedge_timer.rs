//! When a member asks further collectors.
//!
//! A late answer does not show whether its collector is faulty or all members are overloaded. In an
//! overload each further collector adds to the cause, so hedges back off until one is useful.

use std::time::Duration;

use pawl_certificate::PublicKey;

/// A collector's answer is overdue after this long. It covers one batch interval and two round trips.
const MIN_COLLECTOR_TIMEOUT: Duration = Duration::from_millis(1100);
/// After this many doublings a batch expires before it is overdue.
const MAX_BACKOFF_COUNT: u32 = 3;
/// The timeout returns to its minimum this long after the last hedge.
const BACKOFF_DURATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct HedgeTimer {
    hedged_at: Option<Duration>,
    /// The collector of the newest batch, to which `backoff_count` applies.
    collector: Option<PublicKey>,
    backoff_count: u32,
}

impl HedgeTimer {
    /// Returns when a batch that is sent to `collector` at `now` is overdue.
    pub fn compute_deadline(&mut self, now: Duration, collector: PublicKey) -> Duration {
        if self.collector.replace(collector) != Some(collector)
            || self.hedged_at.is_some_and(|time| now >= time + BACKOFF_DURATION)
        {
            self.backoff_count = 0;
        }
        now + MIN_COLLECTOR_TIMEOUT * (1 << self.backoff_count)
    }

    /// Doubles the timeout of the collector `overdue`.
    pub fn record_hedge(&mut self, now: Duration, overdue: PublicKey) {
        self.hedged_at = Some(now);
        if self.collector == Some(overdue) {
            self.backoff_count = (self.backoff_count + 1).min(MAX_BACKOFF_COUNT);
        }
    }

    /// Ends the backoff if a collector has answered within the least timeout.
    pub fn record_answer(&mut self, duration: Duration) {
        if duration < MIN_COLLECTOR_TIMEOUT {
            self.backoff_count = 0;
        }
    }

    /// Returns whether the other members' hedges for the same failure may still arrive.
    pub fn is_hedging(&self, now: Duration) -> bool {
        self.hedged_at.is_some_and(|time| now < time + MIN_COLLECTOR_TIMEOUT / 2)
    }
}
