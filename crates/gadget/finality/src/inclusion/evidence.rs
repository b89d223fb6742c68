//! Measures the evidence of an attack. Rule I3.

use std::time::Duration;

use super::{
    thresholds::Thresholds,
    tracker::{Entry, Interval, Tracker},
};

/// The late time decreases by one part in this many of the time without a late transaction.
const DECAY_DIVISOR: u32 = 120;

#[derive(Debug, Default)]
pub(super) struct Evidence {
    /// The total time for which some transaction had a lateness above half the grace, less the decay.
    late_time: Duration,
    /// The strongest kind of evidence, as a fraction of its threshold.
    level: f64,
}

impl Evidence {
    pub fn get_level(&self) -> f64 {
        self.level
    }

    pub fn update_level(&mut self, tracker: &Tracker, thresholds: &Thresholds, elapsed: Duration) {
        let Thresholds { repeated_lateness, single_lateness, max_late_time, .. } = *thresholds;
        let small_lateness = Interval { duration: thresholds.grace / 2, ..repeated_lateness };
        let (mut level, mut has_late_entry) = (0.0_f64, false);
        for entry in tracker.iter_active() {
            level = level
                .max(compute_level(entry, entry.get_repeated_lateness(), repeated_lateness))
                .max(compute_level(entry, entry.lateness, single_lateness));
            has_late_entry |= compute_level(entry, entry.lateness, small_lateness) >= 1.0;
        }
        self.late_time = match has_late_entry {
            true => self.late_time + elapsed,
            false => self.late_time.saturating_sub(elapsed / DECAY_DIVISOR),
        };
        self.level = level.max(self.late_time.div_duration_f64(max_late_time));
    }
}

/// Returns the lesser of the fractions of `threshold` that `lateness` reaches in time and in blocks,
/// without the excused time of `entry`.
fn compute_level(entry: &Entry, lateness: Interval, threshold: Interval) -> f64 {
    let duration = lateness.duration.saturating_sub(entry.excused_time);
    let block_level = lateness.block_count as f64 / threshold.block_count as f64;
    duration.div_duration_f64(threshold.duration).min(block_level)
}
