//! Opens, maintains and closes links, by dispatching to the components of this crate.

use std::{collections::BTreeSet, mem, net::SocketAddr, sync::Arc, time::Duration};

use pawl_certificate::{Hash, PublicKey, Seats, SignatureScheme};
use pawl_store::{Store, StoreResult};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    AddressRecord, ChainView, ConnectionId, Endpoint, Hello, LinkConfig, LinkMessage, LinkOutput,
    MAX_ADDRESSES, Peer, PeerStatus, Peers, RecordBatch, RecordVerdict, Refusal, Reservation,
    SignedAddressRecord, Subscription, WIRE_VERSION, WireMessage,
    admission::{check_hello, close_duplicate_link, limit_signer_links},
    dialer::Dialer,
    directory::Directory,
    discovery::Discovery,
    eviction::{MAX_SIGNER_INBOUND_LINKS, date_shown_block, draw_eviction_rank, select_eviction},
    handshake::{Handshake, Handshakes},
    heartbeat::{Heartbeat, take_due_status},
    lease::{LeaseContext, get_seats},
    message::MAX_APPROVED_CHANGES,
    record_gossip::RecordGossip,
    reservations::{MAX_LINKS_PER_RESERVED_ADDRESS, Reservations},
    topology::{LinkNeeds, create_subscription, reconcile_links},
};

const ADDRESS_GOSSIP_INTERVAL: Duration = Duration::from_secs(30);
/// A link that was evicted from the relay links is not admitted again for this long.
const EVICTION_DURATION: Duration = Duration::from_secs(30);
/// A node is advancing for this long after it executed a checkpoint.
const ADVANCING_DURATION: Duration = Duration::from_secs(10);
/// A node whose lease is older than this searches for another source of leases.
const SEARCH_LEASE_AGE: Duration = Duration::from_millis(3500);

pub struct LinkManager {
    config: LinkConfig,
    instance_id: u64,
    approved_changes: Vec<Hash>,
    rng: ChaCha8Rng,
    discovery: Discovery,
    directory: Directory,
    dialer: Dialer,
    handshakes: Handshakes,
    heartbeat: Heartbeat,
    record_gossip: RecordGossip,
    reservations: Reservations,
    address_gossip_at: Duration,
    pruned_term: u64,
    /// The executed height at the last tick.
    ticked_height: u64,
    advancing_until: Duration,
    is_searching: bool,
    required_addresses: Vec<SocketAddr>,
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
            approved_changes: Vec::new(),
            rng: ChaCha8Rng::from_rng(rng),
            discovery: Discovery::new(now, &config, ChaCha8Rng::from_rng(rng)),
            directory: Directory::open(store, scheme, config.chain_id)?,
            dialer: Dialer::default(),
            handshakes: Handshakes::default(),
            heartbeat: Heartbeat::new(now),
            record_gossip: RecordGossip::new(ChaCha8Rng::from_rng(rng)),
            reservations: Reservations::default(),
            address_gossip_at: now,
            pruned_term: chain.get_committee().get_record().term,
            ticked_height: chain.get_checkpoint_id().0,
            advancing_until: now,
            is_searching: true,
            required_addresses: Vec::new(),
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
        self.reservations.invalidate_entries();
    }

    pub fn get_bootstrap_addresses(&self) -> &[SocketAddr] {
        self.discovery.get_bootstrap_addresses()
    }

    /// Returns all peers for which the host must reserve resources, once after each change (rule S21).
    pub fn poll_reservations(&mut self) -> Option<&[Reservation]> {
        self.reservations.poll_entries()
    }

    /// From the next tick on, keeps a link to each bootstrap address that `is_required`.
    pub fn require_bootstrap_links(&mut self, is_required: impl Fn(SocketAddr) -> bool) {
        let addresses = self.discovery.get_bootstrap_addresses().iter().copied();
        let is_dialed = |it: &SocketAddr| self.discovery.is_dialed(*it) && is_required(*it);
        self.required_addresses = addresses.filter(is_dialed).collect();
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

    /// A standby does not supersede the address record of its key.
    pub fn set_standby(&mut self, is_standby: bool) {
        self.directory.is_standby = is_standby;
    }

    /// Returns address records to verify. The host answers with [`Self::handle_record_verdict`].
    pub fn poll_record_batch(&mut self) -> Option<RecordBatch> {
        self.record_gossip.poll_batch()
    }

    pub fn handle_record_verdict<M: WireMessage>(
        &mut self,
        now: Duration,
        verdict: RecordVerdict,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        self.record_gossip.handle_verdict(now, verdict, peers, &mut self.directory, chain)?;
        for connection in list_unverified_links(peers) {
            self.classify_link(now, connection, peers, chain);
        }
        Ok(())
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
            self.directory.prune_records(chain)?;
        }
        self.directory.update_digest(chain);
        self.reservations.update_entries(
            self.discovery.get_bootstrap_addresses(),
            &self.config.reserved_addresses,
            &self.directory,
            chain,
        );
        let height = chain.get_checkpoint_id().0;
        let has_advanced = mem::replace(&mut self.ticked_height, height) != height;
        if has_advanced {
            self.advancing_until = now + ADVANCING_DURATION;
        }
        let is_advancing = now < self.advancing_until;
        let stall_duration = now.saturating_sub(self.advancing_until);
        self.heartbeat.handle_tick(now, peers, is_advancing);
        peers.refusals.handle_tick(now);
        for connection in list_unverified_links(peers) {
            self.verify_record(now, connection, peers, chain)?;
            self.classify_link(now, connection, peers, chain);
        }
        for connection in self.handshakes.list_expired(now) {
            self.abort_handshake(now, connection, peers, "the handshake timed out");
        }
        self.send_due_hellos(now, peers, chain);
        peers.leases.handle_tick(lease_time);
        // A node that is catching up has found its peers, and keeps them.
        self.is_searching = !(has_advanced && chain.is_behind())
            && peers.leases.get_claimed_age(lease_time).is_none_or(|age| age > SEARCH_LEASE_AGE);
        peers.was_evicted = self.dialer.full_addresses.has_recent_eviction(now);
        self.dialer.full_addresses.is_served = peers.was_evicted
            && !self.is_searching
            && peers.iter().any(|(_, peer)| peer.signer.is_some_and(|key| chain.is_member(&key)));
        let Self { discovery, dialer, directory, config, is_searching, required_addresses, .. } =
            self;
        let (own_key, is_searching) = (config.signer, *is_searching);
        let needs = LinkNeeds {
            own_key,
            required_signers,
            required_addresses,
            is_advancing,
            stall_duration,
            is_searching,
        };
        reconcile_links(now, peers, (discovery, dialer), directory, chain, &needs);
        self.record_gossip.handle_tick(now, peers, &self.directory, chain);
        if now >= self.address_gossip_at
            && let Some(connection) =
                peers.choose_peer(&mut self.rng, |peer| peer.remote_subscription.finality)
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
            || (self.config.signer.is_some() && peers.leases.is_valid(lease_time))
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
        let is_reserved = self.reservations.contains(endpoint.node_id, endpoint.address.ip());
        if let Some(evicted) =
            self.handshakes.insert(now, connection, endpoint, dialed_for_relay, is_reserved)
        {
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

    /// Reports why a bootstrap address cannot be reached, if that leaves the node without a link.
    pub fn record_dial_error<M: WireMessage>(
        &self,
        address: SocketAddr,
        error: &str,
        peers: &mut Peers<M>,
    ) {
        if peers.iter().next().is_none()
            && self.discovery.get_bootstrap_addresses().contains(&address)
        {
            let reason = format!("no node accepts peers at this bootstrap address: {error}");
            peers.refusals.add_refusal(Refusal { address, reason, is_outbound: true });
        }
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

    /// Closes a connection on which the host could not decode a frame.
    pub fn handle_malformed_frame<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        error: &str,
        peers: &mut Peers<M>,
    ) {
        let Some(handshake) = self.handshakes.get(connection) else {
            return peers.disconnect(connection, format!("malformed frame: {error}"));
        };
        let reason = format!("its first frame is no Hello of wire version {WIRE_VERSION}: {error}");
        self.refuse_handshake(now, connection, handshake.endpoint, peers, reason);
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
        if let LinkMessage::Hello(hello) = &message {
            self.handle_hello(now, connection, hello, peers, chain)?;
        }
        self.classify_link(now, connection, peers, chain);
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
            LinkMessage::Ping => peers.schedule_status(connection),
            LinkMessage::Subscription(subscription) => {
                self.handle_subscription(now, connection, subscription, peers);
            }
            LinkMessage::Full(addresses) => self.handle_full(now, connection, &addresses, peers),
            LinkMessage::Evicted(addresses) => {
                self.handle_eviction(now, connection, &addresses, peers);
            }
            LinkMessage::Addresses(addresses)
                if peer.is_trusted && now >= peer.addresses_due_at =>
            {
                peer.addresses_due_at = now + ADDRESS_GOSSIP_INTERVAL / 2;
                self.discovery.add_addresses(&addresses);
            }
            LinkMessage::AddressRecords(records) => {
                record_gossip.handle_records(now, connection, records, peers, directory, chain)?;
            }
            LinkMessage::GetAddressRecords(versions) => {
                record_gossip.serve_records(now, connection, versions, peers, directory, chain);
            }
            LinkMessage::Lease(message) => {
                let member = peer.signer.filter(|key| chain.is_member(key));
                peers.leases.handle_message(self.get_lease_time(now), connection, member, &message);
            }
            LinkMessage::Addresses(_) => {}
        }
        Ok(status)
    }

    /// Sets the link's signer once the directory has the record, and whether the link is trusted (rule S1).
    fn classify_link<M: WireMessage>(
        &self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) {
        let Some(peer) = peers.get(connection) else { return };
        let claimed_key = peer.unverified_record.as_ref().map(|signed| signed.record.public_key);
        let record = claimed_key.and_then(|key| self.directory.get_record(&key));
        let new_signer = record.filter(|it| it.node_id == peer.node_id).map(|it| it.public_key);
        let is_member = peer.signer.or(new_signer).is_some_and(|key| chain.is_member(&key));
        let (is_bootstrap, is_reserved) = (self.is_bootstrap_peer(peer), peer.is_reserved);
        peers.get_mut(connection).expect("the link was just read").is_bootstrap = is_bootstrap;
        peers.set_trusted(connection, is_member || is_bootstrap || is_reserved);
        if let Some(signer) = new_signer {
            peers.set_signer(now, connection, signer);
            limit_signer_links(connection, peers);
        }
    }

    fn is_bootstrap_peer(&self, peer: &Peer) -> bool {
        let mut addresses = self.discovery.get_bootstrap_addresses().iter();
        addresses.any(|address| match self.discovery.has_targets() {
            true => peer.is_address_confirmed && peer.address == *address,
            // Such a node dials no address, and so can confirm none.
            false => peer.remote_address.ip().to_canonical() == address.ip().to_canonical(),
        })
    }

    /// Returns whether a new link from `peer` gets one of the slots of a reserved address. Beyond them,
    /// it takes that of the link which has been silent for longest, whose process may have ended.
    fn allocate_reserved_slot<M: WireMessage>(&self, peer: &Peer, peers: &mut Peers<M>) -> bool {
        let ip_address = peer.remote_address.ip().to_canonical();
        if !self.config.reserved_addresses.iter().any(|it| it.to_canonical() == ip_address) {
            return false;
        }
        let holders = peers.iter().filter(|(_, other)| {
            other.is_reserved && other.remote_address.ip().to_canonical() == ip_address
        });
        let mut holders = Vec::from_iter(holders.map(|(id, other)| (other.last_received_at, id)));
        holders.sort_unstable();
        if holders.len() >= MAX_LINKS_PER_RESERVED_ADDRESS {
            peers.get_mut(holders[0].1).expect("the link was just listed").is_reserved = false;
            peers.set_trusted(holders[0].1, false);
        }
        true
    }

    /// Submits the record of the peer's `Hello` like one in gossip: it costs a pairing only if its key
    /// has stake, and within the link's quota (rule S9).
    fn verify_record<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        let record = peers.get(connection).and_then(|peer| peer.unverified_record.as_deref());
        let records = Vec::from_iter(record.cloned());
        self.record_gossip.handle_records(now, connection, records, peers, &self.directory, chain)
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

    /// `dial` is the handshake of an outbound connection.
    fn create_hello(&self, dial: Option<Handshake>, chain: &impl ChainView) -> LinkMessage {
        LinkMessage::Hello(Box::new(Hello {
            wire_version: WIRE_VERSION,
            chain_id: self.config.chain_id,
            advertised_address: self.config.advertised_address,
            dialed_address: dial.map(|it| it.endpoint.address),
            is_relay: dial.and_then(|it| it.dialed_for_relay).unwrap_or(false),
            address_record: self.directory.get_own_record().cloned(),
            instance_id: self.instance_id,
            status: self.create_status(chain),
            approved_changes: self.approved_changes.clone(),
            work_proof: dial.map(|_| chain.create_work_proof()).unwrap_or_default(),
        }))
    }

    /// Sets the hashes that each later `Hello` lists. It takes as many of the first as fit.
    pub fn set_approved_changes(&mut self, hashes: impl Iterator<Item = Hash>) {
        self.approved_changes = hashes.take(MAX_APPROVED_CHANGES).collect();
    }

    pub fn get_approved_changes(&self) -> &[Hash] {
        &self.approved_changes
    }

    fn send_due_hellos<M: WireMessage>(
        &mut self,
        now: Duration,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) {
        if self.can_send_hello() {
            for (connection, dial) in self.handshakes.take_due_hellos(now) {
                peers.push_output(create_frame(connection, self.create_hello(Some(dial), chain)));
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
        peers.close_link(connection, reason);
    }

    fn refuse_handshake<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        Endpoint { address, is_outbound, .. }: Endpoint,
        peers: &mut Peers<M>,
        reason: String,
    ) {
        self.abort_handshake(now, connection, peers, &reason);
        // Each connection of a peer that redials has another source port.
        let address = if is_outbound { address } else { SocketAddr::new(address.ip(), 0) };
        peers.refusals.add_refusal(Refusal { address, reason, is_outbound });
    }

    /// Rule S12. A new relay link evicts another instead of being refused.
    fn handle_subscription<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        mut subscription: Subscription,
        peers: &mut Peers<M>,
    ) {
        let Some(peer) = peers.get_mut(connection) else { return };
        if subscription.relay && !peer.remote_subscription.relay {
            peer.relay_rank = draw_eviction_rank(now, &mut self.rng);
        }
        if subscription.relay && now < peer.evicted_until {
            subscription.relay = false;
            peers.send(connection, LinkMessage::Full(Vec::new()));
        } else if subscription == peer.remote_subscription {
            return;
        }
        peers.set_remote_subscription(connection, subscription);
        let limit = self.config.max_inbound_peer_count;
        let find_rank = |peer: &Peer| peer.remote_subscription.relay.then_some(peer.relay_rank);
        let Some(evicted) = select_eviction(peers, limit, None, find_rank) else {
            return;
        };
        peers.send(evicted, LinkMessage::Full(self.sample_addresses(peers)));
        let peer = peers.get_mut(evicted).expect("the link was just selected");
        peer.evicted_until = now + EVICTION_DURATION;
        let subscription = Subscription { relay: false, ..peer.remote_subscription };
        peers.set_remote_subscription(evicted, subscription);
    }

    fn handle_full<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        addresses: &[SocketAddr],
        peers: &mut Peers<M>,
    ) {
        let Some(peer) = peers.get_mut(connection).filter(|it| it.own_subscription.relay) else {
            return;
        };
        peer.relay_refused_until = now + EVICTION_DURATION;
        if peer.is_trusted {
            self.discovery.add_addresses(addresses);
        }
        if peer.is_address_confirmed {
            self.discovery.release_address(peer.address);
        }
        let subscription = Subscription { relay: false, ..peer.own_subscription };
        peers.set_own_subscription(connection, subscription);
    }

    /// Closes the link, and draws another peer in its place.
    fn handle_eviction<M: WireMessage>(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        addresses: &[SocketAddr],
        peers: &mut Peers<M>,
    ) {
        let Some(peer) = peers.get(connection).filter(|peer| peer.is_outbound) else { return };
        if peer.is_trusted {
            self.discovery.add_addresses(addresses);
        }
        self.dialer.full_addresses.record_eviction(now, peer.address);
        self.discovery.release_address(peer.address);
        if let Some(member) = &peer.signer {
            self.discovery.release_member(member);
        }
        peers.close_link(connection, "too many inbound links at the peer");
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
        if peers.get(connection).is_some_and(|peer| !peer.is_outbound) {
            peers.send(connection, self.create_hello(None, chain));
        }
        let handshake = self.handshakes.get(connection).filter(|_| self.can_send_hello());
        let Some(endpoint) = handshake.map(|handshake| handshake.endpoint) else { return Ok(()) };
        // Also a peer that is refused gets the answer, from which it learns the cause.
        if !endpoint.is_outbound {
            peers.push_output(create_frame(connection, self.create_hello(None, chain)));
        }
        let mut peer =
            Peer::new(now, endpoint, hello, self.config.advertised_address, &mut self.rng);
        if let Err(error) = check_hello(hello, self.config.chain_id, endpoint.node_id) {
            self.refuse_handshake(now, connection, endpoint, peers, error.to_string());
        } else if hello.instance_id == self.instance_id {
            if endpoint.is_outbound {
                self.discovery.mark_own_address(endpoint.address);
            }
            self.abort_handshake(now, connection, peers, "connected to itself");
        } else if !close_duplicate_link(&peer, peers, self.instance_id) {
            self.abort_handshake(now, connection, peers, "duplicate link");
        } else {
            self.handshakes.remove(connection);
            peer.is_reserved = self.allocate_reserved_slot(&peer, peers);
            let block = chain.verify_work_proof(&hello.work_proof)?;
            let times = (now, chain.get_unix_time());
            peer.shown_block = block.and_then(|block| date_shown_block(times, block, peers));
            peers.insert(connection, peer);
            return self.open_link(now, (connection, endpoint), hello, peers, chain);
        }
        Ok(())
    }

    fn open_link<M: WireMessage>(
        &mut self,
        now: Duration,
        (connection, endpoint): (ConnectionId, Endpoint),
        hello: &Hello,
        peers: &mut Peers<M>,
        chain: &impl ChainView,
    ) -> StoreResult<()> {
        self.verify_record(now, connection, peers, chain)?;
        self.classify_link(now, connection, peers, chain);
        // Its key may have too many links.
        let Some(peer) = peers.get(connection) else {
            if endpoint.is_outbound {
                self.dialer.record_failure(now, endpoint.address);
            }
            return Ok(());
        };
        let Peer { address, is_outbound, signer, .. } = *peer;
        tracing::debug!(connection = connection.0, %address, is_outbound, "link opened");
        let subscription =
            create_subscription(now, peer, &self.discovery, self.is_searching, peers.was_evicted);
        if is_outbound {
            self.dialer.record_success(address);
            peers.refusals.remove_address(address);
        } else if hello.is_relay {
            let subscription = Subscription { relay: true, finality: false };
            self.handle_subscription(now, connection, subscription, peers);
            peers.send(connection, LinkMessage::Addresses(self.sample_addresses(peers)));
        }
        if is_outbound || subscription != Subscription::default() {
            peers.set_own_subscription(connection, subscription);
        }
        // A signer that has moved must supersede the record that the network still holds.
        let held_record = signer.and_then(|signer| self.directory.get_signed_record(&signer));
        if let Some(outdated) = held_record.filter(|held| held.record.address != address) {
            peers.send(connection, LinkMessage::AddressRecords(vec![outdated.clone()]));
        }
        // A link that has lost its relay slot needs time to learn that, and to close.
        let limit = 2 * self.config.max_inbound_peer_count
            + self.config.signer.map_or(0, |_| MAX_SIGNER_INBOUND_LINKS);
        // The host cannot identify a member before its `Hello`, so one of its slots must stay free.
        let exempt_links =
            peers.iter().filter(|(_, it)| it.is_trusted || it.own_subscription.relay);
        let slot_count = self.config.max_link_count.saturating_sub(exempt_links.count());
        let limit = limit.min(slot_count.saturating_sub(1));
        let find_rank = |peer: &Peer| (!peer.own_subscription.relay).then_some(peer.eviction_rank);
        if let Some(evicted) = select_eviction(peers, limit, Some(connection), find_rank) {
            let addresses = self.sample_addresses(peers);
            peers.push_output(create_frame(evicted, LinkMessage::Evicted(addresses)));
            peers.close_link(evicted, "too many inbound links");
        }
        Ok(())
    }
}

fn list_unverified_links<M: WireMessage>(peers: &Peers<M>) -> Vec<ConnectionId> {
    let unverified = peers.iter().filter(|(_, peer)| peer.unverified_record.is_some());
    unverified.map(|(connection, _)| connection).collect()
}

/// Returns a frame for a connection that is not a link.
fn create_frame<M: WireMessage>(connection: ConnectionId, message: LinkMessage) -> LinkOutput<M> {
    LinkOutput::Send { connection, messages: vec![message.into()] }
}
