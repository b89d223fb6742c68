//! Which linked members can vote now (rule A20). A link alone may lead to a signer that is syncing or hangs.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Committee, PublicKey, Seats, hash_value};
use pawl_peers::{ConnectionId, LEASE_DURATION, Peers, WireMessage};

use crate::{CheckpointChain, Context, Message, lag::TOLERATED_LAG_HEIGHTS};

const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// The heartbeats per second that a node gets from one committee, which divides them by seats.
const MAX_HEARTBEAT_RATE: u32 = 32;
/// A heartbeat is valid for its member's interval plus this, which covers a lost one or a round trip.
const HEARTBEAT_MARGIN: Duration = Duration::from_secs(2);
/// A heartbeat is one round trip old when it arrives. On a slow link, the margin exceeds that by this.
const ROUND_TRIP_MARGIN: Duration = Duration::from_secs(1);
/// The interval of a standby whose key has no seat. It is that of a member with one seat.
const UNSEATED_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(10);

/// All members send at this phase of the wall clock, when no lease is being renewed.
const HEARTBEAT_PHASE: Duration = Duration::from_millis(1500);

/// From each node of a member to the other members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Heartbeat {
    /// A lower bound on the receiver's clock of leases. `None` until the sender has a reading of it.
    pub sent_at_ms: Option<u64>,
    pub state: HeartbeatState,
    /// The seats of the current and the next committee whose votes the sender does not get, except
    /// the receiver's.
    pub missing_seats: [Seats; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum HeartbeatState {
    /// The sender can vote at `height`.
    Ready {
        height: u64,
    },
    NotReady,
    /// Another node, or none, has the sender's remote guard.
    Standby,
}

/// What the heartbeats of a member's nodes show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberState {
    /// No node of the member has sent a recent heartbeat.
    Unknown,
    NotReady,
    Ready {
        missing_seats: [Seats; 2],
    },
}

/// The newest heartbeat of a link.
struct Evidence {
    /// On the clock of leases.
    expires_at: Duration,
    heartbeat: Heartbeat,
}

#[derive(Default)]
pub(crate) struct Heartbeats {
    received: BTreeMap<ConnectionId, Evidence>,
    /// For each member, until when a standby's heartbeat counts as contact: one margin beyond the newest
    /// heartbeat of a node with the guard. So one member's takeover causes none at the others.
    voter_contacts: BTreeMap<PublicKey, Duration>,
    /// The links that have been sent a dated heartbeat.
    informed_links: BTreeSet<ConnectionId>,
    /// When the next heartbeat to all links is due.
    broadcast_at: Option<Duration>,
    sent_state: Option<mem::Discriminant<HeartbeatState>>,
}

impl Heartbeats {
    pub fn get_deadline(&self) -> Option<Duration> {
        self.broadcast_at
    }

    /// Sends `state` if `own_key` is a member or this node is a standby (rule G7): once per interval, when
    /// it changes, and on each new link.
    pub fn send_heartbeats<M: BorshSerialize + Clone>(
        &mut self,
        context: &mut Context<M>,
        own_key: &PublicKey,
        state: HeartbeatState,
    ) {
        let is_standby = state == HeartbeatState::Standby;
        let interval = compute_heartbeat_interval(&context.checkpoints, own_key);
        let Some(interval) = interval.or(is_standby.then_some(UNSEATED_HEARTBEAT_INTERVAL)) else {
            self.broadcast_at = None;
            return;
        };
        let kind = mem::discriminant(&state);
        let is_broadcast = self.sent_state.replace(kind) != Some(kind)
            || self.broadcast_at.is_none_or(|time| context.now >= time);
        if is_broadcast {
            self.broadcast_at = Some(schedule_broadcast(context, own_key, interval));
        }
        let Context { lease_time, checkpoints, peers, .. } = context;
        self.voter_contacts.retain(|_, end_time| *lease_time < *end_time);
        let recipients = Vec::from_iter(peers.iter().filter_map(|(connection, peer)| {
            let is_due = is_broadcast || !self.informed_links.contains(&connection);
            let key = peer.signer.filter(|key| is_due && key != own_key)?;
            // A standby that is syncing may not know the current members.
            (is_standby || checkpoints.is_member(&key)).then_some((connection, key))
        }));
        if recipients.is_empty() {
            return;
        }
        let missing_members = Vec::from_iter(checkpoints.iter_committees().map(|committee| {
            Vec::from_iter(committee.get_record().members.iter().filter(|member| {
                member.public_key != *own_key
                    && !self.is_voting(peers, *lease_time, &member.public_key)
            }))
        }));
        for (connection, recipient) in recipients {
            let mut missing_seats = [0; 2];
            for (seats, members) in missing_seats.iter_mut().zip(&missing_members) {
                let others = members.iter().filter(|member| member.public_key != recipient);
                *seats = others.map(|member| member.seats).sum();
            }
            let sent_at = peers.get_leases().convert_to_peer_time(connection, *lease_time);
            // An undated heartbeat is no evidence, but its frame lets the peer date its own.
            self.informed_links.extend(sent_at.map(|_| connection));
            let sent_at_ms = sent_at.map(|time| time.as_millis() as u64);
            let heartbeat = Heartbeat { sent_at_ms, state, missing_seats };
            peers.send(connection, Message::Heartbeat(heartbeat));
        }
    }

    pub fn receive_heartbeat<M: BorshSerialize + Clone>(
        &mut self,
        Context { lease_time, checkpoints, peers, .. }: &Context<M>,
        connection: ConnectionId,
        sender: &PublicKey,
        mut heartbeat: Heartbeat,
    ) {
        let Some(interval) = compute_heartbeat_interval(checkpoints, sender) else { return };
        let sent_at = heartbeat.sent_at_ms.map(Duration::from_millis);
        let Some(sent_at) = sent_at.filter(|time| time <= lease_time) else { return };
        let min_height =
            checkpoints.get_certified_height().saturating_sub(TOLERATED_LAG_HEIGHTS) + 1;
        if matches!(heartbeat.state, HeartbeatState::Ready { height } if height < min_height) {
            heartbeat.state = HeartbeatState::NotReady;
        }
        let round_trip = peers.get_leases().get_round_trip(connection).unwrap_or_default();
        let margin = (round_trip + ROUND_TRIP_MARGIN).clamp(HEARTBEAT_MARGIN, LEASE_DURATION);
        let expires_at = sent_at + interval + margin;
        if heartbeat.state != HeartbeatState::Standby {
            let end_time = self.voter_contacts.entry(*sender).or_default();
            *end_time = (expires_at + HEARTBEAT_MARGIN).max(*end_time);
        }
        if self
            .received
            .get(&connection)
            .is_none_or(|held| held.heartbeat.sent_at_ms <= heartbeat.sent_at_ms)
        {
            self.received.insert(connection, Evidence { expires_at, heartbeat });
        }
    }

    pub fn remove_link(&mut self, connection: ConnectionId) {
        self.received.remove(&connection);
        self.informed_links.remove(&connection);
    }

    /// Yields the links of `member` whose newest heartbeat is valid at `lease_time`.
    fn iter_heartbeats<'a>(
        &'a self,
        peers: &'a Peers<impl WireMessage>,
        lease_time: Duration,
        member: &PublicKey,
    ) -> impl Iterator<Item = (ConnectionId, &'a Heartbeat)> {
        peers.get_signer_links(member).iter().filter_map(move |connection| {
            let evidence = self.received.get(connection)?;
            (lease_time < evidence.expires_at).then_some((*connection, &evidence.heartbeat))
        })
    }

    pub fn get_member_state(
        &self,
        peers: &Peers<impl WireMessage>,
        lease_time: Duration,
        member: &PublicKey,
    ) -> MemberState {
        let mut state = MemberState::Unknown;
        for (_, heartbeat) in self.iter_heartbeats(peers, lease_time, member) {
            if let HeartbeatState::Ready { .. } = heartbeat.state {
                return MemberState::Ready { missing_seats: heartbeat.missing_seats };
            }
            state = MemberState::NotReady;
        }
        state
    }

    pub fn is_voting(
        &self,
        peers: &Peers<impl WireMessage>,
        lease_time: Duration,
        member: &PublicKey,
    ) -> bool {
        matches!(self.get_member_state(peers, lease_time, member), MemberState::Ready { .. })
    }

    /// Returns whether the node with the guard of `member` is heard, or a standby may be taking over.
    fn has_contact(
        &self,
        peers: &Peers<impl WireMessage>,
        lease_time: Duration,
        member: &PublicKey,
    ) -> bool {
        self.voter_contacts.get(member).is_some_and(|end_time| lease_time < *end_time)
            && self.iter_heartbeats(peers, lease_time, member).next().is_some()
    }

    /// Returns the seats of `own_key` and of the members whose voter is in contact.
    pub fn count_contact_seats(
        &self,
        peers: &Peers<impl WireMessage>,
        lease_time: Duration,
        committee: &Committee,
        own_key: &PublicKey,
    ) -> Seats {
        let members = committee.get_record().members.iter().filter(|member| {
            member.public_key == *own_key || self.has_contact(peers, lease_time, &member.public_key)
        });
        members.map(|member| member.seats).sum()
    }

    /// Returns the link to the node that has the guard of `member`.
    pub fn find_active_link(
        &self,
        peers: &Peers<impl WireMessage>,
        lease_time: Duration,
        member: &PublicKey,
    ) -> Option<ConnectionId> {
        let heartbeats = self.iter_heartbeats(peers, lease_time, member);
        let active = heartbeats.filter(|(_, heartbeat)| heartbeat.state != HeartbeatState::Standby);
        active.max_by_key(|(_, heartbeat)| heartbeat.sent_at_ms).map(|(connection, _)| connection)
    }
}

/// Returns the next slot of `key`, which is within `interval`. Heartbeats of one slot share a wakeup, and
/// members that became ready together still use all slots.
fn schedule_broadcast<M>(context: &Context<M>, key: &PublicKey, interval: Duration) -> Duration {
    let slot_length_s = 2 - interval.as_secs() % 2;
    let slot = u64::from(hash_value("pawl/heartbeat-slot", key).0[0])
        % (interval.as_secs() / slot_length_s);
    let phase = HEARTBEAT_PHASE + Duration::from_secs(slot * slot_length_s);
    context.find_next_phase(context.now + Duration::from_nanos(1), interval, phase)
}

/// Returns `None` if `key` has no seat in the current or the next committee. The interval is in whole seconds.
fn compute_heartbeat_interval(checkpoints: &CheckpointChain, key: &PublicKey) -> Option<Duration> {
    let intervals = checkpoints.iter_committees().filter_map(|committee| {
        let seats = committee.get_member(committee.find_member(key)?).ok()?.seats;
        Some(
            MIN_HEARTBEAT_INTERVAL
                * committee.get_total_seats().div_ceil(MAX_HEARTBEAT_RATE * seats),
        )
    });
    intervals.min()
}
