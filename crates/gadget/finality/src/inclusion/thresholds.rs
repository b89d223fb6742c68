//! The durations of the inclusion rules, derived from the chain's parameters.

use std::time::Duration;

use pawl_certificate::{DefenseParameters, Parameters};

use super::{
    DefenseContext,
    tracker::{Entry, Interval},
};

/// The greatest pivot time, in margins, that a proposer displaces and that a signer lets it displace,
/// beyond the lateness of the transactions concerned.
pub(super) const PROPOSER_DEPTH: u32 = 5;
pub(super) const SIGNER_DEPTH: u32 = 8;
const MIN_MARGIN: Duration = Duration::from_secs(1);
/// Evidence takes at most the blocks of one delay, or of eight for a single reorg, and at least this many.
const MIN_BLOCKS_PER_DELAY: u64 = 2;
const SINGLE_LATENESS_DELAYS: u64 = 8;
/// The tolerance stops doubling after this many round changes.
const MAX_DOUBLINGS: u32 = 24;

/// A delay of at most this many margins is *short*.
const SHORT_DELAY_MARGINS: u32 = 10;

fn compute_margin(parameters: &Parameters) -> Duration {
    (parameters.get_inclusion_grace() / 15).max(MIN_MARGIN)
}

/// Returns whether a reorg within the delay costs so little that load alone can cause it.
pub(super) fn has_short_delay(parameters: &Parameters) -> bool {
    parameters.get_confirmation_delay() <= compute_margin(parameters) * SHORT_DELAY_MARGINS
}

#[derive(Clone, Copy)]
pub(super) struct Thresholds {
    /// `D`.
    pub delay: Duration,
    /// `G`.
    pub grace: Duration,
    /// `M`: the time in which honest nodes are expected to see the same blocks.
    pub margin: Duration,
    pub tolerates_first_reorg: bool,
    /// The thresholds of rule I3.
    pub grace_lateness: Interval,
    pub single_lateness: Interval,
    pub max_late_time: Duration,
}

impl Thresholds {
    pub fn new(context: &DefenseContext) -> Self {
        let parameters = &context.parameters;
        let grace = parameters.get_inclusion_grace().max(MIN_MARGIN);
        let delay = parameters.get_confirmation_delay();
        let margin = compute_margin(parameters);
        let defense = parameters.defense;
        let blocks_per_delay = delay.div_duration_f64(parameters.get_block_interval()) as u64;
        let limit_count = |get_count: fn(&DefenseParameters) -> u32, delay_count: u64| {
            let count = match get_count(&defense) {
                0 => get_count(&DefenseParameters::VERSION_1),
                count => count,
            };
            u64::from(count).min(delay_count * blocks_per_delay.max(MIN_BLOCKS_PER_DELAY))
        };
        Self {
            delay,
            grace,
            margin,
            tolerates_first_reorg: context.tolerates_first_reorg,
            grace_lateness: Interval {
                duration: grace,
                block_count: limit_count(|it| it.min_block_count, 1),
            },
            single_lateness: Interval {
                // A reorg costs its depth, and the time in which the two forks reach every node.
                duration: delay * defense.lateness_percent / 100 + 2 * margin,
                block_count: limit_count(|it| it.lateness_block_count, SINGLE_LATENESS_DELAYS),
            },
            max_late_time: delay.max(margin) * defense.late_delay_count,
        }
    }

    /// Returns the lateness above which a transaction is late. It is a fraction of a short delay, so
    /// that a displaced block is still live then.
    pub fn get_late_threshold(&self) -> Duration {
        (self.margin / 2).min(self.delay / 4)
    }

    /// Returns the lateness of `entry` that counts against the grace.
    pub fn get_counted_lateness(&self, entry: &Entry) -> Interval {
        if self.tolerates_first_reorg { entry.get_repeated_lateness() } else { entry.lateness }
    }

    /// Returns whether a displaced chain that consumes `entry` is restored.
    pub fn allows_restoration(&self, entry: &Entry) -> bool {
        self.get_counted_lateness(entry).duration > self.grace * 3 / 4
    }

    /// Returns the most time by which a signer lets a required block's branch be younger than a chain that it
    /// rules out, as the displaced chain or as the pivot chain beside a contesting branch.
    ///
    /// Malicious proposers can fail several rounds within seconds, so `tolerance` counts only up to `alert_time`.
    pub fn compute_max_lead(&self, tolerance: Duration, alert_time: Duration) -> Duration {
        match self.tolerates_first_reorg {
            true => Duration::MAX,
            false => self.grace + tolerance.min(alert_time),
        }
    }

    /// Returns `T` of rule I7, which is zero in the first round and exceeds any lag eventually.
    pub fn compute_tolerance(&self, round_change_count: u32) -> Duration {
        self.margin * ((1 << round_change_count.min(MAX_DOUBLINGS)) - 1)
    }
}
