//! Leases: evidence that a node has every checkpoint that existed at a recent time (rule R5).
//!
//! A member *attests* that it has signed nothing above some height. Attestations of two thirds of the
//! seats include an honest signer of any certificate, so they show that none exists above it. A node gets them on its own links to those
//! members, or as a [`LeaseProof`]; it takes no peer's word for them. A statement counts only once the
//! node has executed its height, so a false claim to be ahead revokes nothing.
//!
//! Every time in this module is a reading of a clock that also runs while the machine is suspended.

mod clock;
mod evidence;
mod message;
mod proof;
mod round_trip;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use clock::PeerClock;
pub use evidence::get_seats;
use evidence::{Attestation, Evidence};
pub use message::{Echo, LeaseMessage};
use pawl_certificate::{Committee, PublicKey};
use proof::exceeds_fault_bound;
pub use proof::{LeaseProof, SignedLease, is_lease_weight, is_tagged_root};
use round_trip::RoundTrip;

use crate::ConnectionId;

/// A lease is valid for this long. This is the documented bound on the staleness of an answer.
pub const LEASE_DURATION: Duration = Duration::from_secs(5);
/// A frame includes a `LeaseMessage` if none was sent on its link for this long.
const PIGGYBACK_INTERVAL: Duration = Duration::from_secs(1);
/// At 72 bytes each, a link holds at most 2.3 KiB.
const MAX_PENDING_ATTESTATIONS: usize = 32;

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

#[derive(Default)]
struct LeaseLink {
    has_signer: bool,
    clock: Option<PeerClock>,
    round_trip: RoundTrip,
    piggyback_at: Duration,
    is_poll_due: bool,
    newest_attestation: Option<Attestation>,
    /// Attestations above the executed height.
    pending: Vec<Attestation>,
}

/// A proof that may not be verified yet. A node that nobody queries thus spends no pairing on it.
struct ReceivedProof {
    /// When this node created the nonce.
    issued_at: Duration,
    /// `None` if this node has aggregated it.
    source: Option<ConnectionId>,
    lease: Arc<SignedLease>,
}

/// Obtains this node's lease.
#[derive(Default)]
pub struct Leases {
    evidence: Evidence,
    /// The newest of each source, newest first.
    proofs: Vec<ReceivedProof>,
    links: BTreeMap<ConnectionId, LeaseLink>,
    /// The links that need a frame now.
    due_links: BTreeSet<ConnectionId>,
    /// The values at the last call of `advance`.
    executed_height: u64,
    attestation: Option<(PublicKey, u64)>,
    /// The newest `Echo::sent_at_ms` of any peer.
    contact_at: Option<Duration>,
}

impl Leases {
    /// Returns the time since this node last provably had every checkpoint, if it ever had. Verifies
    /// the newest proof if that is new.
    pub fn get_age(&self, now: Duration) -> Option<Duration> {
        self.find_age(now, SignedLease::verify_proof)
    }

    /// As [`Self::get_age`], if all unverified proofs are valid. Only for the timing of renewals.
    pub fn get_claimed_age(&self, now: Duration) -> Option<Duration> {
        self.find_age(now, |lease| lease.get_validity() != Some(false))
    }

    /// Verifies a proof only if no verified evidence is recent enough.
    pub fn is_valid(&self, now: Duration) -> bool {
        let is_recent = |age: Duration| age <= LEASE_DURATION;
        self.find_age(now, |lease| lease.get_validity() == Some(true)).is_some_and(is_recent)
            || self.get_age(now).is_some_and(is_recent)
    }

    fn find_age(&self, now: Duration, accepts: impl Fn(&SignedLease) -> bool) -> Option<Duration> {
        let issued_at = self.evidence.get_issue_time();
        let mut newer = self.proofs.iter().take_while(|proof| Some(proof.issued_at) > issued_at);
        let proven_at = newer.find(|proof| accepts(&proof.lease)).map(|proof| proof.issued_at);
        proven_at.or(issued_at).map(|time| now.saturating_sub(time))
    }

    /// Returns whether a message has arrived that was sent within `LEASE_DURATION`.
    pub fn has_contact(&self, now: Duration) -> bool {
        self.contact_at.is_some_and(|contact_at| now <= contact_at + LEASE_DURATION)
    }

    /// Returns the time since this node was provably in contact with an honest member of `committee`.
    /// Unlike a lease, that contact outlasts a pause which leaves a third of the seats connected.
    pub fn get_member_contact_age(&self, now: Duration, committee: &Committee) -> Option<Duration> {
        let attestations = self.links.values().filter_map(|link| link.newest_attestation);
        let own_contact = self.attestation.map(|(member, _)| (now, member));
        let mut contacts =
            Vec::from_iter(attestations.map(|it| (it.attested_at, it.member)).chain(own_contact));
        contacts.sort_unstable_by_key(|(time, _)| Reverse(*time));
        let (mut members, mut seats) = (BTreeSet::new(), 0);
        contacts.retain(|(_, member)| members.insert(*member));
        let (time, _) = contacts.into_iter().find(|(_, member)| {
            seats += get_seats(committee, member);
            exceeds_fault_bound(committee, seats)
        })?;
        Some(now.saturating_sub(time))
    }

    /// Returns whether this node's key attests.
    pub fn is_attesting(&self) -> bool {
        self.attestation.is_some()
    }

    /// Returns a lower bound on the peer's clock at `now`, once a reading of it has arrived.
    pub fn convert_to_peer_time(
        &self,
        connection: ConnectionId,
        now: Duration,
    ) -> Option<Duration> {
        self.links.get(&connection)?.clock?.convert_time(now)
    }

    /// Returns the least recent age at which a dated statement has arrived on `connection`.
    pub fn get_round_trip(&self, connection: ConnectionId) -> Option<Duration> {
        self.links.get(&connection)?.round_trip.get_minimum()
    }

    pub fn add_link(&mut self, connection: ConnectionId) {
        self.links.insert(connection, LeaseLink::default());
    }

    /// Includes the link in the poll that starts this node's attestations.
    pub fn set_signer(&mut self, connection: ConnectionId) {
        self.links.entry(connection).and_modify(|link| link.has_signer = true);
    }

    /// Sends the peer a reading of this node's clock, without which it can date nothing.
    pub fn schedule_message(&mut self, connection: ConnectionId) {
        self.due_links.insert(connection);
    }

    /// Asks the peer for an attestation.
    pub fn schedule_poll(&mut self, connection: ConnectionId) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.is_poll_due = true;
            self.due_links.insert(connection);
        }
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.links.remove(&connection);
        self.due_links.remove(&connection);
        if self.links.is_empty() {
            // No renewal can arrive, so clients should fail over now.
            (self.evidence, self.contact_at) = (Evidence::default(), None);
            self.proofs.clear();
        }
    }

    /// Adds a proof of a nonce from `issued_at`. This node must have executed its height, and have
    /// reached its term.
    pub fn add_proof(
        &mut self,
        issued_at: Duration,
        source: Option<ConnectionId>,
        lease: Arc<SignedLease>,
    ) {
        self.adopt_verified_proofs();
        let is_superseded = |held: &ReceivedProof| {
            held.source == source
                && (held.issued_at >= issued_at || held.lease.get_validity() == Some(false))
        };
        if !self.proofs.iter().any(is_superseded) {
            self.proofs.retain(|held| held.source != source);
            self.proofs.push(ReceivedProof { issued_at, source, lease });
            self.proofs.sort_by_key(|proof| Reverse(proof.issued_at));
        }
    }

    fn adopt_verified_proofs(&mut self) {
        for proof in self.proofs.extract_if(.., |it| it.lease.get_validity() == Some(true)) {
            self.evidence.add_lease(proof.issued_at);
        }
    }

    /// Removes the proofs that have failed verification, and returns whether there was one.
    pub fn remove_forged_proofs(&mut self) -> bool {
        self.proofs.extract_if(.., |it| it.lease.get_validity() == Some(false)).count() > 0
    }

    /// `now` must have been read after `message` arrived. `member` is the peer's key, if that is in the
    /// current or the next committee.
    pub fn handle_message(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        member: Option<PublicKey>,
        message: &LeaseMessage,
    ) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        if link.clock.is_none() || (message.is_poll && self.attestation.is_some()) {
            self.due_links.insert(connection);
        }
        let reading = Duration::from_millis(message.sender_clock_ms);
        if link.clock.and_then(|clock| clock.convert_time(now)) <= Some(reading) {
            link.clock = Some(PeerClock { reading, received_at: now });
        }
        let Some(Echo { sent_at_ms, attested_height }) = message.echo else { return };
        let attested_at = Duration::from_millis(sent_at_ms);
        if attested_at > now {
            tracing::debug!(connection = connection.0, ?now, ?message, "ignoring a postdated echo");
            return;
        }
        link.round_trip.add_sample(now, now - attested_at);
        self.contact_at = self.contact_at.max(Some(attested_at));
        let Some((height, member)) = attested_height.zip(member) else { return };
        let attestation = Attestation { attested_at, height, member };
        link.newest_attestation = Some(attestation);
        if height <= self.executed_height {
            self.evidence.add_attestation(attestation);
        } else if link.pending.len() < MAX_PENDING_ATTESTATIONS {
            link.pending.push(attestation);
        }
    }

    /// Expires attestations, and the proofs of closed links. Called once a second.
    pub fn handle_tick(&mut self, now: Duration) {
        self.adopt_verified_proofs();
        let Some(end) = now.checked_sub(LEASE_DURATION) else { return };
        self.evidence.remove_attestations(end);
        for link in self.links.values_mut() {
            link.pending.retain(|attestation| attestation.attested_at > end);
        }
        self.proofs.retain(|proof| {
            proof.issued_at >= end || proof.source.is_some_and(|it| self.links.contains_key(&it))
        });
    }

    /// Applies what has changed in `context`. Must precede [`Self::create_message`] in each turn.
    pub fn advance(&mut self, context: &LeaseContext<'_>) {
        let LeaseContext { now, executed_height, committee, attestation } = *context;
        if mem::replace(&mut self.executed_height, executed_height) != executed_height {
            for link in self.links.values_mut() {
                for attestation in link.pending.extract_if(.., |it| it.height <= executed_height) {
                    self.evidence.add_attestation(attestation);
                }
            }
        }
        let previous_attestation = mem::replace(&mut self.attestation, attestation);
        if let Some((member, height)) = attestation {
            if previous_attestation.is_none() {
                for (connection, link) in self.links.iter_mut().filter(|(_, it)| it.has_signer) {
                    link.is_poll_due = true;
                    self.due_links.insert(*connection);
                }
            }
            if height <= executed_height {
                self.evidence.add_attestation(Attestation { attested_at: now, height, member });
                // A node trusts its own key, which is then in every quorum.
                if exceeds_fault_bound(committee, get_seats(committee, &member)) {
                    self.evidence.add_lease(now);
                }
            }
        }
        self.evidence.issue_lease(committee);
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
        let is_due = self.due_links.remove(&connection);
        let link = self.links.get_mut(&connection).filter(|it| is_due || now >= it.piggyback_at)?;
        link.piggyback_at = now + PIGGYBACK_INTERVAL;
        let echo = link.clock.and_then(|clock| clock.convert_time(now)).map(|sent_at| Echo {
            sent_at_ms: sent_at.as_millis() as u64,
            attested_height: self.attestation.map(|(_, height)| height),
        });
        let is_poll = mem::take(&mut link.is_poll_due);
        Some(LeaseMessage { sender_clock_ms: now.as_millis() as u64, is_poll, echo })
    }
}
