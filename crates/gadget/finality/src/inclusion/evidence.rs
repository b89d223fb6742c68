//! Measures the evidence of an attack. Rule I3.

use std::time::Duration;

use super::{
    dispute::DisputeTable,
    thresholds::Thresholds,
    tracker::{Interval, Tracker},
};

/// The fraction of the evidence for a proposal at which a signer accepts it.
const SIGNER_LEVEL: f64 = 0.75;
/// The late time decreases by one part in this many of the time without a late transaction.
const DECAY_DIVISOR: u32 = 120;

#[derive(Debug, Default)]
pub(super) struct Evidence {
    /// The total time for which some transaction had a lateness above half the grace, less the decay.
    late_time: Duration,
    pub disputes: DisputeTable,
    /// The strongest kind of evidence, as a fraction of its threshold.
    level: f64,
    /// The same, without the reorgs that are too old to undo.
    current_level: f64,
}

impl Evidence {
    /// Returns whether this signer proposes to start defense.
    pub fn is_sufficient_for_proposer(&self) -> bool {
        self.current_level >= 1.0
    }

    /// Returns whether this signer accepts such a proposal.
    pub fn is_sufficient_for_signer(&self) -> bool {
        self.level >= SIGNER_LEVEL
    }

    /// Yields the heights of the pivot blocks whose disputes are evidence for this signer.
    pub fn iter_disputed_heights(&self, thresholds: &Thresholds) -> impl Iterator<Item = u64> {
        let levels = self.disputes.iter_levels(thresholds);
        levels.filter(|(_, level)| *level >= SIGNER_LEVEL).map(|(block, _)| block.id.height)
    }

    pub fn update_level(&mut self, tracker: &Tracker, thresholds: &Thresholds, elapsed: Duration) {
        let Thresholds { grace, grace_lateness, single_lateness, max_late_time, .. } = *thresholds;
        let small_lateness = Interval { duration: grace / 2, ..grace_lateness };
        let exclusion_lateness =
            Interval { duration: grace.mul_f64(super::tune("X_EXCL", 0.6)), ..grace_lateness };
        let (mut level, mut current_level, mut has_late_entry) = (0.0_f64, 0.0_f64, false);
        for entry in tracker.iter_active() {
            let measure = |lateness: Interval, threshold| {
                let duration = lateness.duration.saturating_sub(entry.excused_time);
                Interval { duration, ..lateness }.compute_level(threshold)
            };
            let entry_level = if thresholds.tolerates_first_reorg {
                measure(entry.get_repeated_lateness(), grace_lateness)
                    .max(measure(entry.lateness, single_lateness))
            } else if entry.is_excluded() {
                measure(entry.get_excluded_lateness(), exclusion_lateness)
                    .max(measure(entry.lateness, grace_lateness))
            } else {
                measure(entry.lateness, grace_lateness)
            };
            level = level.max(entry_level);
            // If only some signers saw the reorg, their proposals would fail rounds for a whole delay.
            if thresholds.tolerates_first_reorg || !entry.is_settled() {
                current_level = current_level.max(entry_level);
            }
            has_late_entry |= measure(entry.lateness, small_lateness) >= 1.0;
        }
        self.late_time = match has_late_entry {
            true => self.late_time + elapsed,
            false => self.late_time.saturating_sub(elapsed / DECAY_DIVISOR),
        };
        let dispute_levels = self.disputes.iter_levels(thresholds).map(|(_, level)| level);
        let time_level =
            dispute_levels.fold(self.late_time.div_duration_f64(max_late_time), f64::max);
        (self.level, self.current_level) = (level.max(time_level), current_level.max(time_level));
    }
}
