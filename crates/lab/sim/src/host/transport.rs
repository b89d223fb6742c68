//! Connections and frames. Endpoint `2n` dialed connection `n`, and endpoint `2n + 1` accepted it.

use std::{mem, net::SocketAddr, time::Duration};

use pawl_gadget::{Input, Message};
use pawl_peers::{ConnectionId, LinkMessage, MAX_FRAME_BYTES, decode_frame, encode_frame};
use rand::RngExt;

use super::{SimulatedChain, Simulator, Task, sybil_peers::is_sybil_connection};
use crate::{
    Partition,
    input_queue::Turn,
    node::{compute_address, resolve_address},
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// One-way delays in a TCP and a TLS handshake.
const HANDSHAKE_TRIP_COUNT: u32 = 4;

/// The starts of the reasons for which one honest node may disconnect another.
const BENIGN_DISCONNECT_REASONS: &[&str] = &[
    "no message for",
    "the link is no longer needed",
    "too many",
    "the handshake timed out",
    "the peer has no room",
    "no room for",
    "connected to itself",
    "duplicate link",
];

#[derive(Clone, Copy)]
struct Endpoint {
    node: usize,
    is_open: bool,
    /// When the newest frame for this endpoint arrives.
    arrival_time: Duration,
    /// Since when its node has been subscribed to `finality`.
    subscribed_at: Option<Duration>,
}

pub(crate) struct Transport<M> {
    endpoints: Vec<Endpoint>,
    /// Frames that wait for the end of a partition, with the endpoint that sent each.
    held_frames: Vec<(ConnectionId, Vec<Message<M>>)>,
}

fn get_remote(connection: ConnectionId) -> ConnectionId {
    ConnectionId(connection.0 ^ 1)
}

impl<M> Transport<M> {
    pub fn new() -> Self {
        Self { endpoints: Vec::new(), held_frames: Vec::new() }
    }

    fn get_endpoint(&self, connection: ConnectionId) -> Endpoint {
        self.endpoints[connection.0 as usize]
    }

    pub fn is_open(&self, connection: ConnectionId) -> bool {
        is_sybil_connection(connection) || self.get_endpoint(connection).is_open
    }

    /// Returns whether the endpoint was open.
    pub fn remove_endpoint(&mut self, connection: ConnectionId) -> bool {
        is_sybil_connection(connection)
            || mem::take(&mut self.endpoints[connection.0 as usize].is_open)
    }

    pub fn get_remote_node(&self, connection: ConnectionId) -> usize {
        self.get_endpoint(get_remote(connection)).node
    }

    /// Returns each node to whose `finality` `node` is subscribed on an open link, and since when.
    pub fn iter_subscriptions(&self, node: usize) -> impl Iterator<Item = (usize, Duration)> {
        let pairs = self
            .endpoints
            .as_chunks()
            .0
            .iter()
            .flat_map(|[first, second]| [(first, second), (second, first)]);
        let open =
            pairs.filter(move |(own, remote)| own.node == node && own.is_open && remote.is_open);
        open.filter_map(|(own, remote)| Some((remote.node, own.subscribed_at?)))
    }

    fn list_open(&self, mut is_selected: impl FnMut(usize) -> bool) -> Vec<ConnectionId> {
        let open = (0..).zip(&self.endpoints).filter(|(_, it)| it.is_open && is_selected(it.node));
        open.map(|(id, _)| ConnectionId(id)).collect()
    }
}

fn get_message_name<C: SimulatedChain>(message: &super::Message<C>) -> &'static str {
    match message {
        Message::Link(LinkMessage::Status(_)) => "status",
        Message::Chain(message) => C::get_message_name(message),
        Message::Certificate(_) => "certificate",
        Message::GetCertificates { .. } => "request",
        Message::Certificates { .. } => "response",
        Message::Voter(_) => "voter",
        Message::Snapshot(_) | Message::History(_) => "snapshot",
        Message::Heartbeat(_) => "heartbeat",
        Message::LeaseProof(_) => "lease_proof",
        Message::Link(LinkMessage::Lease(_)) => "lease",
        _ => "link_management",
    }
}

impl<C: SimulatedChain> Simulator<C> {
    /// Returns the open connections of `node` to other nodes.
    pub fn list_connections(&self, node: usize) -> Vec<ConnectionId> {
        self.transport.list_open(|owner| owner == node)
    }

    /// Makes `sender` originate `message` on each of its open connections to `receiver`, as a faulty node may.
    pub fn originate_message(
        &mut self,
        sender: usize,
        receiver: usize,
        message: &super::Message<C>,
    ) {
        for connection in self.list_connections(sender) {
            if self.transport.get_remote_node(connection) == receiver {
                self.send_frame(self.now, connection, vec![message.clone()]);
            }
        }
    }

    pub(crate) fn schedule_input(&mut self, time: Duration, node: usize, input: super::Input<C>) {
        self.schedule_delivery(time, node, Turn::Input(input));
    }

    fn are_connected(&self, first: usize, second: usize) -> bool {
        !self.network.is_blocked(first, second) && !self.network.is_blocked(second, first)
    }

    pub(super) fn start_dial(&mut self, dialer: usize, address: SocketAddr) {
        let acceptor = resolve_address(address).filter(|&node| {
            self.nodes.get(node).is_some_and(|it| it.has_power) && self.are_connected(dialer, node)
        });
        let Some(acceptor) = acceptor else {
            return self.schedule_input(
                self.now + DIAL_TIMEOUT,
                dialer,
                Input::DialFailed { address },
            );
        };
        let delay = self.network.draw_delay(dialer, acceptor) * HANDSHAKE_TRIP_COUNT;
        let incarnation = self.nodes[dialer].incarnation;
        self.queue.push(self.now + delay, Task::Connect { dialer, incarnation, acceptor });
    }

    pub(super) fn complete_dial(&mut self, dialer: usize, incarnation: u32, acceptor: usize) {
        if self.nodes[dialer].incarnation != incarnation {
            return;
        }
        if !self.nodes[acceptor].is_responsive() || !self.are_connected(dialer, acceptor) {
            let is_refused = self.nodes[acceptor].process.is_none();
            let time = self.now + if is_refused { Duration::ZERO } else { DIAL_TIMEOUT };
            let address = compute_address(acceptor);
            return self.schedule_input(time, dialer, Input::DialFailed { address });
        }
        for (node, remote, is_outbound) in [(dialer, acceptor, true), (acceptor, dialer, false)] {
            let connection = ConnectionId(self.transport.endpoints.len() as u64);
            self.transport.endpoints.push(Endpoint {
                node,
                is_open: true,
                arrival_time: self.now,
                subscribed_at: None,
            });
            let (node_id, address) = (self.nodes[remote].node_id, compute_address(remote));
            let input = Input::Connected { connection, node_id, address, is_outbound };
            self.schedule_input(self.now, node, input);
        }
    }

    pub(super) fn send_frame(
        &mut self,
        time: Duration,
        connection: ConnectionId,
        mut messages: Vec<super::Message<C>>,
    ) {
        let Endpoint { node: sender, is_open: true, .. } = self.transport.get_endpoint(connection)
        else {
            return;
        };
        self.outcome.messages.increment("frames");
        for message in &messages {
            self.outcome.messages.increment(get_message_name::<C>(message));
            if let Message::Link(LinkMessage::Subscription(subscription)) = message {
                let subscribed_at =
                    &mut self.transport.endpoints[connection.0 as usize].subscribed_at;
                *subscribed_at = subscription.finality.then(|| subscribed_at.unwrap_or(time));
            }
        }
        if self.config.encodes_frames {
            let bytes = encode_frame(&messages);
            self.outcome.messages.add_count("frame_bytes", bytes.len() as u64);
            match decode_frame(&bytes) {
                Ok(decoded) if bytes.len() <= MAX_FRAME_BYTES => messages = decoded,
                result if self.nodes[sender].is_honest => {
                    let reason = format!("frame of {} bytes: {:?}", bytes.len(), result.err());
                    return self.report_error("InvalidFrame", sender, reason);
                }
                _ => return self.close_connection(connection),
            }
        }
        let receiver = self.transport.get_remote_node(connection);
        C::alter_frame(self, sender, receiver, &mut messages);
        if let Some(loss) = &self.network.conditions.vote_loss {
            messages.retain(|message| !loss.is_dropped(receiver, message));
        }
        if let Some(filter) = &mut self.network.filter {
            let mut delayed = Vec::new();
            messages.retain(|message| match filter(self.now, sender, receiver, message) {
                Some(Duration::ZERO) => true,
                verdict => {
                    delayed.extend(verdict.map(|delay| (delay, message.clone())));
                    false
                }
            });
            for (delay, message) in delayed {
                self.transmit_frame(time + delay, connection, vec![message], true);
            }
        }
        if !messages.is_empty() {
            self.transmit_frame(time, connection, messages, self.network.conditions.reorders);
        }
    }

    fn transmit_frame(
        &mut self,
        time: Duration,
        connection: ConnectionId,
        mut messages: Vec<super::Message<C>>,
        reorders: bool,
    ) {
        let remote = get_remote(connection);
        let sender = self.transport.get_endpoint(connection).node;
        let Endpoint { node: receiver, is_open, .. } = self.transport.get_endpoint(remote);
        if self.network.is_blocked(sender, receiver) {
            if self.network.partition.as_ref().is_some_and(|partition| partition.holds_frames) {
                self.transport.held_frames.push((connection, messages));
            }
            return;
        }
        if !is_open {
            // The remote machine answers with a reset.
            return self.notify_close(remote);
        }
        for remaining_count in (0..self.network.draw_copy_count()).rev() {
            let mut arrival_time = time + self.network.draw_delay(sender, receiver);
            if !reorders {
                let newest = &mut self.transport.endpoints[remote.0 as usize].arrival_time;
                arrival_time = arrival_time.max(*newest);
                *newest = arrival_time;
            }
            let messages =
                if remaining_count > 0 { messages.clone() } else { mem::take(&mut messages) };
            self.schedule_input(
                arrival_time,
                receiver,
                Input::Received { connection: remote, messages },
            );
        }
    }

    /// An honest node must never blame another for what it sent.
    pub(super) fn observe_disconnect(
        &mut self,
        node: usize,
        connection: ConnectionId,
        reason: &str,
    ) {
        let remote = self.transport.get_remote_node(connection);
        if BENIGN_DISCONNECT_REASONS.iter().any(|start| reason.starts_with(start)) {
            return;
        }
        if !self.nodes[remote].is_honest {
            self.outcome.coverage.increment("malicious_peers_disconnected");
        } else if self.nodes[node].is_honest && self.config.max_faulty_seats.is_some() {
            self.report_error(
                "FalseBlame",
                node,
                format!("disconnected honest node {remote}: {reason}"),
            );
        }
    }

    pub(super) fn close_connection(&mut self, connection: ConnectionId) {
        if self.transport.remove_endpoint(connection) {
            self.notify_close(connection);
        }
    }

    /// Tells the other end that `closed` is closed, if the news can reach it.
    fn notify_close(&mut self, closed: ConnectionId) {
        let (sender, connection) = (self.transport.get_endpoint(closed).node, get_remote(closed));
        let Endpoint { node, is_open, arrival_time, .. } = self.transport.get_endpoint(connection);
        if is_open && self.nodes[sender].has_power && !self.network.is_blocked(sender, node) {
            let time = arrival_time.max(self.now + self.network.draw_delay(sender, node));
            self.schedule_input(time, node, Input::Disconnected { connection });
        }
    }

    pub(super) fn close_connections_of(&mut self, node: usize) {
        for connection in self.list_connections(node) {
            self.close_connection(connection);
        }
    }

    pub(super) fn reset_connections(&mut self, probability: f64) {
        let rng = &mut self.network.rng;
        for connection in self.transport.list_open(|_| rng.random_bool(probability / 2.0)) {
            for connection in [connection, get_remote(connection)] {
                let endpoint = self.transport.get_endpoint(connection);
                self.schedule_input(self.now, endpoint.node, Input::Disconnected { connection });
            }
        }
    }

    pub(super) fn set_partition(&mut self, partition: Option<Partition>) {
        self.network.partition = partition;
        for (connection, messages) in mem::take(&mut self.transport.held_frames) {
            self.transmit_frame(self.now, connection, messages, false);
        }
    }
}
