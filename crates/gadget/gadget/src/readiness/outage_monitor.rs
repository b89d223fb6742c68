//! Decides whether a signer's pivot times may trail those of the other members (rule A20).
//!
//! After a suspension or a partition, a signer times the blocks that it missed from its return (rule T6).
//! It votes late until the last of them is eligible.

use std::time::Duration;

use pawl_peers::LEASE_DURATION;

/// All times are readings of the lease clock, which also runs while the machine is suspended.
#[derive(Default)]
pub(crate) struct OutageMonitor {
    /// The latest time at which this process is known to have followed the chain.
    synced_at: Option<Duration>,
    /// Since when the node has been unable to validate blocks.
    unavailable_since: Option<Duration>,
    late_until: Duration,
}

impl OutageMonitor {
    /// Records that the node can validate blocks, and holds a lease of `lease_age`.
    pub fn record_lease(
        &mut self,
        now: Duration,
        lease_age: Duration,
        confirmation_delay: Duration,
    ) {
        let synced_at = now.saturating_sub(lease_age);
        if self.synced_at.is_some_and(|previous| synced_at > previous + LEASE_DURATION) {
            self.late_until = now + confirmation_delay;
        }
        self.synced_at = Some(synced_at);
    }

    /// A node that cannot validate blocks after its start adopts no pivot times for them.
    pub fn record_backend_state(
        &mut self,
        now: Duration,
        can_validate_blocks: bool,
        confirmation_delay: Duration,
    ) {
        self.unavailable_since =
            (!can_validate_blocks).then(|| self.unavailable_since.unwrap_or(now));
        if self.unavailable_since.is_some_and(|since| now > since + LEASE_DURATION) {
            self.late_until = now + confirmation_delay;
        }
    }

    /// Returns for how long the signer may still vote late.
    pub fn get_wait(&self, now: Duration) -> Option<Duration> {
        self.late_until.checked_sub(now).filter(|wait| !wait.is_zero())
    }
}
