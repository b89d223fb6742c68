//! Keeps the links that the node needs open: dials, heartbeats, timeouts and address exchange.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    time::Duration,
};

use pawl_certificate::PublicKey;
use pawl_signer::Signer;
use pawl_store::StoreResult;
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::{
    Peer, Peers,
    directory::Directory,
    discovery::{AddressState, Discovery},
    handshake::Handshake,
};
use crate::{
    ConnectionId, EngineConfig, MAX_ADDRESS_RECORDS, MAX_ADDRESSES, Message, Output, PeerStatus,
    SignedAddressRecord, state::ChainState,
};

/// Time between `Status` messages on a relay link, and on one of the many links between signers.
const RELAY_STATUS_INTERVAL: Duration = Duration::from_secs(2);
const SIGNER_STATUS_INTERVAL: Duration = Duration::from_secs(10);
/// A link on which nothing has arrived for this long is closed.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(35);
/// Bounds on the time between two dials of one address. The upper bound is how late a healed
/// partition is noticed.
const MIN_REDIAL_DELAY: Duration = Duration::from_millis(250);
const MAX_REDIAL_DELAY: Duration = Duration::from_secs(2);
/// Of two signers, the one with the higher key waits this long for the other to dial.
const SIGNER_DIAL_GRACE: Duration = Duration::from_secs(1);
const ADDRESS_GOSSIP_INTERVAL: Duration = Duration::from_secs(30);
const RECORD_REPAIR_INTERVAL: Duration = Duration::from_secs(2);
pub(super) const PAIRING_COST: Duration = Duration::from_micros(1200);

/// An address that the node needs a link to.
pub(super) struct Dial {
    pub is_relay: bool,
    /// When the attempt in progress, including its handshake, started.
    pub started_at: Option<Duration>,
    pub retry_at: Duration,
    pub failure_count: u32,
}

impl Dial {
    /// Returns whether the attempt in progress has had no answer for longer than any round trip.
    pub fn is_slow(&self, now: Duration) -> bool {
        self.started_at.is_some_and(|started_at| now > started_at + MAX_REDIAL_DELAY)
    }
}

pub(crate) struct LinkManager {
    pub(super) config: EngineConfig,
    pub(super) instance_id: u64,
    pub(super) rng: ChaCha8Rng,
    pub(super) discovery: Discovery,
    pub(super) directory: Directory,
    pub(super) handshakes: BTreeMap<ConnectionId, Handshake>,
    pub(super) dials: BTreeMap<SocketAddr, Dial>,
    /// New records, each with the link that it came from, to be relayed at the next tick.
    pub(super) fresh_records: Vec<(SignedAddressRecord, Option<ConnectionId>)>,
    ticked_at: Duration,
    address_gossip_at: Duration,
    record_repair_at: Duration,
    pruned_term: u64,
}

impl LinkManager {
    pub fn open(
        config: EngineConfig,
        state: &ChainState,
        rng: &mut ChaCha8Rng,
        now: Duration,
    ) -> StoreResult<Self> {
        let (address, anchor_count) = (config.advertised_address, config.outbound_peer_count);
        Ok(Self {
            instance_id: rng.random(),
            rng: ChaCha8Rng::from_rng(rng),
            discovery: Discovery::new(address, &config.bootstrap_addresses, anchor_count, now),
            directory: Directory::open(state.store.clone(), state.scheme.clone(), state.chain_id)?,
            handshakes: BTreeMap::new(),
            dials: BTreeMap::new(),
            fresh_records: Vec::new(),
            ticked_at: now,
            address_gossip_at: now,
            record_repair_at: now,
            pruned_term: state.get_term(),
            config,
        })
    }

    pub fn create_status(&self, state: &ChainState) -> PeerStatus {
        let context = state.election.get_context();
        PeerStatus {
            checkpoint_height: context.parent.height,
            checkpoint_hash: context.parent_hash,
            tip: state.dag.get_tip(),
            address_digest: self.directory.get_digest(),
        }
    }

    /// Returns a `Status` for a link that is being written to, if half of its interval has passed.
    /// A busy link thus never needs a frame for its heartbeat.
    pub fn piggyback_status(
        &self,
        now: Duration,
        peer: &mut Peer,
        state: &ChainState,
    ) -> Option<Message> {
        (now >= peer.status_sent_at + get_status_interval(peer) / 2).then(|| {
            peer.status_sent_at = now;
            Message::Status(self.create_status(state))
        })
    }

    /// Does the periodic work. `required_signers` are the keys that the voter needs links to.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        state: &ChainState,
        signer: Option<&Signer>,
        required_signers: &BTreeSet<PublicKey>,
    ) -> StoreResult<()> {
        if let Some(signer) = signer {
            let is_staked = state.is_staked(&signer.get_public_key())?;
            let record = self.directory.refresh_own_record(now, signer, &self.config, is_staked)?;
            self.fresh_records.extend(record.map(|record| (record, None)));
        }
        if !state.is_behind()
            && mem::replace(&mut self.pruned_term, state.get_term()) != state.get_term()
        {
            self.directory.prune_records(|key| state.is_staked(key))?;
        }
        self.check_liveness(now, peers, state);
        self.retry_handshakes(now, peers, state);
        self.update_dials(now, peers, required_signers);
        self.exchange_addresses(now, peers);
        Ok(())
    }

    /// Searches for peers while the node has no lease, and keeps those that restore it (rule R5).
    pub fn update_search(&mut self, now: Duration, has_lease: bool, state: &ChainState) {
        if has_lease {
            return self.discovery.end_search(now);
        }
        let committee = &state.election.get_context().committee;
        let members = committee.get_record().members.iter();
        let records = members.filter_map(|member| self.directory.get_record(&member.public_key));
        self.discovery.continue_search(now, records.map(|record| record.address), &mut self.rng);
    }

    /// Returns whether this node chose `peer`, whichever end dialed the link that was kept.
    pub fn is_selected(&self, peer: &Peer) -> bool {
        peer.is_outbound
            || (peer.is_address_confirmed && self.discovery.is_target(peer.address))
            // The operator of such a node chooses its peers.
            || self.config.outbound_peer_count == 0
    }

    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        self.discovery.set_bootstrap_addresses(addresses, &mut self.rng);
    }

    /// Returns whether a link is being opened, so that the next tick should come soon.
    pub fn is_connecting(&self) -> bool {
        !self.fresh_records.is_empty() || self.dials.values().any(|dial| dial.failure_count < 3)
    }

    fn check_liveness(&mut self, now: Duration, peers: &mut Peers, state: &ChainState) {
        // After a pause of this process, the peers' messages are still unread.
        let was_paused = now - mem::replace(&mut self.ticked_at, now) > SILENCE_TIMEOUT / 4;
        let (mut silent_links, mut due_links) = (Vec::new(), Vec::new());
        for (connection, peer) in &mut peers.links {
            if !was_paused && now > peer.last_received_at + SILENCE_TIMEOUT {
                silent_links.push(*connection);
            } else if now >= peer.status_sent_at + get_status_interval(peer) {
                peer.status_sent_at = now;
                due_links.push(*connection);
            }
        }
        for connection in silent_links {
            peers.disconnect(connection, format!("no message for {SILENCE_TIMEOUT:?}"));
        }
        for connection in due_links {
            peers.send(connection, Message::Status(self.create_status(state)));
        }
    }

    /// Dials the relay targets and required signers that have no link, and closes surplus own links.
    fn update_dials(
        &mut self,
        now: Duration,
        peers: &mut Peers,
        required_signers: &BTreeSet<PublicKey>,
    ) {
        // Rule S2. An inbound peer must not keep this node from dialing an address by advertising it.
        let confirmed = peers.iter_relay().filter(|(_, peer)| peer.is_address_confirmed);
        let relay_addresses = BTreeSet::from_iter(confirmed.map(|(_, peer)| peer.address));
        let dials = &self.dials;
        let targets = self.discovery.select_targets(now, &mut self.rng, |address| {
            match dials.get(&address) {
                _ if relay_addresses.contains(&address) => AddressState::Connected,
                Some(dial) if dial.failure_count > 0 || dial.is_slow(now) => AddressState::Failing,
                _ => AddressState::Untried,
            }
        });
        let is_surplus = |peer: &Peer| match peer.is_relay {
            true => !targets.contains(&peer.address),
            false => !peer.signer.is_some_and(|signer| required_signers.contains(&signer)),
        };
        let surplus = peers.iter().filter(|(_, peer)| peer.is_outbound && is_surplus(peer));
        for connection in Vec::from_iter(surplus.map(|(connection, _)| connection)) {
            peers.disconnect(connection, "the link is no longer needed");
        }

        // Address to whether the link is for relay, and the delay of its first dial.
        let mut required_links = BTreeMap::new();
        let own_key = self.directory.get_own_record().map(|own| own.record.public_key);
        for key in required_signers.iter().filter(|key| peers.get_signer_links(key).is_empty()) {
            // Rule S8. A record can name another node's address, whose link each dial would replace.
            if let Some(record) = self.directory.get_record(key).filter(|_| Some(*key) != own_key)
                && self.discovery.dial_policy.is_dialable(record.address)
                && !peers.iter().any(|(_, peer)| peer.is_outbound && peer.address == record.address)
            {
                let delay = if own_key > Some(*key) { SIGNER_DIAL_GRACE } else { Duration::ZERO };
                required_links.insert(record.address, (false, delay));
            }
        }
        let missing_targets = targets.iter().filter(|target| !relay_addresses.contains(target));
        required_links.extend(missing_targets.map(|target| (*target, (true, Duration::ZERO))));

        self.dials.retain(|address, dial| {
            dial.started_at.is_some() || required_links.contains_key(address)
        });
        for (address, (is_relay, delay)) in required_links {
            let first =
                Dial { is_relay, started_at: None, retry_at: now + delay, failure_count: 0 };
            let dial = self.dials.entry(address).or_insert(first);
            if dial.started_at.is_none() && now >= dial.retry_at {
                (dial.is_relay, dial.started_at) = (is_relay, Some(now));
                peers.push_output(Output::Dial { address });
            }
        }
    }

    pub fn handle_dial_failure(&mut self, now: Duration, address: SocketAddr) {
        let Some(dial) = self.dials.get_mut(&address) else { return };
        let delay = MIN_REDIAL_DELAY * (1 << dial.failure_count.min(8));
        dial.retry_at = now + delay.min(MAX_REDIAL_DELAY);
        dial.failure_count = dial.failure_count.saturating_add(1);
        dial.started_at = None;
    }

    fn exchange_addresses(&mut self, now: Duration, peers: &mut Peers) {
        let fresh_records = mem::take(&mut self.fresh_records);
        if !fresh_records.is_empty() {
            for connection in peers.relay_links.clone() {
                let unsent = fresh_records.iter().filter(|(_, source)| *source != Some(connection));
                let records = Vec::from_iter(unsent.map(|(record, _)| record.clone()));
                for chunk in records.chunks(MAX_ADDRESS_RECORDS) {
                    peers.send(connection, Message::AddressRecords(chunk.to_vec()));
                }
            }
        } else if now >= self.record_repair_at {
            let digest = self.directory.get_digest();
            let differing = peers.iter_relay().filter(|(_, peer)| peer.address_digest != digest);
            if let Some((connection, _)) = differing.choose(&mut self.rng) {
                self.record_repair_at = now + RECORD_REPAIR_INTERVAL;
                peers.send(connection, Message::GetAddressRecords(self.directory.list_sequences()));
            }
        }
        if now >= self.address_gossip_at
            && let Some((connection, _)) = peers.iter_relay().choose(&mut self.rng)
        {
            self.address_gossip_at = now + ADDRESS_GOSSIP_INTERVAL;
            let addresses = self.sample_addresses(peers);
            peers.send(connection, Message::Addresses(addresses));
        }
    }

    /// Returns addresses of current relay peers. Only these are passed on, so dead ones die out.
    pub(super) fn sample_addresses(&mut self, peers: &Peers) -> Vec<SocketAddr> {
        peers.iter_relay().map(|(_, peer)| peer.address).sample(&mut self.rng, MAX_ADDRESSES)
    }

    pub fn handle_addresses(&mut self, now: Duration, peer: &mut Peer, addresses: &[SocketAddr]) {
        if now >= peer.addresses_due_at {
            peer.addresses_due_at = now + ADDRESS_GOSSIP_INTERVAL / 2;
            self.add_addresses(addresses);
        }
    }

    pub fn add_addresses(&mut self, addresses: &[SocketAddr]) {
        for address in addresses {
            self.discovery.add_address(*address, &mut self.rng);
        }
    }

    pub fn handle_records(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        records: Vec<SignedAddressRecord>,
        peers: &mut Peers,
        state: &ChainState,
    ) -> StoreResult<()> {
        let mut new_records = Vec::new();
        for signed in records {
            if self.directory.is_new(now, &signed.record)
                && state.is_staked(&signed.record.public_key)?
                && peers.charge_peer(now, connection, PAIRING_COST)
            {
                new_records.push(signed);
            }
        }
        match self.directory.add_records(now, new_records)? {
            Some(stored) => self
                .fresh_records
                .extend(stored.into_iter().map(|signed| (signed, Some(connection)))),
            None => peers.disconnect(connection, "invalid address record"),
        }
        Ok(())
    }

    pub fn serve_records(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        sequences: Vec<(PublicKey, u64)>,
        peers: &mut Peers,
    ) {
        if !peers.charge_peer(now, connection, Duration::from_millis(5)) {
            return;
        }
        let offset = self.rng.random::<u32>() as usize;
        let records = self.directory.find_missing_records(sequences, offset);
        if !records.is_empty() {
            peers.send(connection, Message::AddressRecords(records));
        }
    }
}

fn get_status_interval(peer: &Peer) -> Duration {
    if peer.is_relay { RELAY_STATUS_INTERVAL } else { SIGNER_STATUS_INTERVAL }
}
