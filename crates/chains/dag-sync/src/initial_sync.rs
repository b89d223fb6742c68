//! Suspends mining after a start or a pause of the process, until this node has its peers' chain (rule S18).
//!
//! Blocks on an old tip would fork below the checkpoint. Peers' claims are not verified and a lease may
//! never come, so the suspension is bounded.

use std::time::Duration;

use pawl_certificate::BlockId;
use pawl_peers::{ConnectionId, LEASE_DURATION};

use crate::Context;

/// Upper bound on the mining time that one start or pause costs. The time in which verified certificates
/// suspend mining (rule S6) does not count.
const MAX_SUSPENSION: Duration = Duration::from_secs(10);

pub(crate) struct InitialSync {
    /// The rest of `MAX_SUSPENSION`. Zero once this node has been current.
    remaining_time: Duration,
    /// After a pause, the frames that show how far the peers are may still be unread.
    needs_lease: bool,
    /// The greatest heights in the peers' statuses.
    checkpoint_height: u64,
    tip_height: u64,
    is_waiting: bool,
    /// On the clock of leases.
    updated_at: Option<Duration>,
}

impl Default for InitialSync {
    fn default() -> Self {
        Self {
            remaining_time: MAX_SUSPENSION,
            needs_lease: false,
            checkpoint_height: 0,
            tip_height: 0,
            is_waiting: false,
            updated_at: None,
        }
    }
}

impl InitialSync {
    /// Takes the newest status of `connection`, which names `tip`.
    pub fn record_status(&mut self, context: &Context, connection: ConnectionId, tip: BlockId) {
        let status_height = context.peers.get(connection).map_or(0, |peer| peer.status_height);
        self.checkpoint_height = self.checkpoint_height.max(status_height);
        self.tip_height = self.tip_height.max(tip.height);
    }

    /// Must be called at least once per tick. `is_suspended` is whether rule S6 suspends mining.
    pub fn update_state(&mut self, context: &Context, own_tip: BlockId, is_suspended: bool) {
        let now = context.lease_time;
        let elapsed_time = now - self.updated_at.replace(now).unwrap_or(now);
        if elapsed_time > LEASE_DURATION {
            *self = Self { needs_lease: true, updated_at: Some(now), ..Self::default() };
        } else if self.is_waiting && !is_suspended {
            self.remaining_time = self.remaining_time.saturating_sub(elapsed_time);
        }
        let has_lease = context.peers.get_leases().is_valid(now);
        let is_behind = is_suspended
            || self.checkpoint_height > context.checkpoints.get_executed().height
            || self.tip_height > own_tip.height;
        if has_lease && !is_behind {
            self.remaining_time = Duration::ZERO;
        }
        self.is_waiting =
            !self.remaining_time.is_zero() && (is_behind || (self.needs_lease && !has_lease));
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }
}
