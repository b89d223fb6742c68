//! The durations of the inclusion rules, derived from the chain's parameters.

use std::time::Duration;

use pawl_certificate::{DefenseParameters, Parameters};

use super::tracker::Entry;

/// The greatest pivot time, in margins, that a proposer displaces and that a signer lets it displace.
pub(super) const PROPOSER_DEPTH: u32 = 5;
pub(super) const SIGNER_DEPTH: u32 = 8;
const MIN_MARGIN: Duration = Duration::from_secs(1);
/// The tolerance stops doubling after this many round changes.
const MAX_DOUBLINGS: u32 = 24;

#[derive(Clone, Copy)]
pub(super) struct Thresholds {
    /// `D`.
    pub delay: Duration,
    /// `G`.
    pub grace: Duration,
    /// `M`: the time in which honest nodes are expected to see the same blocks.
    pub margin: Duration,
    pub defense: DefenseParameters,
}

impl Thresholds {
    pub fn new(parameters: &Parameters) -> Self {
        let grace = parameters.get_inclusion_grace().max(MIN_MARGIN);
        let (delay, margin) = (parameters.get_confirmation_delay(), (grace / 15).max(MIN_MARGIN));
        Self { delay, grace, margin, defense: parameters.defense }
    }

    /// Returns the lateness above which a transaction is late. It is a fraction of a short delay, so
    /// that a displaced block is still live then.
    pub fn get_late_threshold(&self) -> Duration {
        self.margin.min(self.delay / 4)
    }

    /// Returns whether `entry` was late before its deepest reorg, or still is long after it.
    pub fn allows_restoration(&self, entry: &Entry) -> bool {
        entry.get_repeated_lateness() > self.grace * 3 / 4
    }

    /// Returns `T` of rule I7, which is zero in the first round and exceeds any lag eventually.
    pub fn compute_tolerance(&self, round_change_count: u32) -> Duration {
        self.margin * ((1 << round_change_count.min(MAX_DOUBLINGS)) - 1)
    }
}
