//! Decides whether a signer's pivot times may trail those of the other members (rule A20).
//!
//! After a suspension or a partition, a signer times the blocks that it missed from its return (rule T6).
//! It votes late until the last of them is eligible. A suspension also stops the timers of the blocks that it has.

use std::time::Duration;

use borsh::BorshSerialize;
use pawl_certificate::BlockId;
use pawl_peers::LEASE_DURATION;

use crate::Context;

/// A shorter suspension is not noticed. It covers the error of the host's measurement.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);

/// What must be the same before and after an outage, for no pivot time to trail.
#[derive(Clone, Copy)]
pub(crate) struct ChainPosition {
    pub tip: BlockId,
    /// The total time for which the monotonic clock has stood still.
    pub suspended_time: Duration,
}

/// Returns the time since this node was last known to be connected to the committee. A pause ends its
/// lease, and is no outage.
pub(crate) fn find_contact_age<M: BorshSerialize + Clone>(
    Context { lease_time, checkpoints, peers, .. }: &Context<M>,
) -> Option<Duration> {
    let leases = peers.get_leases();
    let lease_age = leases.get_age(*lease_time);
    lease_age.filter(|age| *age <= LEASE_DURATION / 2).or_else(|| {
        let contact_age = leases.get_member_contact_age(*lease_time, checkpoints.get_committee());
        contact_age.into_iter().chain(lease_age).min()
    })
}

/// An outage that has ended, and in which the signer is not yet known to have missed anything.
struct Outage {
    previous_position: ChainPosition,
    /// By this time, every peer has named its tip.
    harmless_at: Duration,
    late_until: Duration,
}

/// All times are readings of the lease clock, which also runs while the machine is suspended.
#[derive(Default)]
pub(crate) struct OutageMonitor {
    /// The latest time at which this process is known to have followed the chain.
    synced_at: Option<Duration>,
    /// As of the newest contact that was recent when it was recorded.
    synced_position: Option<ChainPosition>,
    outage: Option<Outage>,
    /// Since when the node has been unable to validate blocks.
    unavailable_since: Option<Duration>,
    late_until: Duration,
}

impl OutageMonitor {
    /// Records that the node can validate blocks, and the result of [`find_contact_age`].
    pub fn record_contact(
        &mut self,
        now: Duration,
        contact_age: Duration,
        position: ChainPosition,
        confirmation_delay: Duration,
    ) {
        let synced_at = now.saturating_sub(contact_age);
        let previous = self.synced_at.replace(synced_at);
        if previous.is_some_and(|previous| synced_at > previous + LEASE_DURATION)
            && let Some(previous_position) = self.synced_position
        {
            let (harmless_at, late_until) = (now + LEASE_DURATION, now + confirmation_delay);
            self.outage = Some(Outage { previous_position, harmless_at, late_until });
        }
        self.confirm_outage(|previous_position| {
            previous_position.tip != position.tip
                || position.suspended_time >= previous_position.suspended_time + MIN_SUSPENSION
        });
        self.outage.take_if(|outage| now >= outage.harmless_at);
        if previous.is_none() || previous < Some(synced_at) && contact_age <= LEASE_DURATION {
            self.synced_position = Some(position);
        }
    }

    /// Records the tip of a trusted peer, whose blocks may take a long time to arrive.
    pub fn record_peer_tip(&mut self, tip: BlockId) {
        self.confirm_outage(|previous_position| tip.height > previous_position.tip.height);
    }

    fn confirm_outage(&mut self, has_missed_time: impl Fn(&ChainPosition) -> bool) {
        if let Some(outage) = self.outage.take_if(|it| has_missed_time(&it.previous_position)) {
            self.late_until = self.late_until.max(outage.late_until);
        }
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
        let end_time = self.outage.as_ref().map_or(self.late_until, |outage| outage.late_until);
        end_time.checked_sub(now).filter(|wait| !wait.is_zero())
    }
}
