//! Aligns the renewals of all nodes, so that one round of signatures serves them.
//!
//! The phases are on the wall clock. A node with a wrong one causes further batches, and its requests wait for
//! up to `FORWARDING_PERIOD`. A lease is dated on the node's own monotonic clock.

use std::time::Duration;

use crate::Context;

pub(super) const RENEWAL_PERIOD: Duration = Duration::from_secs(2);
/// A member's urgent requests, and those of its peers, leave once per this period. So they can at most double the rounds.
pub(super) const FORWARDING_PERIOD: Duration = Duration::from_secs(1);
/// Over a slow link a proof is old when it arrives, so each of the members' batches needs a recent nonce.
pub(super) const SLOW_LINK_PERIOD: Duration = Duration::from_millis(500);
/// The time between two stages. It covers the one-way delay between continents.
pub(super) const STAGE_INTERVAL: Duration = Duration::from_millis(250);

/// The hops of a request, in order.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    /// A node without a link to a member.
    Indirect,
    #[default]
    Subscriber,
    Member,
    Collector,
}

impl Stage {
    /// Returns when the next scheduled batch of this stage is due, on the monotonic clock.
    pub fn get_next_time<M>(self, context: &Context<M>) -> Duration {
        self.find_time_from(context, context.now, RENEWAL_PERIOD)
    }

    /// As [`Self::get_next_time`], from `start` on. `period` divides `RENEWAL_PERIOD`.
    pub fn find_time_from<M>(
        self,
        context: &Context<M>,
        start: Duration,
        period: Duration,
    ) -> Duration {
        context.find_next_phase(start, period, STAGE_INTERVAL * self as u32)
    }
}
