//! The one decision on whether a signer can vote now (rule A20).
//!
//! The heartbeat, the takeover of a remote guard, `can_stop` and the status all read
//! [`check_readiness`]. A signer is ready only on dated evidence: its lease, the members' heartbeats
//! and recent syncs of its two disks.

mod heartbeats;
mod outage_monitor;
mod stop_safety;
mod sync_monitor;

use std::time::Duration;

pub use heartbeats::{Heartbeat, HeartbeatState};
pub(crate) use heartbeats::{Heartbeats, MemberState};
pub(crate) use outage_monitor::{ChainPosition, OutageMonitor, find_contact_age};
use pawl_agreement::VoterState;
use pawl_certificate::Seats;
use pawl_signer::TakeoverPriority;
pub(crate) use stop_safety::assess_stop_safety;
pub(crate) use sync_monitor::{PROBE_INTERVAL, SYNC_TIMEOUT, SyncMonitor};

use crate::{
    ChainBackend, Context, finalizer::Finalizer, signing::Signing, status::find_lag_reason,
};

/// Why a signer does not count as able to vote. [`check_readiness`] returns the first that applies, so
/// a reason excludes all those with a lower [`TakeoverPriority`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReadyReason {
    #[error("the node has halted in the conflict state")]
    Halted,
    #[error("the node is behind: {0}")]
    Behind(String),
    #[error("the enforcing node is not connected, or does not validate new blocks")]
    ChainUnavailable,
    #[error("a sync of data_directory has taken over {SYNC_TIMEOUT:?}")]
    SlowStore,
    #[error("the node has no lease, so it is unknown whether it has the newest checkpoint")]
    NoLease { has_contact: bool },
    #[error("no member has answered the last pings")]
    Isolated,
    #[error("recent heartbeats show contact with {seats} seats, and a quorum is {quorum}")]
    NoQuorumContact { seats: Seats, quorum: Seats },
    #[error("the wall clock is over 10 minutes behind the newest certified time, or a day ahead")]
    WallClock,
    #[error(
        "after an outage it may vote late, so no member counts it for up to another {} s",
        .0.as_secs()
    )]
    TrailingPivotTimes(Duration),
    /// The voter is not active, or its guard refuses its requests.
    #[error("{0}")]
    Voter(String),
    #[error("{0}")]
    GuardDisk(String),
}

impl NotReadyReason {
    /// Rule G10. All nodes of a key share its guard, so a takeover cannot repair that.
    pub(crate) fn get_takeover_priority(&self) -> TakeoverPriority {
        match self {
            Self::Halted
            | Self::Behind(_)
            | Self::ChainUnavailable
            | Self::SlowStore
            | Self::NoLease { has_contact: false }
            | Self::Isolated
            | Self::NoQuorumContact { .. } => TakeoverPriority::NotReady,
            // A standby cannot attest for its own key (rule R5), so only a takeover may bring it a lease.
            Self::NoLease { has_contact: true } | Self::WallClock | Self::TrailingPivotTimes(_) => {
                TakeoverPriority::Degraded
            }
            Self::Voter(_) | Self::GuardDisk(_) => TakeoverPriority::Ready,
        }
    }
}

/// Returns whether the node can validate a proposal for the next checkpoint.
pub(crate) fn check_chain<B: ChainBackend>(
    context: &Context<B::Message>,
    backend: &B,
    finalizer: &Finalizer,
    signing: &Signing,
) -> Result<(), NotReadyReason> {
    if context.checkpoints.is_halted() {
        return Err(NotReadyReason::Halted);
    }
    if let Some(reason) = find_lag_reason(context, finalizer, Some(signing)) {
        return Err(NotReadyReason::Behind(reason));
    }
    if !backend.can_validate_blocks() {
        return Err(NotReadyReason::ChainUnavailable);
    }
    Ok(())
}

/// Returns whether the signer can vote at `now`, which is `lease_time` on the clock of leases.
pub(crate) fn check_readiness<B: ChainBackend>(
    context: &Context<B::Message>,
    backend: &B,
    finalizer: &Finalizer,
    signing: &Signing,
    (now, lease_time): (Duration, Duration),
) -> Result<(), NotReadyReason> {
    let Signing { voter, heartbeats, guard_queue, sync_monitor, outage_monitor, .. } = signing;
    let (checkpoints, own_key) = (&context.checkpoints, voter.get_public_key());
    check_chain(context, backend, finalizer, signing)?;
    if sync_monitor.is_disk_slow(now) {
        return Err(NotReadyReason::SlowStore);
    }
    // A key without a seat keeps no links to the members, and its guard is not probed.
    let is_member = checkpoints.is_member(&own_key);
    let committee = checkpoints.get_committee();
    let seats = heartbeats.count_contact_seats(&context.peers, lease_time, committee, &own_key);
    let quorum = committee.get_quorum();
    let contact = if voter.is_isolated() {
        Err(NotReadyReason::Isolated)
    } else if is_member && seats < quorum {
        Err(NotReadyReason::NoQuorumContact { seats, quorum })
    } else {
        Ok(())
    };
    if !context.peers.get_leases().is_valid(lease_time) {
        return Err(NotReadyReason::NoLease { has_contact: contact.is_ok() });
    }
    contact?;
    if !voter.get_policy().accepts_certified_time(checkpoints.election.get_context(), now) {
        return Err(NotReadyReason::WallClock);
    }
    // A standby adopts the members' pivot times when it takes over (rule T4).
    if let Some(wait) = outage_monitor.get_wait(lease_time).filter(|_| !voter.is_standby()) {
        return Err(NotReadyReason::TrailingPivotTimes(wait));
    }
    let status = voter.get_status();
    if status.state != VoterState::Active || voter.has_guard_error() {
        return Err(NotReadyReason::Voter(status.reason.unwrap_or_default()));
    }
    if is_member {
        guard_queue.check_disk(now).map_err(NotReadyReason::GuardDisk)?;
    }
    Ok(())
}
