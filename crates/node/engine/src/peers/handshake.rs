//! Turns connections into links: `Hello`, admission and duplicate links (rule S1).

use std::{net::SocketAddr, time::Duration};

use pawl_certificate::PublicKey;
use pawl_store::StoreResult;

use super::{LinkManager, Peer, Peers, directory::RecordOutcome, manager::SILENCE_TIMEOUT};
use crate::{ConnectionId, Hello, Message, NodeId, Output, WIRE_VERSION, state::ChainState};

const HELLO_INTERVAL: Duration = Duration::from_secs(1);
/// Upper bound on inbound connections that have not sent `Hello`. The oldest gives way.
const MAX_PENDING_HANDSHAKES: usize = 1024;
/// Upper bound on the links to one signing key. More than one is needed only across a move.
const MAX_LINKS_PER_SIGNER: usize = 2;
/// Upper bound on inbound links of staked keys that are not members, such as starting signers.
const MAX_UNSEATED_SIGNER_LINKS: usize = 512;

/// A connection whose peer's `Hello` has not arrived.
pub(super) struct Handshake {
    node_id: NodeId,
    address: SocketAddr,
    /// For an outbound connection: whether it is for relay.
    dialed_for_relay: Option<bool>,
    started_at: Duration,
    hello_sent_at: Duration,
}

impl LinkManager {
    pub fn handle_connected(
        &mut self,
        now: Duration,
        (connection, node_id, address, is_outbound): (ConnectionId, NodeId, SocketAddr, bool),
        peers: &mut Peers,
        state: &ChainState,
    ) {
        let dialed_for_relay =
            is_outbound.then(|| self.dials.get(&address).is_none_or(|dial| dial.is_relay));
        if let Some(is_relay) = dialed_for_relay {
            peers.push_output(Output::Send {
                connection,
                messages: vec![self.create_hello(is_relay, state)],
            });
            for peer in peers.links.values_mut() {
                peer.is_address_confirmed |= (peer.node_id, peer.address) == (node_id, address);
            }
        } else if self.handshakes.len() >= MAX_PENDING_HANDSHAKES {
            let oldest = self.handshakes.iter().find(|(_, other)| other.dialed_for_relay.is_none());
            if let Some((&oldest, _)) = oldest {
                self.abort_handshake(now, oldest, peers, "too many pending handshakes");
            }
        }
        let handshake =
            Handshake { node_id, address, dialed_for_relay, started_at: now, hello_sent_at: now };
        self.handshakes.insert(connection, handshake);
    }

    pub fn handle_disconnected(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers,
    ) {
        match self.handshakes.remove(&connection) {
            Some(handshake) if handshake.dialed_for_relay.is_some() => {
                self.handle_dial_failure(now, handshake.address);
            }
            _ => peers.remove(connection),
        }
    }

    fn abort_handshake(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers,
        reason: &str,
    ) {
        self.handle_disconnected(now, connection, peers);
        peers.disconnect(connection, reason);
    }

    pub(super) fn retry_handshakes(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        state: &ChainState,
    ) {
        for connection in Vec::from_iter(self.handshakes.keys().copied()) {
            let handshake = self.handshakes.get_mut(&connection).expect("the key was just listed");
            if now > handshake.started_at + SILENCE_TIMEOUT {
                self.abort_handshake(now, connection, peers, "the handshake timed out");
            } else if let Some(is_relay) = handshake.dialed_for_relay
                && now >= handshake.hello_sent_at + HELLO_INTERVAL
            {
                handshake.hello_sent_at = now;
                let messages = vec![self.create_hello(is_relay, state)];
                peers.push_output(Output::Send { connection, messages });
            }
        }
    }

    fn create_hello(&self, is_relay: bool, state: &ChainState) -> Message {
        Message::Hello(Box::new(Hello {
            wire_version: WIRE_VERSION,
            chain_id: state.chain_id,
            advertised_address: self.config.advertised_address,
            is_relay,
            address_record: self.directory.get_own_record().cloned(),
            instance_id: self.instance_id,
            status: self.create_status(state),
        }))
    }

    pub fn handle_full(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        addresses: &[SocketAddr],
        peers: &mut Peers,
    ) {
        let Some(handshake) = self.handshakes.get(&connection) else { return };
        let address = handshake.address;
        if handshake.dialed_for_relay.is_some() {
            self.discovery.release_address(address);
            self.add_addresses(addresses);
        }
        self.abort_handshake(now, connection, peers, "the peer has no room for this link");
    }

    pub fn handle_hello(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        hello: &Hello,
        peers: &mut Peers,
        state: &ChainState,
    ) -> StoreResult<()> {
        if let Some(peer) = peers.get(connection) {
            // The dialer repeats its `Hello` if the answer was lost.
            if !peer.is_outbound {
                peers.send(connection, self.create_hello(peer.is_relay, state));
            }
            return Ok(());
        }
        let Some(handshake) = self.handshakes.get(&connection) else { return Ok(()) };
        let (node_id, is_outbound) = (handshake.node_id, handshake.dialed_for_relay.is_some());
        let is_relay = handshake.dialed_for_relay.unwrap_or(hello.is_relay);
        let address = if is_outbound { handshake.address } else { hello.advertised_address };
        let is_address_confirmed =
            address.ip().to_canonical() == handshake.address.ip().to_canonical();
        let signer = match self.authenticate_hello(now, node_id, hello, state)? {
            Ok(signer) => signer,
            Err(reason) => {
                self.abort_handshake(now, connection, peers, &reason);
                return Ok(());
            }
        };
        let peer = Peer {
            node_id,
            instance_id: hello.instance_id,
            address,
            is_address_confirmed,
            is_outbound,
            is_relay,
            signer,
            certified_height: hello.status.checkpoint_height,
            address_digest: hello.status.address_digest,
            last_received_at: now,
            status_sent_at: now,
            addresses_due_at: now,
            // Rule S9: reconnecting brings no new burst.
            busy_until: peers.busy_until,
            outbox: Vec::new(),
            transaction_queue: Vec::new(),
        };
        self.admit_peer(now, connection, peer, peers, state)
    }

    /// Returns the signing key that the peer holds, if any, or why the peer is refused.
    fn authenticate_hello(
        &mut self,
        now: Duration,
        node_id: NodeId,
        hello: &Hello,
        state: &ChainState,
    ) -> StoreResult<Result<Option<PublicKey>, String>> {
        if hello.wire_version != WIRE_VERSION {
            return Ok(Err(format!(
                "wire version is {}, expected {WIRE_VERSION}",
                hello.wire_version
            )));
        }
        if hello.chain_id != state.chain_id {
            return Ok(Err(format!("chain id is {}, expected {}", hello.chain_id, state.chain_id)));
        }
        let Some(signed) = &hello.address_record else { return Ok(Ok(None)) };
        let key = signed.record.public_key;
        let outcome = match state.is_staked(&key)? {
            true => self.directory.add_record(now, signed)?,
            false => RecordOutcome::Ignored,
        };
        if outcome == RecordOutcome::Stored {
            self.fresh_records.push((signed.clone(), None));
        }
        let is_valid = signed.record.node_id == node_id
            && outcome != RecordOutcome::Invalid
            && self.directory.is_authentic(signed);
        Ok(if is_valid { Ok(Some(key)) } else { Err("invalid address record".into()) })
    }

    fn admit_peer(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peer: Peer,
        peers: &mut Peers,
        state: &ChainState,
    ) -> StoreResult<()> {
        let (address, is_outbound, is_relay) = (peer.address, peer.is_outbound, peer.is_relay);
        if peer.instance_id == self.instance_id {
            // Both ends are in this engine; the dialing end learns the address from the answer.
            let messages = vec![self.create_hello(is_relay, state)];
            peers.push_output(Output::Send { connection, messages });
            if is_outbound {
                self.discovery.mark_own_address(address);
            }
            self.abort_handshake(now, connection, peers, "connected to itself");
            return Ok(());
        }
        if is_relay {
            self.add_addresses(&[address]);
        }
        if !is_outbound && !self.has_room(&peer, peers, state)? {
            let messages = vec![Message::Full(self.sample_addresses(peers))];
            peers.push_output(Output::Send { connection, messages });
            self.abort_handshake(now, connection, peers, "no room for an inbound link");
            return Ok(());
        }
        // Both ends rank two links alike: relay first, then the one dialed by the lower instance id.
        let own_id = self.instance_id;
        let rank_link =
            |link: &Peer| (link.is_relay, link.is_outbound == (own_id < link.instance_id));
        let is_same_node = |other: &Peer| {
            other.node_id == peer.node_id
                && (other.instance_id == peer.instance_id || other.address == address)
        };
        let duplicate = peers.iter().find(|(_, other)| is_same_node(other));
        if let Some((duplicate, other)) = duplicate {
            if other.instance_id == peer.instance_id && rank_link(other) > rank_link(&peer) {
                self.abort_handshake(now, connection, peers, "duplicate link");
                return Ok(());
            }
            peers.disconnect(duplicate, "duplicate link");
        }
        let signer_links = peer.signer.map_or(&[][..], |signer| peers.get_signer_links(&signer));
        if signer_links.len() >= MAX_LINKS_PER_SIGNER {
            peers.disconnect(signer_links[0], "too many links to one signing key");
        }
        self.handshakes.remove(&connection);
        if is_outbound {
            self.dials.remove(&address);
        }
        // A signer that has moved must supersede the record that the network still holds.
        let outdated_record =
            peer.signer.and_then(|signer| self.directory.get_signed_record(&signer));
        let outdated_record =
            outdated_record.filter(|held| held.record.address != address).cloned();
        let addresses = is_relay.then(|| self.sample_addresses(peers));
        peers.insert(connection, peer);
        if !is_outbound {
            peers.send(connection, self.create_hello(is_relay, state));
        }
        let greetings = addresses.map(Message::Addresses).into_iter();
        for message in
            greetings.chain(outdated_record.map(|held| Message::AddressRecords(vec![held])))
        {
            peers.send(connection, message);
        }
        Ok(())
    }

    /// Inbound relay links, members and other signers have separate limits, and none of them counts
    /// against outbound links, so that no group can crowd out another.
    fn has_room(&self, peer: &Peer, peers: &Peers, state: &ChainState) -> StoreResult<bool> {
        let is_member = |peer: &Peer| peer.signer.is_some_and(|signer| state.is_member(&signer));
        if peer.is_relay {
            let inbound = peers.iter_relay().filter(|(_, other)| !other.is_outbound);
            return Ok(inbound.count() < self.config.max_inbound_peer_count);
        }
        let Some(signer) = peer.signer else { return Ok(false) };
        if is_member(peer) {
            return Ok(true);
        }
        let unseated = peers.iter().filter(|(_, other)| !other.is_relay && !is_member(other));
        Ok(unseated.count() < MAX_UNSEATED_SIGNER_LINKS && state.is_staked(&signer)?)
    }
}
