//! Limits how long peers' unproven claims to be ahead make a node report `syncing` (rule R4).
//!
//! The limit is for all peers together. One per link would be renewed by reconnecting, and one per key
//! by 99 malicious members in turn. A true claim that is not believed is proved one round trip later.

use std::time::Duration;

use super::{Context, Synchronizer, fetch::REQUEST_TIMEOUT};
use crate::{
    ConnectionId,
    peers::{Peer, Peers},
    state::ChainState,
};

/// A node is not syncing merely because it trails by this many checkpoints.
pub(crate) const TOLERATED_LAG_HEIGHTS: u64 = 2;
/// Time from a claim that stayed unproven to the next one that is believed.
const CLAIM_COOLDOWN: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct ClaimWindow {
    /// Claims are believed until this time.
    expires_at: Duration,
    /// From this time on, a claim opens a new window.
    renewable_at: Duration,
}

impl ClaimWindow {
    /// Records that one response brought `certificate_count` new certificates.
    pub fn note_delivery(&mut self, now: Duration, certificate_count: u64) {
        if certificate_count > TOLERATED_LAG_HEIGHTS {
            *self = Self { expires_at: now + REQUEST_TIMEOUT, renewable_at: now };
        }
    }
}

/// Anyone can open an inbound link, so one of a non-member counts only if no outbound peer is in contact.
fn is_claim_admissible(now: Duration, peer: &Peer, peers: &Peers, state: &ChainState) -> bool {
    peer.is_outbound
        || peer.signer.is_some_and(|key| state.is_member(&key))
        || !peers.iter().any(|(_, other)| other.is_outbound && other.is_in_contact(now))
}

impl Synchronizer {
    /// Records that a peer claims to hold the certificate at `height`.
    pub fn note_certified_height(
        &mut self,
        context: &mut Context<'_>,
        connection: ConnectionId,
        height: u64,
    ) {
        let Context { now, state, peers } = context;
        let Some(peer) = peers.get_mut(connection) else { return };
        peer.certified_height = peer.certified_height.max(height);
        self.claimed_height = self.claimed_height.max(height);
        if height > state.get_checkpoint().height {
            self.wake();
        }
        if height > state.get_certified_height() + TOLERATED_LAG_HEIGHTS
            && *now >= self.claim_window.renewable_at
            && peers.get(connection).is_some_and(|it| is_claim_admissible(*now, it, peers, state))
        {
            self.claim_window = ClaimWindow {
                expires_at: *now + REQUEST_TIMEOUT,
                renewable_at: *now + CLAIM_COOLDOWN,
            };
        }
    }

    /// Returns the greatest believed claim, if it is too far above the node's newest certificate.
    pub fn find_claimed_height(
        &self,
        now: Duration,
        peers: &Peers,
        state: &ChainState,
    ) -> Option<u64> {
        if now >= self.claim_window.expires_at {
            return None;
        }
        let believed = peers.iter().filter(|(connection, peer)| {
            peer.certified_height > state.get_certified_height() + TOLERATED_LAG_HEIGHTS
                && peer.is_in_contact(now)
                && !self.sources.get(connection).is_some_and(|source| source.has_overclaimed)
                && is_claim_admissible(now, peer, peers, state)
        });
        believed.map(|(_, peer)| peer.certified_height).max()
    }
}
