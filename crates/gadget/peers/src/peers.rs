//! The open links, their outgoing queues, and the outputs for the host.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use pawl_certificate::PublicKey;
use rand::{Rng, RngExt, seq::IteratorRandom};

use crate::{
    ConnectionId, Endpoint, LinkMessage, LinkOutput, Peer, PeerStatus, Quota, Refusal,
    Subscription, WireMessage, frame::count_frame_messages, heartbeat::PING_DELAY, lease::Leases,
    quota::Quotas, refusals::Refusals,
};

/// Work for a trusted link that has closed before this many others counts as untrusted.
const MAX_CLOSED_TRUSTED_LINKS: usize = 256;

/// A change that other parts of the engine must hear of.
pub enum LinkChange {
    /// This node or its peer has subscribed to blocks and transactions on a link.
    RelayStarted(ConnectionId),
    Closed(ConnectionId),
    Reachability {
        signer: PublicKey,
        is_reachable: bool,
    },
}

pub struct Peers<M> {
    pub(crate) leases: Leases,
    pub(crate) refusals: Refusals,
    links: BTreeMap<ConnectionId, Peer>,
    relay_links: BTreeSet<ConnectionId>,
    signer_links: BTreeMap<PublicKey, Vec<ConnectionId>>,
    /// The messages of the links that get a frame in this turn.
    outboxes: BTreeMap<ConnectionId, Vec<M>>,
    /// The keys of `outboxes`, in the order of their first message.
    flushable_links: Vec<ConnectionId>,
    /// Of the untrusted and the trusted links, so that no number of the former slows the latter.
    quotas: [Quotas; 2],
    /// Newest first.
    closed_trusted_links: VecDeque<ConnectionId>,
    pub(crate) was_evicted: bool,
    changes: VecDeque<LinkChange>,
    outputs: VecDeque<LinkOutput<M>>,
}

impl<M> Default for Peers<M> {
    fn default() -> Self {
        Self {
            leases: Leases::default(),
            links: BTreeMap::new(),
            relay_links: BTreeSet::new(),
            signer_links: BTreeMap::new(),
            outboxes: BTreeMap::new(),
            flushable_links: Vec::new(),
            refusals: Refusals::default(),
            quotas: Default::default(),
            closed_trusted_links: VecDeque::new(),
            was_evicted: false,
            changes: VecDeque::new(),
            outputs: VecDeque::new(),
        }
    }
}

impl<M: WireMessage> Peers<M> {
    /// Its times are those of [`crate::LinkManager::get_lease_time`].
    pub fn get_leases(&self) -> &Leases {
        &self.leases
    }

    pub fn get_leases_mut(&mut self) -> &mut Leases {
        &mut self.leases
    }

    /// Returns whether a full peer has recently closed a link. This node may then lose every link to a
    /// member, so the other peers that it has chosen bring it certificates and leases too (rule S2).
    pub fn was_evicted(&self) -> bool {
        self.was_evicted
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Peer> {
        self.links.get(&connection)
    }

    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<&mut Peer> {
        self.links.get_mut(&connection)
    }

    pub fn iter(&self) -> impl Iterator<Item = (ConnectionId, &Peer)> {
        self.links.iter().map(|(connection, peer)| (*connection, peer))
    }

    pub fn iter_relay(&self) -> impl Iterator<Item = (ConnectionId, &Peer)> {
        self.relay_links.iter().map(|connection| (*connection, &self.links[connection]))
    }

    pub fn is_trusted(&self, connection: ConnectionId) -> bool {
        self.get(connection).is_some_and(|peer| peer.is_trusted)
    }

    /// See [`Peer::indirect_address`].
    pub(crate) fn is_direct(&self, connection: ConnectionId) -> bool {
        self.get(connection).is_some_and(|peer| peer.indirect_address.is_none())
    }

    /// Counts the links that relay or lead to a signer or a trusted peer.
    pub fn count_peers(&self) -> usize {
        self.links.values().filter(|it| it.is_relay || it.is_trusted || it.signer.is_some()).count()
    }

    /// Draws a link that satisfies `is_candidate`. Half of the draws are among the trusted ones.
    pub fn choose_peer(
        &self,
        rng: &mut impl Rng,
        is_candidate: impl Fn(&Peer) -> bool,
    ) -> Option<ConnectionId> {
        let candidates = || self.iter().filter(|(_, peer)| is_candidate(peer));
        let is_restricted = candidates().any(|(_, peer)| peer.is_trusted) && rng.random_bool(0.5);
        let chosen = candidates().filter(|(_, peer)| peer.is_trusted || !is_restricted).choose(rng);
        chosen.map(|(connection, _)| connection)
    }

    /// Returns the refusals of the last minute, newest first.
    pub fn iter_refusals(&self) -> impl Iterator<Item = &Refusal> {
        self.refusals.iter()
    }

    /// Returns the links to the node or nodes that hold `signer`, oldest first.
    pub fn get_signer_links(&self, signer: &PublicKey) -> &[ConnectionId] {
        self.signer_links.get(signer).map_or(&[], Vec::as_slice)
    }

    /// As [`Self::charge_quota`], for [`Quota::Requests`].
    pub fn charge_peer(&mut self, now: Duration, connection: ConnectionId, cost: Duration) -> bool {
        self.charge_quota(now, connection, Quota::Requests, cost)
    }

    /// Counts `cost` of this node's time against a peer, and returns whether the peer was still within
    /// its share. One peer may use all of `quota`; once it is exhausted, the busy peers get equal parts.
    /// Work for a link that has since closed still uses up the quota.
    pub fn charge_quota(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        quota: Quota,
        cost: Duration,
    ) -> bool {
        let Some(peer) = self.links.get(&connection) else {
            let was_trusted = self.closed_trusted_links.contains(&connection);
            self.quotas[usize::from(was_trusted)].charge_total(now, quota, cost);
            return false;
        };
        self.quotas[usize::from(peer.is_trusted)].charge_link(now, connection, quota, cost)
    }

    /// Records that a dial of `endpoint.address` has reached `endpoint.node_id`.
    pub(crate) fn confirm_address(&mut self, Endpoint { node_id, address, .. }: Endpoint) {
        for peer in self.links.values_mut() {
            peer.is_address_confirmed |= (peer.node_id, peer.address) == (node_id, address);
        }
    }

    /// Adds a link without a signer or a subscription.
    pub(crate) fn insert(&mut self, connection: ConnectionId, peer: Peer) {
        self.leases.add_link(connection);
        self.quotas[usize::from(peer.is_trusted)].add_link(connection);
        self.links.insert(connection, peer);
    }

    pub(crate) fn set_signer(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        signer: PublicKey,
    ) {
        let Some(peer) = self.links.get_mut(&connection) else { return };
        (peer.signer, peer.unverified_record) = (Some(signer), None);
        let links = self.signer_links.entry(signer).or_default();
        // Rule G7. A link that nobody has pinged yet may lead to a live process, however long its silence.
        for other in links.iter() {
            if let Some(peer) = self.links.get_mut(other).filter(|it| it.get_ping_times().is_none())
            {
                peer.last_received_at = peer.last_received_at.max(now.saturating_sub(PING_DELAY));
            }
        }
        links.push(connection);
        // Also for a second link: the first may lead to a process that has since restarted.
        self.changes.push_back(LinkChange::Reachability { signer, is_reachable: true });
        self.leases.set_signer(connection);
    }

    pub(crate) fn set_trusted(&mut self, connection: ConnectionId, is_trusted: bool) {
        let peer = self.links.get_mut(&connection);
        if peer.is_some_and(|peer| mem::replace(&mut peer.is_trusted, is_trusted) != is_trusted) {
            self.quotas[usize::from(!is_trusted)].remove_link(connection);
            self.quotas[usize::from(is_trusted)].add_link(connection);
        }
    }

    pub(crate) fn set_own_subscription(&mut self, connection: ConnectionId, value: Subscription) {
        let Some(peer) = self.links.get_mut(&connection) else { return };
        if !mem::replace(&mut peer.own_subscription, value).relay && value.relay {
            self.changes.push_back(LinkChange::RelayStarted(connection));
        }
        self.update_relay(connection);
        self.leases.schedule_message(connection);
        self.schedule_status(connection);
    }

    pub(crate) fn set_remote_subscription(
        &mut self,
        connection: ConnectionId,
        value: Subscription,
    ) {
        let Some(peer) = self.links.get_mut(&connection) else { return };
        let previous = mem::replace(&mut peer.remote_subscription, value);
        if value.relay && !previous.relay {
            self.changes.push_back(LinkChange::RelayStarted(connection));
        }
        if value.finality && !previous.finality {
            peer.expected_height = u64::MAX;
        }
        self.update_relay(connection);
        if value.finality && !previous.finality {
            self.leases.schedule_message(connection);
            self.schedule_status(connection);
        }
    }

    fn update_relay(&mut self, connection: ConnectionId) {
        let peer = self.links.get_mut(&connection).expect("the caller has found the link");
        peer.is_relay = peer.own_subscription.relay || peer.remote_subscription.relay;
        match peer.is_relay {
            true => self.relay_links.insert(connection),
            false => self.relay_links.remove(&connection),
        };
    }

    /// Forgets a link that is closed.
    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        let Some(peer) = self.links.remove(&connection) else { return };
        self.relay_links.remove(&connection);
        self.leases.remove_link(connection);
        self.quotas[usize::from(peer.is_trusted)].remove_link(connection);
        if peer.is_trusted {
            self.closed_trusted_links.truncate(MAX_CLOSED_TRUSTED_LINKS - 1);
            self.closed_trusted_links.push_front(connection);
        }
        self.changes.push_back(LinkChange::Closed(connection));
        let Some(signer) = peer.signer else { return };
        let links = self.signer_links.entry(signer).or_default();
        links.retain(|link| *link != connection);
        if links.is_empty() {
            self.signer_links.remove(&signer);
            self.changes.push_back(LinkChange::Reachability { signer, is_reachable: false });
        }
    }

    /// Closes a link because of what its peer did, and reports `reason` in the log and the status.
    pub fn disconnect(&mut self, connection: ConnectionId, reason: impl Into<String>) {
        let reason = reason.into();
        if let Some(&Peer { address, is_outbound, .. }) = self.links.get(&connection) {
            self.refusals.add_refusal(Refusal { address, reason: reason.clone(), is_outbound });
        }
        self.close_link(connection, reason);
    }

    /// Closes a connection for a routine cause.
    pub(crate) fn close_link(&mut self, connection: ConnectionId, reason: impl Into<String>) {
        self.remove(connection);
        self.outputs.push_back(LinkOutput::Disconnect { connection, reason: reason.into() });
    }

    fn open_outbox(&mut self, connection: ConnectionId) -> Option<&mut Vec<M>> {
        self.links.get(&connection)?;
        Some(self.outboxes.entry(connection).or_insert_with(|| {
            self.flushable_links.push(connection);
            Vec::new()
        }))
    }

    /// Makes the next flush write to a link, with whatever periodic messages are due.
    pub fn schedule_frame(&mut self, connection: ConnectionId) {
        self.open_outbox(connection);
    }

    /// Makes the next flush send `Status` on a link.
    pub(crate) fn schedule_status(&mut self, connection: ConnectionId) {
        if let Some(peer) = self.links.get_mut(&connection) {
            peer.is_status_scheduled = true;
            self.schedule_frame(connection);
        }
    }

    /// Returns the links that the next flush writes to.
    pub fn list_flushable_links(&self) -> Vec<ConnectionId> {
        self.flushable_links.clone()
    }

    pub fn send(&mut self, connection: ConnectionId, message: impl Into<M>) {
        if let Some(outbox) = self.open_outbox(connection) {
            outbox.push(message.into());
        }
    }

    /// Sends `messages` ahead of those that are queued on the link.
    pub fn prepend(&mut self, connection: ConnectionId, messages: Vec<M>) {
        if let Some(outbox) = self.open_outbox(connection) {
            outbox.splice(..0, messages);
        }
    }

    pub fn send_to_signer(&mut self, signer: &PublicKey, message: &M) {
        for index in 0..self.get_signer_links(signer).len() {
            self.send(self.signer_links[signer][index], message.clone());
        }
    }

    /// Sends `message` on every link for which `is_recipient` holds.
    pub fn broadcast(&mut self, message: &M, is_recipient: impl Fn(ConnectionId, &Peer) -> bool) {
        let recipients = self.iter().filter(|(connection, peer)| is_recipient(*connection, peer));
        for connection in Vec::from_iter(recipients.map(|(connection, _)| connection)) {
            self.send(connection, message.clone());
        }
    }

    /// As [`Self::broadcast`], among the relay links.
    pub fn relay(&mut self, message: &M, is_recipient: impl Fn(ConnectionId, &Peer) -> bool) {
        let recipients = self.iter_relay().filter(|(id, peer)| is_recipient(*id, peer));
        for connection in Vec::from_iter(recipients.map(|(connection, _)| connection)) {
            self.send(connection, message.clone());
        }
    }

    /// Turns the outboxes into frames, with the periodic messages that are due.
    pub(crate) fn flush(
        &mut self,
        lease_time: Duration,
        mut create_status: impl FnMut(&mut Peer) -> Option<PeerStatus>,
    ) {
        for connection in self.leases.list_due_links() {
            self.schedule_frame(connection);
        }
        for connection in self.flushable_links.drain(..) {
            let mut outbox =
                self.outboxes.remove(&connection).expect("a flushable link has an outbox");
            let Some(peer) = self.links.get_mut(&connection) else { continue };
            let status = create_status(peer).map(|status| {
                [LinkMessage::Subscription(peer.own_subscription), LinkMessage::Status(status)]
            });
            let lease = self.leases.create_message(lease_time, connection).map(LinkMessage::Lease);
            outbox.extend(status.into_iter().flatten().chain(lease).map(M::from));
            while !outbox.is_empty() {
                let rest = outbox.split_off(count_frame_messages(&outbox));
                let messages = mem::replace(&mut outbox, rest);
                self.outputs.push_back(LinkOutput::Send { connection, messages });
            }
        }
    }

    pub(crate) fn push_output(&mut self, output: LinkOutput<M>) {
        self.outputs.push_back(output);
    }

    pub fn poll_output(&mut self) -> Option<LinkOutput<M>> {
        self.outputs.pop_front()
    }

    pub fn poll_change(&mut self) -> Option<LinkChange> {
        self.changes.pop_front()
    }
}
