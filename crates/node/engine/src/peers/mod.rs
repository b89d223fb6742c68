//! The open links, their outgoing queues, and the outputs for the host.

mod directory;
mod discovery;
mod handshake;
mod manager;
pub(crate) mod quota;
mod scope;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
    net::SocketAddr,
    time::Duration,
};

pub(crate) use manager::LinkManager;
use pawl_certificate::{Hash, PublicKey};
use pawl_chain::Transaction;
use pawl_peers::lease::Leases;

use crate::{ConnectionId, Event, MAX_FRAME_BYTES, MAX_FRAME_MESSAGES, Message, NodeId, Output};

/// At most 1.7 KiB each, so one `Transactions` message stays below half a frame.
pub(crate) const MAX_BATCH_TRANSACTIONS: usize = 1024;

/// A link whose handshake is complete.
pub(crate) struct Peer {
    pub node_id: NodeId,
    pub instance_id: u64,
    /// The address that was dialed, or else the one that the peer advertises.
    pub address: SocketAddr,
    /// Whether `address` was dialed, or has the IP address that the connection came from.
    is_address_confirmed: bool,
    pub is_outbound: bool,
    pub is_relay: bool,
    /// The signing key whose address record names this peer.
    pub signer: Option<PublicKey>,
    /// The newest checkpoint that the peer claims to have. Not verified.
    pub certified_height: u64,
    pub address_digest: u64,
    pub last_received_at: Duration,
    pub status_sent_at: Duration,
    /// When the peer's next `Addresses` message is accepted.
    pub addresses_due_at: Duration,
    /// The peer has used its share of this node's time until then. See `charge_peer`.
    busy_until: quota::Debts,
    outbox: Vec<Message>,
    /// Transactions that wait for the batch timer or for another message to share a frame with.
    transaction_queue: Vec<Transaction>,
}

/// A change that other parts of the engine must hear of.
pub(crate) enum LinkChange {
    /// A relay link that this node dialed is ready.
    Dialed(ConnectionId),
    Closed(ConnectionId),
    Reachability {
        signer: PublicKey,
        is_reachable: bool,
    },
}

#[derive(Default)]
pub(crate) struct Peers {
    pub leases: Leases,
    links: BTreeMap<ConnectionId, Peer>,
    relay_links: BTreeSet<ConnectionId>,
    signer_links: BTreeMap<PublicKey, Vec<ConnectionId>>,
    /// The links whose outbox is not empty.
    flushable_links: Vec<ConnectionId>,
    /// When the longest transaction queues are sent.
    batch_deadline: Option<Duration>,
    /// All peers together have used their share of this node's time until then. See `charge_peer`.
    busy_until: quota::Debts,
    changes: VecDeque<LinkChange>,
    outputs: VecDeque<Output>,
}

impl Peers {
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

    fn insert(&mut self, connection: ConnectionId, peer: Peer) {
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
        self.links.insert(connection, peer);
    }

    /// Forgets a link that is closed.
    pub fn remove(&mut self, connection: ConnectionId) {
        let Some(peer) = self.links.remove(&connection) else { return };
        self.relay_links.remove(&connection);
        self.leases.remove_link(connection);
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
        self.outputs.push_back(Output::Disconnect { connection, reason: reason.into() });
    }

    /// Schedules a frame on a link. Queued transactions go first, so that the receiver can rebuild
    /// a block that is announced after them.
    fn open_outbox(&mut self, connection: ConnectionId) -> Option<&mut Vec<Message>> {
        let peer = self.links.get_mut(&connection)?;
        if peer.outbox.is_empty() {
            self.flushable_links.push(connection);
        }
        let transactions = mem::take(&mut peer.transaction_queue);
        let batches = transactions.chunks(MAX_BATCH_TRANSACTIONS);
        peer.outbox.extend(batches.map(|batch| Message::Transactions(batch.to_vec())));
        Some(&mut peer.outbox)
    }

    pub fn send(&mut self, connection: ConnectionId, message: Message) {
        if let Some(outbox) = self.open_outbox(connection) {
            outbox.push(message);
        }
    }

    pub fn send_to_signer(&mut self, signer: &PublicKey, message: &Message) {
        for index in 0..self.get_signer_links(signer).len() {
            self.send(self.signer_links[signer][index], message.clone());
        }
    }

    /// Sends `message` on every relay link for which `is_recipient` holds.
    pub fn relay(
        &mut self,
        message: &Message,
        mut is_recipient: impl FnMut(ConnectionId, &mut Peer) -> bool,
    ) {
        for connection in Vec::from_iter(self.relay_links.iter().copied()) {
            if self.links.get_mut(&connection).is_some_and(|peer| is_recipient(connection, peer)) {
                self.send(connection, message.clone());
            }
        }
    }

    /// Queues `transactions` on every relay link but `source`, and starts the batch timer (rule S3).
    pub fn relay_transactions(
        &mut self,
        transactions: &[Transaction],
        source: Option<ConnectionId>,
        deadline: Duration,
    ) {
        if transactions.is_empty() {
            return;
        }
        for connection in self.relay_links.iter().filter(|link| Some(**link) != source) {
            let peer = self.links.get_mut(connection).expect("relay links are links");
            peer.transaction_queue.extend_from_slice(transactions);
        }
        self.batch_deadline.get_or_insert(deadline);
    }

    /// Sends the `link_count` longest transaction queues. The others wait for a frame to share.
    pub fn push_transactions(&mut self, link_count: usize) {
        self.batch_deadline = None;
        let queues =
            self.iter_relay().map(|(id, peer)| (Reverse(peer.transaction_queue.len()), id));
        let mut queues = Vec::from_iter(queues.filter(|(Reverse(length), _)| *length > 0));
        queues.sort_unstable();
        for (_, connection) in queues.into_iter().take(link_count) {
            self.open_outbox(connection);
        }
    }

    /// Drops from a link's queue the transactions that its peer has just sent.
    pub fn unqueue_transactions(&mut self, connection: ConnectionId, received: &[Transaction]) {
        let Some(peer) = self.links.get_mut(&connection) else { return };
        if !peer.transaction_queue.is_empty() {
            let hashes: BTreeSet<Hash> = received.iter().map(Transaction::get_hash).collect();
            peer.transaction_queue.retain(|transaction| !hashes.contains(&transaction.get_hash()));
        }
    }

    pub fn get_batch_deadline(&self) -> Option<Duration> {
        self.batch_deadline
    }

    /// Turns the outboxes into frames. `decorate` may add a message to a link that is written to.
    pub fn flush(
        &mut self,
        lease_time: Duration,
        mut decorate: impl FnMut(&mut Peer) -> Option<Message>,
    ) {
        for connection in self.leases.list_due_links() {
            self.open_outbox(connection);
        }
        for connection in self.flushable_links.drain(..) {
            let Some(peer) = self.links.get_mut(&connection) else { continue };
            let mut outbox = mem::take(&mut peer.outbox);
            outbox.extend(decorate(peer));
            outbox.extend(self.leases.create_message(lease_time, connection).map(Message::Lease));
            while !outbox.is_empty() {
                let rest = outbox.split_off(count_frame_messages(&outbox));
                let messages = mem::replace(&mut outbox, rest);
                self.outputs.push_back(Output::Send { connection, messages });
            }
        }
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn emit(&mut self, event: Event) {
        self.outputs.push_back(Output::Event(event));
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn poll_change(&mut self) -> Option<LinkChange> {
        self.changes.pop_front()
    }
}

/// Returns how many of `messages`, at least one, fit in a frame.
fn count_frame_messages(messages: &[Message]) -> usize {
    if messages.len() == 1 {
        return 1;
    }
    let mut byte_count = size_of::<u32>();
    let fitting = messages.iter().take(MAX_FRAME_MESSAGES).take_while(|message| {
        byte_count += borsh::object_length(message).expect("counting bytes cannot fail");
        byte_count <= MAX_FRAME_BYTES
    });
    fitting.count().max(1)
}
