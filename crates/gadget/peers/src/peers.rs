//! The open links, their outgoing queues, and the outputs for the host.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    net::SocketAddr,
    time::Duration,
};

use pawl_certificate::PublicKey;

use crate::{
    ConnectionId, Endpoint, Hello, LinkMessage, LinkOutput, NodeId, PeerStatus, Quota, WireMessage,
    frame::count_frame_messages, handshake::Handshake, lease::Leases, quota::Quotas,
};

/// A link whose handshake is complete.
pub struct Peer {
    pub node_id: NodeId,
    pub instance_id: u64,
    /// The address that was dialed, or else the one that the peer advertises.
    pub address: SocketAddr,
    /// Whether `address` was dialed, or has the IP address that the connection came from.
    pub(crate) is_address_confirmed: bool,
    pub is_outbound: bool,
    pub is_relay: bool,
    /// The signing key whose address record names this peer.
    pub signer: Option<PublicKey>,
    /// The newest checkpoint that the peer claims to have. Not verified.
    pub certified_height: u64,
    /// The height in its newest status. Unlike `certified_height`, no failed fetch resets it.
    pub(crate) status_height: u64,
    pub(crate) address_digest: u64,
    pub last_received_at: Duration,
    pub(crate) status_sent_at: Duration,
    /// When the peer's next `Addresses` message is accepted.
    pub(crate) addresses_due_at: Duration,
}

impl Peer {
    pub(crate) fn new(
        now: Duration,
        handshake: &Handshake,
        hello: &Hello,
        signer: Option<PublicKey>,
    ) -> Self {
        let Endpoint { node_id, address: remote_address, is_outbound } = handshake.endpoint;
        let address = if is_outbound { remote_address } else { hello.advertised_address };
        Self {
            node_id,
            instance_id: hello.instance_id,
            address,
            is_address_confirmed: address.ip().to_canonical() == remote_address.ip().to_canonical(),
            is_outbound,
            is_relay: handshake.dialed_for_relay.unwrap_or(hello.is_relay),
            signer,
            certified_height: hello.status.checkpoint_height,
            status_height: hello.status.checkpoint_height,
            address_digest: hello.status.address_digest,
            last_received_at: now,
            status_sent_at: now,
            addresses_due_at: now,
        }
    }
}

/// A change that other parts of the engine must hear of.
pub enum LinkChange {
    /// A relay link that this node dialed is ready.
    Dialed(ConnectionId),
    Closed(ConnectionId),
    Reachability {
        signer: PublicKey,
        is_reachable: bool,
    },
}

pub struct Peers<M> {
    pub(crate) leases: Leases,
    links: BTreeMap<ConnectionId, Peer>,
    relay_links: BTreeSet<ConnectionId>,
    signer_links: BTreeMap<PublicKey, Vec<ConnectionId>>,
    /// The messages of the links that get a frame in this turn.
    outboxes: BTreeMap<ConnectionId, Vec<M>>,
    /// The keys of `outboxes`, in the order of their first message.
    flushable_links: Vec<ConnectionId>,
    quotas: Quotas,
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
            quotas: Quotas::default(),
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

    pub fn count_links(&self) -> usize {
        self.links.len()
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
    pub fn charge_quota(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        quota: Quota,
        cost: Duration,
    ) -> bool {
        self.quotas.charge_link(now, connection, quota, cost)
    }

    /// Records that a dial of `endpoint.address` has reached `endpoint.node_id`.
    pub(crate) fn confirm_address(&mut self, Endpoint { node_id, address, .. }: Endpoint) {
        for peer in self.links.values_mut() {
            peer.is_address_confirmed |= (peer.node_id, peer.address) == (node_id, address);
        }
    }

    pub(crate) fn insert(&mut self, connection: ConnectionId, peer: Peer) {
        if peer.is_relay {
            self.relay_links.insert(connection);
            self.changes.extend(peer.is_outbound.then_some(LinkChange::Dialed(connection)));
        }
        if let Some(signer) = peer.signer {
            self.signer_links.entry(signer).or_default().push(connection);
            // Also for a second link: the first may lead to a process that has since restarted.
            self.changes.push_back(LinkChange::Reachability { signer, is_reachable: true });
        }
        self.leases.add_link(connection, peer.is_relay, peer.signer.is_some());
        self.quotas.add_link(connection);
        self.links.insert(connection, peer);
    }

    /// Forgets a link that is closed.
    pub(crate) fn remove(&mut self, connection: ConnectionId) {
        let Some(peer) = self.links.remove(&connection) else { return };
        self.relay_links.remove(&connection);
        self.leases.remove_link(connection);
        self.quotas.remove_link(connection);
        self.changes.push_back(LinkChange::Closed(connection));
        let Some(signer) = peer.signer else { return };
        let links = self.signer_links.entry(signer).or_default();
        links.retain(|link| *link != connection);
        if links.is_empty() {
            self.signer_links.remove(&signer);
            self.changes.push_back(LinkChange::Reachability { signer, is_reachable: false });
        }
    }

    pub fn disconnect(&mut self, connection: ConnectionId, reason: impl Into<String>) {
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

    /// Sends `message` on every relay link for which `is_recipient` holds.
    pub fn relay(
        &mut self,
        message: &M,
        mut is_recipient: impl FnMut(ConnectionId, &mut Peer) -> bool,
    ) {
        for connection in Vec::from_iter(self.relay_links.iter().copied()) {
            if self.links.get_mut(&connection).is_some_and(|peer| is_recipient(connection, peer)) {
                self.send(connection, message.clone());
            }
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
            let status = create_status(peer).map(LinkMessage::Status);
            let lease = self.leases.create_message(lease_time, connection).map(LinkMessage::Lease);
            outbox.extend(status.into_iter().chain(lease).map(M::from));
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
