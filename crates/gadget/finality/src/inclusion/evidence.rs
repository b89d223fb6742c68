//! Measures the evidence of an attack. Rule I3.

use std::time::Duration;

use super::{
    dispute::DisputeTable,
    thresholds::Thresholds,
    tracker::{Interval, Tracker},
};

/// The fraction of the evidence for a proposal at which a signer accepts it.
const SIGNER_LEVEL: f64 = 0.75;
/// Honest miners have this many margins to reference the blocks that a reorg has displaced. Until then its
/// transactions count as late, but not as excluded.
const REFERENCE_MARGINS: u32 = 2;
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

    /// Returns the duration of the dispute about the pivot block at `height`, if it is evidence for this signer.
    pub fn get_dispute_time(&self, height: u64, thresholds: &Thresholds) -> Option<Duration> {
        let dispute = self.disputes.get_dispute(height)?;
        (dispute.compute_level(thresholds) >= SIGNER_LEVEL).then_some(dispute.duration)
    }

    pub fn update_level(&mut self, tracker: &Tracker, thresholds: &Thresholds, elapsed: Duration) {
        let Thresholds { grace, grace_lateness, single_lateness, max_late_time, .. } = *thresholds;
        let small_lateness = Interval { duration: grace / 2, ..grace_lateness };
        let exclusion_lateness = Interval { duration: grace * 3 / 5, ..grace_lateness };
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
                let waiting_time = entry.get_repeated_lateness().duration;
                measure(entry.lateness, exclusion_lateness)
                    .min(waiting_time.div_duration_f64(thresholds.margin * REFERENCE_MARGINS))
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
        let dispute_levels = self.disputes.iter().map(|it| it.compute_level(thresholds));
        let time_level =
            dispute_levels.fold(self.late_time.div_duration_f64(max_late_time), f64::max);
        (self.level, self.current_level) = (level.max(time_level), current_level.max(time_level));
    }
}
