//! Unstaked peers that lie, stay silent and reconnect. They have no engine, and frames reach them at once.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{CertificatePage, Input, Message, Output};
use pawl_peers::{
    ConnectionId, Hello, LinkMessage, NodeId, PeerStatus, WIRE_VERSION,
    lease::{Echo, LeaseMessage},
};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{SimulatedChain, Simulator};

/// The transport's connections are below this id.
const FIRST_CONNECTION: u64 = 1 << 40;
/// No node listens on this port.
const PORT: u16 = 9001;

#[derive(Clone, Copy)]
struct SybilLink {
    node: usize,
    incarnation: u32,
    /// Whether it denies that it has the requested data. Otherwise it ignores requests.
    is_responsive: bool,
}

pub(super) struct SybilPeers {
    links: BTreeMap<ConnectionId, SybilLink>,
    connection_count: u64,
    rng: ChaCha8Rng,
}

impl SybilPeers {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        // Streams 0 and 1 belong to the simulation and its scenario.
        rng.set_stream(2);
        Self { links: BTreeMap::new(), connection_count: 0, rng }
    }

    fn draw_address(&mut self) -> SocketAddr {
        (Ipv4Addr::new(10, 255, self.rng.random(), self.rng.random()), PORT).into()
    }

    /// Returns a status whose checkpoint and tip do not exist.
    fn draw_status(&mut self) -> PeerStatus {
        let height = *[0, 1, 1000, u64::MAX].choose(&mut self.rng).expect("the list is not empty");
        PeerStatus {
            checkpoint_height: height,
            checkpoint_hash: Hash(self.rng.random()),
            tip: BlockId { height, hash: Hash(self.rng.random()) },
            address_digest: self.rng.random(),
        }
    }
}

pub(super) fn is_sybil_connection(connection: ConnectionId) -> bool {
    connection.0 >= FIRST_CONNECTION
}

/// Returns an echo which states that no certificate exists at the receiver's time `sent_at_ms`.
pub(crate) fn create_false_echo(sent_at_ms: u64) -> Echo {
    Echo { sent_at_ms, attested_height: Some(0) }
}

impl<C: SimulatedChain> Simulator<C> {
    /// Runs once a second. At each honest node it replaces a link, and lies on another.
    pub(super) fn run_sybil_peers(&mut self) {
        let (nodes, link_count) = (&self.nodes, self.config.sybil_link_count);
        self.sybil_peers.links.retain(|_, link| nodes[link.node].incarnation == link.incarnation);
        for node in (0..self.nodes.len()).filter(|_| link_count > 0) {
            if !self.nodes[node].is_honest || !self.nodes[node].is_responsive() {
                continue;
            }
            let links = self.sybil_peers.links.iter().filter(|(_, link)| link.node == node);
            let connections = Vec::from_iter(links.map(|(connection, _)| *connection));
            let mut chosen = connections.sample(&mut self.sybil_peers.rng, 2).copied();
            if let Some(connection) = chosen.next() {
                self.send_sybil_lies(node, connection);
            }
            if let Some(connection) = chosen.next() {
                self.sybil_peers.links.remove(&connection);
                self.schedule_input(self.now, node, Input::Disconnected { connection });
            }
            for _ in connections.len()..link_count + 1 {
                self.open_sybil_link(node);
            }
        }
    }

    /// Returns `output` unless it is for a Sybil peer.
    pub(super) fn intercept_sybil_output(
        &mut self,
        node: usize,
        output: super::Output<C>,
    ) -> Option<super::Output<C>> {
        match output {
            Output::Dial { address } if address.port() == PORT => {
                self.outcome.coverage.increment("sybil_peers_dialed");
                self.connect_sybil_peer(node, Some(address));
            }
            Output::Disconnect { connection, .. } if is_sybil_connection(connection) => {
                self.sybil_peers.links.remove(&connection);
            }
            Output::Send { connection, messages } if is_sybil_connection(connection) => {
                messages.iter().for_each(|it| self.answer_sybil_message(connection, it));
            }
            output => return Some(output),
        }
        None
    }

    /// Opens a link to `node` from an unstaked peer with a random address.
    pub fn open_sybil_link(&mut self, node: usize) {
        self.connect_sybil_peer(node, None);
    }

    fn connect_sybil_peer(&mut self, node: usize, dialed_address: Option<SocketAddr>) {
        let peers = &mut self.sybil_peers;
        let connection = ConnectionId(FIRST_CONNECTION + peers.connection_count);
        peers.connection_count += 1;
        let (incarnation, is_responsive) = (self.nodes[node].incarnation, peers.rng.random());
        peers.links.insert(connection, SybilLink { node, incarnation, is_responsive });
        let address = dialed_address.unwrap_or_else(|| peers.draw_address());
        let hello = Hello {
            wire_version: WIRE_VERSION,
            chain_id: self.chain_id,
            advertised_address: address,
            dialed_address: None,
            is_relay: true,
            address_record: None,
            approved_changes: Vec::new(),
            work_proof: Vec::new(),
            instance_id: peers.rng.random(),
            status: peers.draw_status(),
        };
        let (node_id, is_outbound) = (NodeId(peers.rng.random()), dialed_address.is_some());
        let input = Input::Connected { connection, node_id, address, is_outbound };
        self.schedule_input(self.now, node, input);
        self.send_sybil_frame(node, connection, vec![LinkMessage::Hello(Box::new(hello)).into()]);
        self.outcome.faults.increment("sybil_link");
    }

    fn send_sybil_lies(&mut self, node: usize, connection: ConnectionId) {
        let clock_ms = self.nodes[node].read_clock(self.now).as_millis() as u64;
        let peers = &mut self.sybil_peers;
        let echo = Some(create_false_echo(clock_ms));
        let messages = [
            LinkMessage::Status(peers.draw_status()),
            LinkMessage::Addresses((0..16).map(|_| peers.draw_address()).collect()),
            LinkMessage::Lease(LeaseMessage { echo, ..LeaseMessage::default() }),
        ];
        self.send_sybil_frame(node, connection, messages.map(Message::Link).into());
    }

    fn answer_sybil_message(&mut self, connection: ConnectionId, message: &super::Message<C>) {
        let Some(&SybilLink { node, is_responsive, .. }) = self.sybil_peers.links.get(&connection)
        else {
            return;
        };
        let answer = match *message {
            Message::Link(LinkMessage::Ping) => return self.send_sybil_lies(node, connection),
            Message::GetCertificates { id, .. } if is_responsive => {
                Message::Certificates { id, page: CertificatePage::default() }
            }
            Message::Chain(ref message) if is_responsive => {
                let Some(refusal) = C::create_refusal(message) else { return };
                Message::Chain(refusal)
            }
            _ => return,
        };
        self.send_sybil_frame(node, connection, vec![answer]);
    }

    fn send_sybil_frame(
        &mut self,
        node: usize,
        connection: ConnectionId,
        messages: Vec<super::Message<C>>,
    ) {
        let time = self.now + Duration::from_millis(1);
        self.schedule_input(time, node, Input::Received { connection, messages });
    }
}
