//! Opens, maintains and closes links, by dispatching to the components of this crate.

use std::{collections::BTreeSet, mem, net::SocketAddr, sync::Arc, time::Duration};

use pawl_certificate::{PublicKey, Seats, SignatureScheme};
use pawl_store::{Store, StoreResult};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    AddressRecord, ChainView, ConnectionId, Endpoint, Hello, LinkConfig, LinkMessage, LinkOutput,
    MAX_ADDRESSES, Peer, PeerStatus, Peers, RecordBatch, RecordVerdict, SignedAddressRecord,
    WIRE_VERSION, WireMessage,
    admission::{authenticate_hello, close_superseded_links, has_inbound_capacity},
    dialer::Dialer,
    directory::Directory,
    discovery::Discovery,
    handshake::Handshakes,
    heartbeat::{Heartbeat, take_due_status},
    lease::{LeaseAuthority, LeaseContext, get_seats},
    record_gossip::RecordGossip,
    topology::reconcile_links,
};

const ADDRESS_GOSSIP_INTERVAL: Duration = Duration::from_secs(30);

pub struct LinkManager {
    config: LinkConfig,
    instance_id: u64,
    rng: ChaCha8Rng,
    discovery: Discovery,
    directory: Directory,
    dialer: Dialer,
    handshakes: Handshakes,
    heartbeat: Heartbeat,
    record_gossip: RecordGossip,
    address_gossip_at: Duration,
    pruned_term: u64,
    /// The executed height at the last tick.
    ticked_height: u64,
    /// By how much the clock of leases is ahead of the monotonic clock.
    suspended_time: Duration,
    /// Whether other members have shown, since the start, that this node is not a restored snapshot.
    is_height_confirmed: bool,
}

impl LinkManager {
    pub fn open(
        now: Duration,
        config: LinkConfig,
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        chain: &impl ChainView,
        rng: &mut ChaCha8Rng,
    ) -> StoreResult<Self> {
        Ok(Self {
            instance_id: rng.random(),
            rng: ChaCha8Rng::from_rng(rng),
            discovery: Discovery::new(now, &config, ChaCha8Rng::from_rng(rng)),
            directory: Directory::open(store, scheme, config.chain_id)?,
            dialer: Dialer::default(),
            handshakes: Handshakes::default(),
            heartbeat: Heartbeat::new(now),
            record_gossip: RecordGossip::new(ChaCha8Rng::from_rng(rng)),
            address_gossip_at: now,
            pruned_term: chain.get_committee().get_record().term,
            ticked_height: 0,
            suspended_time: Duration::ZERO,
            is_height_confirmed: false,
            config,
        })
    }

    /// Sets the total time for which the monotonic clock has stood still. Leases expire during it.
    pub fn set_suspended_time(&mut self, suspended_time: Duration) {
        self.suspended_time = self.suspended_time.max(suspended_time);
    }

    /// Converts a reading of the monotonic clock to one of the clock of leases.
    pub fn get_lease_time(&self, now: Duration) -> Duration {
        now + self.suspended_time
    }

    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        self.discovery.set_bootstrap_addresses(addresses);
    }

    /// Returns, once, a record that this node's key must sign. A tick may create one.
    pub fn poll_unsigned_record(&mut self) -> Option<AddressRecord> {
        self.directory.poll_unsigned_record()
    }

    /// Completes [`Self::poll_unsigned_record`]. A signer sends no `Hello` before its first record.
    pub fn set_own_record<M: WireMessage>(
        &mut self,
        now: Duration,
        record: SignedAddressRecord,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        self.directory.set_own_record(record);
        self.refresh_own_record(now, chain)?;
        self.send_due_hellos(now, peers, chain);
        Ok(())
    }

    /// Returns address records to verify. The host answers with [`Self::handle_record_verdict`].
    pub fn poll_record_batch(&mut self) -> Option<RecordBatch> {
        self.handshakes.poll_batch().or_else(|| self.record_gossip.poll_batch())
    }

    pub fn handle_record_verdict<M: WireMessage>(
        &mut self,
        now: Duration,
        verdict: RecordVerdict,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let RecordBatch { source, hello: Some(hello), .. } = &verdict.batch else {
            return self.record_gossip.handle_verdict(now, verdict, peers, &mut self.directory);
        };
        self.handshakes.end_verification(*source);
        self.complete_handshake(now, *source, hello, verdict.is_valid, peers, chain)
    }

    /// Returns whether a link is being opened, so that the next tick should come soon.
    pub fn is_connecting(&self) -> bool {
        self.record_gossip.has_queued_records() || self.dialer.is_connecting()
    }

    /// Does the periodic work. `required_signers` are the keys that the voter needs links to.
    pub fn handle_tick<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
        required_signers: &BTreeSet<PublicKey>,
    ) -> StoreResult<()> {
        self.refresh_own_record(now, chain)?;
        let (committee, lease_time) = (chain.get_committee(), self.get_lease_time(now));
        let term = committee.get_record().term;
        if !chain.is_behind() && mem::replace(&mut self.pruned_term, term) != term {
            self.directory.prune_records(|key| chain.is_staked(key))?;
        }
        self.heartbeat.handle_tick(now, peers);
        for connection in self.handshakes.list_expired(now) {
            self.abort_handshake(now, connection, peers, "the handshake timed out");
        }
        self.send_due_hellos(now, peers, chain);
        peers.leases.handle_tick(lease_time, committee, &mut self.rng);
        // A node that is catching up has found its peers, and keeps them.
        let height = chain.get_checkpoint_id().0;
        let has_advanced = mem::replace(&mut self.ticked_height, height) != height;
        if (has_advanced && chain.is_behind()) || peers.leases.is_valid(lease_time) {
            self.discovery.end_search(now);
        } else {
            let members = committee.get_record().members.iter();
            let records =
                members.filter_map(|member| self.directory.get_record(&member.public_key));
            self.discovery.continue_search(now, records.map(|record| record.address));
        }
        let Self { discovery, dialer, directory, config, .. } = self;
        reconcile_links(now, peers, discovery, dialer, directory, config.signer, required_signers);
        self.record_gossip.handle_tick(now, peers, &self.directory);
        if now >= self.address_gossip_at
            && let Some((connection, _)) = peers.iter_relay().choose(&mut self.rng)
        {
            self.address_gossip_at = now + ADDRESS_GOSSIP_INTERVAL;
            peers.send(connection, LinkMessage::Addresses(self.sample_addresses(peers)));
        }
        Ok(())
    }

    /// Ends a turn: updates the lease, and turns the outboxes into frames.
    ///
    /// `attested_height` is an upper bound on the heights that this node's key has signed, read after
    /// `now`. It is `None` if there is no key, or if its guard may lack signatures.
    pub fn flush_links<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
        attested_height: Option<u64>,
    ) {
        let lease_time = self.get_lease_time(now);
        self.is_height_confirmed = self.is_height_confirmed
            || peers.leases.is_valid(lease_time)
            || (attested_height.is_some() && self.has_height_of_quorum(peers, chain));
        peers.leases.advance(&LeaseContext {
            now: lease_time,
            executed_height: chain.get_checkpoint_id().0,
            committee: chain.get_committee(),
            attestation: self
                .config
                .signer
                .zip(attested_height)
                .filter(|_| self.is_height_confirmed),
        });
        peers.flush(lease_time, |peer| {
            take_due_status(now, peer).then(|| self.create_status(chain))
        });
    }

    /// Returns whether a quorum, this node included, claims no checkpoint that it has not executed.
    fn has_height_of_quorum<M: WireMessage>(
        &self,
        peers: &Peers<M>,
        chain: &impl ChainView,
    ) -> bool {
        let (committee, height) = (chain.get_committee(), chain.get_checkpoint_id().0);
        let links = peers.iter().filter(|(_, peer)| peer.status_height <= height);
        let keys = BTreeSet::from_iter(
            links.filter_map(|(_, peer)| peer.signer).chain(self.config.signer),
        );
        keys.iter().map(|key| get_seats(committee, key)).sum::<Seats>() >= committee.get_quorum()
    }

    pub fn handle_connected<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        endpoint: Endpoint,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) {
        let dialed_for_relay =
            endpoint.is_outbound.then(|| self.dialer.is_for_relay(endpoint.address));
        if let Some(evicted) = self.handshakes.insert(now, connection, endpoint, dialed_for_relay) {
            self.abort_handshake(now, evicted, peers, "too many pending handshakes");
        }
        if endpoint.is_outbound {
            peers.confirm_address(endpoint);
            self.send_due_hellos(now, peers, chain);
        }
    }

    pub fn handle_dial_failure(&mut self, now: Duration, address: SocketAddr) {
        self.dialer.record_failure(now, address);
    }

    pub fn handle_disconnected<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers<M>,
    ) {
        match self.handshakes.remove(connection).map(|handshake| handshake.endpoint) {
            Some(endpoint) if endpoint.is_outbound => {
                self.dialer.record_failure(now, endpoint.address)
            }
            _ => peers.remove(connection),
        }
    }

    /// Returns the peer's status, if `message` has one and the connection is a link.
    pub fn handle_message<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        message: LinkMessage,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<Option<PeerStatus>> {
        match &message {
            LinkMessage::Hello(hello) => self.handle_hello(now, connection, hello, peers, chain)?,
            LinkMessage::Full(addresses) => self.handle_full(now, connection, addresses, peers),
            _ => {}
        }
        let Some(peer) = peers.get_mut(connection) else { return Ok(None) };
        peer.last_received_at = now;
        let Self { record_gossip, directory, .. } = self;
        let mut status = None;
        match message {
            LinkMessage::Hello(hello) => status = Some(hello.status),
            LinkMessage::Status(received) => {
                peer.status_height = received.checkpoint_height;
                (peer.address_digest, status) = (received.address_digest, Some(received));
            }
            LinkMessage::Addresses(addresses) if now >= peer.addresses_due_at => {
                peer.addresses_due_at = now + ADDRESS_GOSSIP_INTERVAL / 2;
                self.discovery.add_addresses(&addresses);
            }
            LinkMessage::AddressRecords(records) => {
                record_gossip.handle_records(now, connection, records, peers, directory, chain)?;
            }
            LinkMessage::GetAddressRecords(sequences) => {
                record_gossip.serve_records(now, connection, sequences, peers, directory);
            }
            LinkMessage::Lease(message) => {
                let member = peer.signer.filter(|key| chain.is_member(key));
                let authority = LeaseAuthority { member, is_selected: self.is_selected(peer) };
                peers.leases.handle_message(
                    self.get_lease_time(now),
                    connection,
                    authority,
                    &message,
                );
            }
            LinkMessage::Addresses(_) | LinkMessage::Full(_) => {}
        }
        Ok(status)
    }

    /// Returns whether this node chose `peer`, whichever end dialed the link that was kept.
    fn is_selected(&self, peer: &Peer) -> bool {
        peer.is_outbound
            || (peer.is_address_confirmed && self.discovery.is_target(peer.address))
            // The operator of such a node chooses its peers.
            || self.config.outbound_peer_count == 0
    }

    fn refresh_own_record(&mut self, now: Duration, chain: &impl ChainView) -> StoreResult<()> {
        if let Some(record) = self.directory.refresh_own_record(now, &self.config, chain)? {
            self.record_gossip.queue_record(record);
        }
        Ok(())
    }

    fn create_status(&self, chain: &impl ChainView) -> PeerStatus {
        let (checkpoint_height, checkpoint_hash) = chain.get_checkpoint_id();
        let (tip, address_digest) = (chain.get_tip(), self.directory.get_digest());
        PeerStatus { checkpoint_height, checkpoint_hash, tip, address_digest }
    }

    fn can_send_hello(&self) -> bool {
        self.config.signer.is_none() || self.directory.get_own_record().is_some()
    }

    fn create_hello(&self, is_relay: bool, chain: &impl ChainView) -> LinkMessage {
        LinkMessage::Hello(Box::new(Hello {
            wire_version: WIRE_VERSION,
            chain_id: self.config.chain_id,
            advertised_address: self.config.advertised_address,
            is_relay,
            address_record: self.directory.get_own_record().cloned(),
            instance_id: self.instance_id,
            status: self.create_status(chain),
        }))
    }

    fn send_due_hellos<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) {
        if self.can_send_hello() {
            for (connection, is_relay) in self.handshakes.take_due_hellos(now) {
                peers.push_output(create_frame(connection, self.create_hello(is_relay, chain)));
            }
        }
    }

    /// Returns addresses of current relay peers. Only these are gossiped, so unreachable ones expire.
    fn sample_addresses<M: WireMessage>(&mut self, peers: &Peers<M>) -> Vec<SocketAddr> {
        peers.iter_relay().map(|(_, peer)| peer.address).sample(&mut self.rng, MAX_ADDRESSES)
    }

    fn abort_handshake<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers<M>,
        reason: &str,
    ) {
        self.handle_disconnected(now, connection, peers);
        peers.disconnect(connection, reason);
    }

    fn handle_full<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        addresses: &[SocketAddr],
        peers: &mut Peers<M>,
    ) {
        let Some(handshake) = self.handshakes.get(connection) else { return };
        if handshake.endpoint.is_outbound {
            self.discovery.release_address(handshake.endpoint.address);
            self.discovery.add_addresses(addresses);
        }
        self.abort_handshake(now, connection, peers, "too many inbound links at the peer");
    }

    fn handle_hello<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        hello: &Hello,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        // The dialer repeats its `Hello` until it has the answer.
        if let Some(peer) = peers.get(connection).filter(|peer| !peer.is_outbound) {
            peers.send(connection, self.create_hello(peer.is_relay, chain));
        }
        let handshake = self.handshakes.get(connection).filter(|_| self.can_send_hello());
        let Some(handshake) = handshake else { return Ok(()) };
        let unverified = hello.address_record.as_ref().filter(|signed| {
            self.directory.get_signed_record(&signed.record.public_key) != Some(signed)
        });
        match unverified.map(|signed| self.directory.create_batch(connection, vec![signed.clone()]))
        {
            Some(batch) if !handshake.endpoint.is_outbound => {
                let hello = Some(Box::new(hello.clone()));
                self.handshakes.start_verification(RecordBatch { hello, ..batch });
                Ok(())
            }
            // An acceptor's next messages follow at once, and this node sets the rate of its dials.
            batch => {
                let is_signature_valid = batch.is_none_or(|batch| batch.verify_records().is_valid);
                self.complete_handshake(now, connection, hello, is_signature_valid, peers, chain)
            }
        }
    }

    fn complete_handshake<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        hello: &Hello,
        is_signature_valid: bool,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let Some(handshake) = self.handshakes.get(connection) else { return Ok(()) };
        let (chain_id, node_id) = (self.config.chain_id, handshake.endpoint.node_id);
        if let Err(error) = authenticate_hello(hello, chain_id, node_id, is_signature_valid) {
            self.abort_handshake(now, connection, peers, &error.to_string());
            return Ok(());
        }
        if let Some(signed) = &hello.address_record
            && chain.is_staked(&signed.record.public_key)?
        {
            let stored = self.directory.add_verified_records(now, vec![signed.clone()])?;
            stored.into_iter().for_each(|record| self.record_gossip.queue_record(record));
        }
        let signer = hello.address_record.as_ref().map(|signed| signed.record.public_key);
        self.admit_peer(now, connection, Peer::new(now, &handshake, hello, signer), peers, chain)
    }

    fn admit_peer<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peer: Peer,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let Peer { address, is_outbound, is_relay, signer, .. } = peer;
        if peer.instance_id == self.instance_id {
            // Both ends are in this node; the dialing end learns the address from the answer.
            peers.push_output(create_frame(connection, self.create_hello(is_relay, chain)));
            if is_outbound {
                self.discovery.mark_own_address(address);
            }
            self.abort_handshake(now, connection, peers, "connected to itself");
            return Ok(());
        }
        if is_relay {
            self.discovery.add_addresses(&[address]);
        }
        let max_inbound_peer_count = self.config.max_inbound_peer_count;
        if !is_outbound && !has_inbound_capacity(&peer, peers, chain, max_inbound_peer_count)? {
            let message = LinkMessage::Full(self.sample_addresses(peers));
            peers.push_output(create_frame(connection, message));
            self.abort_handshake(now, connection, peers, "too many inbound links");
            return Ok(());
        }
        if !close_superseded_links(&peer, peers, self.instance_id) {
            self.abort_handshake(now, connection, peers, "duplicate link");
            return Ok(());
        }
        tracing::debug!(connection = connection.0, %address, is_relay, "link opened");
        self.handshakes.remove(connection);
        let addresses = is_relay.then(|| self.sample_addresses(peers));
        peers.insert(connection, peer);
        match is_outbound {
            true => self.dialer.record_success(address),
            false => peers.send(connection, self.create_hello(is_relay, chain)),
        }
        if let Some(addresses) = addresses {
            peers.send(connection, LinkMessage::Addresses(addresses));
        }
        // A signer that has moved must supersede the record that the network still holds.
        let held_record = signer.and_then(|signer| self.directory.get_signed_record(&signer));
        if let Some(outdated) = held_record.filter(|held| held.record.address != address) {
            peers.send(connection, LinkMessage::AddressRecords(vec![outdated.clone()]));
        }
        Ok(())
    }
}

/// Returns a frame for a connection that is not a link.
fn create_frame<M: WireMessage>(connection: ConnectionId, message: LinkMessage) -> LinkOutput<M> {
    LinkOutput::Send { connection, messages: vec![message.into()] }
}
