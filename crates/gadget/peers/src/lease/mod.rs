//! Leases: evidence that a node has every checkpoint that existed at a recent time (rule R5).
//!
//! A member *attests* that it has signed nothing above some height. Attestations of more than a third
//! of the seats show that no certificate above it exists, and nodes relay that conclusion. A statement
//! counts only once the node has executed its height, so a false claim to be ahead revokes nothing.
//!
//! Every time in this module is a reading of a clock that also runs while the machine is suspended.

mod clock;
mod evidence;
mod message;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use clock::PeerClock;
pub(crate) use evidence::get_seats;
use evidence::{Evidence, Lease, Statement};
pub use message::{Echo, LeaseMessage, RelayedLease};
use pawl_certificate::{Committee, PublicKey};
use rand::RngExt;

use crate::ConnectionId;

/// A lease is valid for this long. This is the documented bound on the staleness of an answer.
pub const LEASE_DURATION: Duration = Duration::from_secs(5);
/// A peer whose lease is older than this gets a newer one without waiting for another frame.
const RENEWAL_AGE: Duration = Duration::from_secs(2);
/// A lease is sent only if it is this much newer than the peer's, which bounds the rate per link.
const MIN_RENEWAL_STEP: Duration = Duration::from_millis(500);
/// A frame includes a `LeaseMessage` if none was sent on its link for this long.
const PIGGYBACK_INTERVAL: Duration = Duration::from_secs(1);
/// A member may poll once its lease is this old. At a checkpoint a second, votes renew it sooner.
const POLL_AGE: Duration = Duration::from_millis(1700);
const POLL_INTERVAL: Duration = Duration::from_millis(900);
/// Expected polls per `POLL_INTERVAL` in the whole committee: normally, and above `URGENT_POLL_AGE`.
const POLL_COUNT: u64 = 4;
const URGENT_POLL_COUNT: u64 = 16;
const URGENT_POLL_AGE: Duration = Duration::from_secs(3);
/// At 80 bytes each, a link holds at most 2.5 KiB.
const MAX_PENDING_STATEMENTS: usize = 32;

/// What leases need to know about the node.
#[derive(Clone, Copy)]
pub struct LeaseContext<'a> {
    pub now: Duration,
    pub executed_height: u64,
    /// The committee of the height after `executed_height`.
    pub committee: &'a Committee,
    /// This node's key and an upper bound on the heights that it has signed, read after `now`.
    pub attestation: Option<(PublicKey, u64)>,
}

/// Which statements of a peer count.
#[derive(Clone, Copy, Debug)]
pub struct LeaseAuthority {
    /// The peer's key, if it is in the current or the next committee.
    pub member: Option<PublicKey>,
    /// Whether the peer is a member or has a bootstrap address. Only then does its lease count.
    pub is_trusted: bool,
}

#[derive(Default)]
struct LeaseLink {
    has_signer: bool,
    clock: Option<PeerClock>,
    /// The issue time of the newest lease that was sent to or received from the peer.
    peer_issued_at: Option<Duration>,
    piggyback_at: Duration,
    is_poll_due: bool,
    /// Statements above the executed height.
    pending: Vec<Statement>,
}

impl LeaseLink {
    /// Returns `lease` on the peer's clock, if it is sufficiently newer than the peer's own.
    fn create_renewal(&self, lease: Option<Lease>) -> Option<RelayedLease> {
        let Lease { issued_at, height } = lease?;
        let issued_at_ms = self.clock?.convert_time(issued_at)?.as_millis() as u64;
        let is_newer = self.peer_issued_at.is_none_or(|time| issued_at >= time + MIN_RENEWAL_STEP);
        is_newer.then_some(RelayedLease { issued_at_ms, height })
    }
}

/// Obtains this node's lease, and relays it.
#[derive(Default)]
pub struct Leases {
    evidence: Evidence,
    links: BTreeMap<ConnectionId, LeaseLink>,
    /// The links that get renewals in frames of their own.
    subscribers: BTreeSet<ConnectionId>,
    /// The links that need a frame now.
    due_links: BTreeSet<ConnectionId>,
    /// The values at the last call of `advance`.
    executed_height: u64,
    attestation: Option<(PublicKey, u64)>,
    relayed_lease: Option<Lease>,
    /// The newest `Echo::sent_at_ms` of any peer.
    contact_at: Option<Duration>,
    poll_at: Duration,
}

impl Leases {
    /// Returns the time since this node last provably had every checkpoint, if it ever had.
    pub fn get_age(&self, now: Duration) -> Option<Duration> {
        self.evidence.get_lease().map(|lease| now.saturating_sub(lease.issued_at))
    }

    pub fn is_valid(&self, now: Duration) -> bool {
        self.get_age(now).is_some_and(|age| age <= LEASE_DURATION)
    }

    /// Returns whether a message has arrived that was sent within `LEASE_DURATION`.
    pub fn has_contact(&self, now: Duration) -> bool {
        self.contact_at.is_some_and(|contact_at| now <= contact_at + LEASE_DURATION)
    }

    /// Returns the least height that this node must execute to use a lease that it has received.
    pub fn get_pending_height(&self) -> Option<u64> {
        let statements = self.links.values().flat_map(|link| &link.pending);
        statements.filter(|it| it.member.is_none()).map(|statement| statement.height).min()
    }

    /// Returns a lower bound on the peer's clock at `now`, once a reading of it has arrived.
    pub fn convert_to_peer_time(
        &self,
        connection: ConnectionId,
        now: Duration,
    ) -> Option<Duration> {
        self.links.get(&connection)?.clock?.convert_time(now)
    }

    pub fn add_link(&mut self, connection: ConnectionId) {
        self.links.insert(connection, LeaseLink::default());
    }

    /// Includes the link in polls.
    pub fn set_signer(&mut self, connection: ConnectionId) {
        self.links.entry(connection).and_modify(|link| link.has_signer = true);
    }

    pub fn set_subscriber(&mut self, connection: ConnectionId, is_subscriber: bool) {
        if !is_subscriber {
            self.subscribers.remove(&connection);
        } else if self.subscribers.insert(connection) {
            self.schedule_message(connection);
        }
    }

    /// Sends the peer a reading of this node's clock, without which it can date no lease.
    pub fn schedule_message(&mut self, connection: ConnectionId) {
        self.due_links.insert(connection);
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        self.subscribers.remove(&connection);
        self.due_links.remove(&connection);
        if self.links.is_empty() {
            // No renewal can arrive, so clients should fail over now.
            (self.evidence, self.contact_at) = (Evidence::default(), None);
        }
    }

    /// `now` must have been read after `message` arrived.
    pub fn handle_message(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        authority: LeaseAuthority,
        message: &LeaseMessage,
    ) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let is_first_reading = link.clock.is_none() && self.subscribers.contains(&connection);
        let is_polled = message.is_poll && authority.member.is_some();
        if is_first_reading || (is_polled && self.attestation.is_some()) {
            self.due_links.insert(connection);
        }
        let reading = Duration::from_millis(message.sender_clock_ms);
        if link.clock.and_then(|clock| clock.convert_time(now)) <= Some(reading) {
            link.clock = Some(PeerClock { reading, received_at: now });
        }
        let Some(Echo { sent_at_ms, attested_height, lease }) = message.echo else { return };
        let sent_at = Duration::from_millis(sent_at_ms);
        if sent_at > now || lease.is_some_and(|lease| lease.issued_at_ms > sent_at_ms) {
            tracing::debug!(connection = connection.0, ?now, ?message, "ignoring a postdated echo");
            return;
        }
        self.contact_at = self.contact_at.max(Some(sent_at));
        let lease = lease.map(|RelayedLease { issued_at_ms, height }| Statement {
            issued_at: Duration::from_millis(issued_at_ms),
            height,
            member: None,
        });
        link.peer_issued_at = link.peer_issued_at.max(lease.map(|lease| lease.issued_at));
        let lease = lease.filter(|_| authority.is_trusted);
        let attestation = attested_height.zip(authority.member).map(|(height, member)| Statement {
            issued_at: sent_at,
            height,
            member: Some(member),
        });
        for statement in lease.into_iter().chain(attestation) {
            if statement.height <= self.executed_height {
                self.evidence.add_statement(statement);
            } else if link.pending.len() < MAX_PENDING_STATEMENTS {
                link.pending.push(statement);
            }
        }
    }

    /// Expires statements, renews the peers' leases and polls the members. Called once a second.
    pub fn handle_tick(&mut self, now: Duration, committee: &Committee, rng: &mut impl RngExt) {
        if let Some(end) = now.checked_sub(LEASE_DURATION) {
            self.evidence.remove_attestations(end);
            for link in self.links.values_mut() {
                link.pending.retain(|statement| statement.issued_at > end);
            }
        }
        self.schedule_renewals(now);
        let age = self.get_age(now).unwrap_or(Duration::MAX);
        if let Some((key, _)) = self.attestation
            && age >= POLL_AGE
            && now >= self.poll_at
        {
            self.poll_at = now + POLL_INTERVAL;
            // In proportion to seats, so that every group that can issue a lease polls often enough.
            let poll_count = if age >= URGENT_POLL_AGE { URGENT_POLL_COUNT } else { POLL_COUNT };
            let weight = poll_count * u64::from(get_seats(committee, &key));
            if rng.random_range(0..u64::from(committee.get_total_seats())) < weight {
                self.schedule_poll();
            }
        }
    }

    /// Applies what has changed in `context`. Must precede [`Self::create_message`] in each turn.
    pub fn advance(&mut self, context: &LeaseContext<'_>) {
        let LeaseContext { now, executed_height, committee, attestation } = *context;
        if mem::replace(&mut self.executed_height, executed_height) != executed_height {
            for link in self.links.values_mut() {
                for statement in link.pending.extract_if(.., |it| it.height <= executed_height) {
                    self.evidence.add_statement(statement);
                }
            }
        }
        let previous_attestation = mem::replace(&mut self.attestation, attestation);
        if let Some((key, height)) = attestation {
            if previous_attestation.is_none() {
                self.schedule_poll();
            }
            if height <= executed_height {
                self.evidence.add_statement(Statement {
                    issued_at: now,
                    height,
                    member: Some(key),
                });
            }
        }
        self.evidence.issue_lease(committee, executed_height);
        let lease = self.evidence.get_lease();
        if mem::replace(&mut self.relayed_lease, lease) != lease {
            self.schedule_renewals(now);
        }
    }

    fn schedule_poll(&mut self) {
        for (connection, link) in self.links.iter_mut().filter(|(_, link)| link.has_signer) {
            link.is_poll_due = true;
            self.due_links.insert(*connection);
        }
    }

    /// The trigger is the age of the peer's lease, not an interval. All nodes downstream are then due
    /// as well, so a renewal crosses any number of hops without waiting at each.
    fn schedule_renewals(&mut self, now: Duration) {
        self.due_links.extend(self.subscribers.iter().filter(|connection| {
            let link = &self.links[connection];
            link.peer_issued_at.is_none_or(|issued_at| now >= issued_at + RENEWAL_AGE)
                && link.create_renewal(self.evidence.get_lease()).is_some()
        }));
    }

    /// Returns the links whose message must not wait for another frame.
    pub fn list_due_links(&self) -> Vec<ConnectionId> {
        self.due_links.iter().copied().collect()
    }

    /// Returns the message to include in a frame on `connection`, if there is one to send.
    pub fn create_message(
        &mut self,
        now: Duration,
        connection: ConnectionId,
    ) -> Option<LeaseMessage> {
        let link = self.links.get_mut(&connection)?;
        let own_lease = self.evidence.get_lease();
        let lease = link.create_renewal(own_lease);
        if !self.due_links.remove(&connection) && lease.is_none() && now < link.piggyback_at {
            return None;
        }
        link.piggyback_at = now + PIGGYBACK_INTERVAL;
        if lease.is_some() {
            link.peer_issued_at = own_lease.map(|lease| lease.issued_at);
        }
        let echo = link.clock.and_then(|clock| clock.convert_time(now)).map(|sent_at| Echo {
            sent_at_ms: sent_at.as_millis() as u64,
            attested_height: self.attestation.map(|(_, height)| height),
            lease,
        });
        let is_poll = mem::take(&mut link.is_poll_due);
        Some(LeaseMessage { sender_clock_ms: now.as_millis() as u64, is_poll, echo })
    }
}
