//! Measures the evidence of an attack. Rule I3.

use std::time::Duration;

use super::{
    thresholds::Thresholds,
    tracker::{Entry, Tracker},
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
        let Thresholds { delay, grace, margin, defense } = *thresholds;
        let max_lateness = (delay * defense.lateness_percent / 100).max(margin);
        let (mut level, mut has_late_entry) = (0.0_f64, false);
        for entry in tracker.iter_active() {
            // Time beyond the delay counts, since signers on two forks certify neither.
            let overrun = entry.age.duration.saturating_sub(entry.pivot_time.min(delay));
            let repeated = entry.get_repeated_lateness();
            let repeated_level = compute_level(entry, repeated, grace, defense.min_block_count);
            let overrun_level =
                compute_level(entry, overrun, max_lateness, defense.lateness_block_count);
            level = level.max(repeated_level).max(overrun_level);
            has_late_entry |=
                compute_level(entry, entry.lateness, grace / 2, defense.min_block_count) >= 1.0;
        }
        self.late_time = match has_late_entry {
            true => self.late_time + elapsed,
            false => self.late_time.saturating_sub(elapsed / DECAY_DIVISOR),
        };
        let max_late_time = delay.max(margin) * defense.late_delay_count;
        self.level = level.max(self.late_time.div_duration_f64(max_late_time));
    }
}

/// Returns the lesser of `duration / max_duration` and of the blocks that were stored in that part
/// of the age of `entry` divided by `max_block_count`.
fn compute_level(
    entry: &Entry,
    duration: Duration,
    max_duration: Duration,
    max_block_count: u32,
) -> f64 {
    if duration.is_zero() {
        return 0.0;
    }
    let block_count = entry.age.block_count as f64 * duration.div_duration_f64(entry.age.duration);
    duration.div_duration_f64(max_duration).min(block_count / f64::from(max_block_count))
}
