//! Finds the peers that have stopped answering (rule R5).
//!
//! The host of a killed process closes its connections and refuses new ones. A timeout is different:
//! the peer may be running on the other side of a partition.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use pawl_certificate::{Member, Seats};

use super::{LinkManager, Peer, Peers, manager::get_status_interval};
use crate::state::ChainState;

/// A peer that has sent nothing for this long is no evidence that the node is up to date (rule R4).
const CONTACT_TIMEOUT: Duration = Duration::from_secs(12);
/// A link is silent once its `Status` is overdue by this long.
const STATUS_TOLERANCE: Duration = Duration::from_secs(4);
/// A link that resumes first delivers old messages, which do not show that the node is current.
const BACKLOG_DELAY: Duration = Duration::from_secs(5);
/// A timeout stops counting after this long, so that machines that have left do not accumulate.
const TIMEOUT_RETENTION: Duration = Duration::from_secs(300);
const MAX_TIMED_OUT_ADDRESSES: usize = 1024;
/// A node is stalled once it has executed no checkpoint for this long.
pub(crate) const STALL_THRESHOLD: Duration = Duration::from_secs(4);
/// Upper bound on the members that a stalled non-member dials.
const MAX_MEMBER_TARGETS: usize = 16;

impl Peer {
    pub fn is_in_contact(&self, now: Duration) -> bool {
        now < self.last_received_at + CONTACT_TIMEOUT
    }

    fn is_overdue(&self, now: Duration) -> bool {
        now >= self.last_received_at + get_status_interval(self) + STATUS_TOLERANCE
    }

    /// Keeps an overdue link silent until `BACKLOG_DELAY` after it resumes. Called at each tick.
    pub(super) fn track_silence(&mut self, now: Duration) {
        if self.is_overdue(now) {
            self.responsive_at = now + BACKLOG_DELAY;
        }
    }
}

/// The addresses whose newest link or dial ended in a timeout, with the time of that timeout.
#[derive(Default)]
pub(super) struct Timeouts(BTreeMap<SocketAddr, Duration>);

impl Timeouts {
    pub fn insert_address(&mut self, now: Duration, address: SocketAddr) {
        self.0.retain(|_, timed_out_at| now < *timed_out_at + TIMEOUT_RETENTION);
        if self.0.len() < MAX_TIMED_OUT_ADDRESSES {
            self.0.insert(address, now);
        }
    }

    pub fn remove_address(&mut self, address: SocketAddr) {
        self.0.remove(&address);
    }
}

/// Who answers this node, and who times out.
pub(crate) struct Connectivity {
    pub responsive_peer_count: usize,
    pub silent_peer_count: usize,
    pub responsive_seats: Seats,
    pub silent_seats: Seats,
}

impl LinkManager {
    /// Classifies the peers and `members`. Timeouts before `start` are ignored.
    pub fn measure_connectivity(
        &self,
        now: Duration,
        start: Duration,
        peers: &Peers,
        members: &[Member],
    ) -> Connectivity {
        let is_responsive = |peer: &Peer| !peer.is_overdue(now) && now >= peer.responsive_at;
        let (responsive, silent): (Vec<_>, Vec<_>) =
            peers.links.values().partition(|peer| is_responsive(peer));
        let start = start.max(now.saturating_sub(TIMEOUT_RETENTION));
        let timeouts = self.timeouts.0.iter().filter(|(_, timed_out_at)| **timed_out_at >= start);
        let slow_dials = self.dials.iter().filter(|(_, dial)| dial.is_slow(now));
        let mut silent_addresses = BTreeSet::from_iter(silent.iter().map(|peer| peer.address));
        silent_addresses.extend(timeouts.map(|(address, _)| *address));
        silent_addresses.extend(slow_dials.map(|(address, _)| *address));
        for peer in &responsive {
            silent_addresses.remove(&peer.address);
        }
        let (mut responsive_seats, mut silent_seats) = (0, 0);
        for Member { public_key, seats, .. } in members {
            let links = peers.get_signer_links(public_key);
            let record = self.directory.get_record(public_key);
            if links.iter().any(|connection| is_responsive(&peers.links[connection])) {
                responsive_seats += seats;
            } else if !links.is_empty()
                || record.is_some_and(|record| silent_addresses.contains(&record.address))
            {
                silent_seats += seats;
            }
        }
        Connectivity {
            responsive_peer_count: responsive.len(),
            silent_peer_count: silent_addresses.len(),
            responsive_seats,
            silent_seats,
        }
    }

    /// Chooses the members that a stalled non-member with a silent peer needs relay links to: their
    /// answers or timeouts decide rule R5. None if a quorum takes more than `MAX_MEMBER_TARGETS`.
    pub(super) fn update_member_targets(
        &mut self,
        now: Duration,
        peers: &Peers,
        state: &ChainState,
        has_signer_links: bool,
    ) {
        self.member_targets = Vec::new();
        if self.observed_height != state.get_checkpoint().height {
            (self.observed_height, self.advanced_at) = (state.get_checkpoint().height, now);
        }
        if has_signer_links
            || now <= self.advanced_at + STALL_THRESHOLD
            || self.measure_connectivity(now, self.advanced_at, peers, &[]).silent_peer_count == 0
        {
            return;
        }
        let committee = &state.election.get_context().committee;
        let mut members = Vec::from_iter(&committee.get_record().members);
        members.sort_by_key(|member| Reverse(member.seats));
        members.truncate(MAX_MEMBER_TARGETS);
        if members.iter().map(|member| member.seats).sum::<Seats>() >= committee.get_quorum() {
            let records = members.iter().filter_map(|it| self.directory.get_record(&it.public_key));
            let addresses = records.map(|record| record.address);
            self.member_targets
                .extend(addresses.filter(|it| self.discovery.dial_policy.is_dialable(*it)));
        }
    }

    /// Returns whether a dial for relay that began at `started_at` is neither finished nor slow.
    pub fn has_pending_dial(&self, now: Duration, started_at: Duration) -> bool {
        let mut relay_dials = self.dials.values().filter(|dial| dial.is_relay);
        relay_dials.any(|dial| dial.started_at == Some(started_at) && !dial.is_slow(now))
    }
}
