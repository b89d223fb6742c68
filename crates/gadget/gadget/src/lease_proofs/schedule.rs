//! Aligns the renewals of all nodes, so that one round of signatures serves them.
//!
//! The phases are on the wall clock. A node with a wrong one causes further batches, and nothing else:
//! a lease is dated on the node's own monotonic clock, and no batch waits longer than without a schedule.

use std::time::Duration;

use crate::Context;

pub(super) const RENEWAL_PERIOD: Duration = Duration::from_secs(2);
/// The time between two stages. It covers the one-way delay between continents.
pub(super) const STAGE_INTERVAL: Duration = Duration::from_millis(250);

/// The hops of a request, in order.
#[derive(Clone, Copy, Default)]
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
        self.find_time_from(context, context.now)
    }

    /// As [`Self::get_next_time`], from `start` on.
    pub fn find_time_from<M>(self, context: &Context<M>, start: Duration) -> Duration {
        context.find_next_phase(start, RENEWAL_PERIOD, STAGE_INTERVAL * self as u32)
    }
}
