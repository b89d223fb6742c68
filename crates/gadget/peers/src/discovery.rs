//! Chooses the peers to keep relay links to (rule S2).
//!
//! Half of them are members, drawn by seats, so no number of unstaked peers can isolate the node. The
//! others are drawn from the address book.

use std::{collections::BTreeSet, iter::once, net::SocketAddr, time::Duration};

use pawl_certificate::{Committee, PublicKey};
use rand::{
    RngExt,
    seq::{IndexedRandom, IteratorRandom},
};
use rand_chacha::ChaCha8Rng;

use crate::{
    LinkConfig,
    peer_set::{PeerSet, TargetState},
    scope::{DialPolicy, is_loopback},
};

/// At 32 bytes each, the address book holds at most 8 KiB.
const MAX_KNOWN_ADDRESSES: usize = 256;
/// Mean time after which one persistent peer is replaced, so that the overlay mixes and dead peers leave.
const ROTATION_INTERVAL: Duration = Duration::from_secs(120);
/// Bounds on the time between two draws of probes. It doubles, because in a long pause every node
/// of the network searches.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(32);
/// Seats drawn per tick for one vacancy. A draw among the known records instead would let the first
/// peer select the members, and would send every starting node to the same one.
const MAX_SEAT_DRAWS: usize = 16;

pub(crate) struct Discovery {
    pub dial_policy: DialPolicy,
    own_addresses: Vec<SocketAddr>,
    /// The bootstrap addresses come first and no peer can replace them.
    known_addresses: Vec<SocketAddr>,
    bootstrap_count: usize,
    target_count: usize,
    rng: ChaCha8Rng,
    members: PeerSet<PublicKey>,
    addresses: PeerSet<SocketAddr>,
    search_at: Duration,
    search_interval: Duration,
    rotation_at: Duration,
}

/// What the choice of peers depends on.
pub(crate) trait TargetView {
    fn get_committee(&self) -> &Committee;

    /// Returns the address of `key`, unless that is this node's key or the address may not be dialed.
    fn get_signer_address(&self, key: &PublicKey) -> Option<SocketAddr>;

    /// Returns `None` unless `key` is another member with a dialable address.
    fn get_member_state(&self, key: &PublicKey) -> Option<TargetState>;

    /// Returns whether `key` has recently evicted this node.
    fn is_member_full(&self, key: &PublicKey) -> bool;

    fn get_address_state(&self, address: SocketAddr) -> TargetState;
}

impl Discovery {
    pub fn new(now: Duration, config: &LinkConfig, rng: ChaCha8Rng) -> Self {
        let (own_address, bootstrap_addresses) =
            (config.advertised_address, &config.bootstrap_addresses);
        let mut known_addresses = bootstrap_addresses.to_vec();
        known_addresses.retain(|address| *address != own_address);
        known_addresses.sort();
        known_addresses.dedup();
        Self {
            dial_policy: DialPolicy::new(own_address, bootstrap_addresses),
            own_addresses: vec![own_address],
            bootstrap_count: known_addresses.len(),
            known_addresses,
            target_count: config.outbound_peer_count,
            rng,
            members: PeerSet::default(),
            addresses: PeerSet::default(),
            search_at: now + MIN_SEARCH_INTERVAL,
            search_interval: MIN_SEARCH_INTERVAL,
            rotation_at: now + ROTATION_INTERVAL,
        }
    }

    pub fn get_bootstrap_addresses(&self) -> &[SocketAddr] {
        &self.known_addresses[..self.bootstrap_count]
    }

    pub fn add_addresses(&mut self, addresses: &[SocketAddr]) {
        addresses.iter().for_each(|address| self.add_address(*address));
    }

    fn add_address(&mut self, address: SocketAddr) {
        if self.known_addresses.contains(&address)
            || self.own_addresses.contains(&address)
            || !self.dial_policy.is_dialable(address)
            || is_loopback(address) != is_loopback(self.own_addresses[0])
        {
            return;
        }
        if self.known_addresses.len() < self.bootstrap_count + MAX_KNOWN_ADDRESSES {
            self.known_addresses.push(address);
        } else {
            let index = self.rng.random_range(self.bootstrap_count..self.known_addresses.len());
            self.known_addresses[index] = address;
        }
    }

    /// Records that `address` leads to this node itself.
    pub fn mark_own_address(&mut self, address: SocketAddr) {
        self.own_addresses.truncate(8);
        self.own_addresses.push(address);
        self.release_address(address);
    }

    /// Stops dialing `address` until it is drawn again.
    pub fn release_address(&mut self, address: SocketAddr) {
        self.addresses.retain(|target| *target != address);
    }

    /// Stops dialing `member` until it is drawn again.
    pub fn release_member(&mut self, member: &PublicKey) {
        self.members.retain(|target| target != member);
    }

    /// Replaces the bootstrap addresses. A node that is searching probes a new one at once.
    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        self.dial_policy = DialPolicy::new(self.own_addresses[0], addresses);
        let mut addresses = BTreeSet::from_iter(addresses.iter().copied());
        addresses.retain(|address| !self.own_addresses.contains(address));
        let previous = Vec::from_iter(self.known_addresses.drain(..self.bootstrap_count));
        let added =
            addresses.iter().filter(|it| !previous.contains(it) && !self.addresses.contains(it));
        if let Some(address) = added.choose(&mut self.rng).filter(|_| self.target_count > 0) {
            self.addresses.set_probe(Some(*address));
            self.search_at += MIN_SEARCH_INTERVAL;
        }
        self.known_addresses.retain(|address| !addresses.contains(address));
        self.bootstrap_count = addresses.len();
        self.known_addresses.splice(..0, addresses);
    }

    /// Returns false if the operator has disabled outbound relay links.
    pub fn has_targets(&self) -> bool {
        self.target_count > 0
    }

    /// Returns whether this node may dial the bootstrap address `address`.
    pub fn is_dialed(&self, address: SocketAddr) -> bool {
        self.has_targets() && !self.own_addresses.contains(&address)
    }

    pub fn is_target(&self, address: SocketAddr) -> bool {
        self.addresses.contains(&address)
    }

    pub fn is_member_target(&self, key: &PublicKey) -> bool {
        self.members.contains(key)
    }

    pub fn iter_address_targets(&self) -> impl Iterator<Item = SocketAddr> {
        self.addresses.iter()
    }

    pub fn iter_member_targets(&self) -> impl Iterator<Item = PublicKey> {
        self.members.iter()
    }

    /// Replaces and draws targets. While it `needs_probes`, a node that `is_searching` for a source of leases
    /// also draws those.
    pub fn update_targets(
        &mut self,
        now: Duration,
        view: &impl TargetView,
        is_searching: bool,
        needs_probes: bool,
    ) {
        if self.target_count == 0 {
            return;
        }
        self.members.retain(|key| view.get_member_state(key).is_some());
        let get_member_state =
            |key: &PublicKey| view.get_member_state(key).unwrap_or(TargetState::Failing);
        let get_address_state = |address: &SocketAddr| view.get_address_state(*address);
        if !is_searching {
            self.members.adopt_probe(get_member_state);
            self.addresses.adopt_probe(get_address_state);
            (self.search_at, self.search_interval) =
                (now + MIN_SEARCH_INTERVAL, MIN_SEARCH_INTERVAL);
        } else if !needs_probes {
            self.members.set_probe(None);
            self.addresses.set_probe(None);
        } else if now >= self.search_at {
            self.draw_probes(now, view);
        }
        // A distant node never has a lease, and takes longer than the interval to make use of a new peer.
        if now >= self.rotation_at && !is_searching {
            self.rotation_at = now + ROTATION_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
            match self.rng.random_range(0..self.target_count) < self.members.count_persistent() {
                true => self.members.remove_oldest(),
                false => self.addresses.remove_oldest(),
            }
        }
        let Self { members, addresses, known_addresses, own_addresses, rng, .. } = self;
        members.fill_vacancies(self.target_count.div_ceil(2), get_member_state, |members| {
            draw_member(view, members, rng)
        });
        // Other peers stand in for the members that do not relay.
        let relaying = members.iter().filter(|key| get_member_state(key) == TargetState::Connected);
        let member_addresses =
            Vec::from_iter(relaying.filter_map(|key| view.get_signer_address(&key)));
        let address_count =
            self.target_count - member_addresses.len().min(members.count_persistent());
        addresses.retain(|address| !member_addresses.contains(address));
        addresses.fill_vacancies(address_count, get_address_state, |addresses| {
            let is_unused = |it: &&SocketAddr| {
                !addresses.contains(it)
                    && !own_addresses.contains(it)
                    && !member_addresses.contains(it)
            };
            known_addresses.iter().filter(is_unused).choose(rng).copied()
        });
    }

    fn draw_probes(&mut self, now: Duration, view: &impl TargetView) {
        self.search_interval = (2 * self.search_interval).min(MAX_SEARCH_INTERVAL);
        self.search_at = now + self.search_interval.mul_f64(self.rng.random_range(0.75..1.25));
        self.members.set_probe(None);
        self.members.set_probe(draw_member(view, &self.members, &mut self.rng));
        self.addresses.set_probe(None);
        let mut addresses = self.get_bootstrap_addresses().to_vec();
        addresses.retain(|it| !self.is_target(*it) && !self.own_addresses.contains(it));
        self.addresses.set_probe(addresses.choose(&mut self.rng).copied());
    }
}

/// Returns the holder of a random seat that can be dialed and is not in `targets`. It is full only if
/// all drawn ones are.
fn draw_member(
    view: &impl TargetView,
    targets: &PeerSet<PublicKey>,
    rng: &mut ChaCha8Rng,
) -> Option<PublicKey> {
    let record = view.get_committee().get_record();
    let holders = (0..MAX_SEAT_DRAWS).filter_map(|_| record.seat_holders.choose(rng));
    let keys = holders.map(|index| record.members[usize::from(*index)].public_key);
    let mut candidates =
        keys.filter(|key| !targets.contains(key) && view.get_member_state(key).is_some());
    let first = candidates.next()?;
    once(first).chain(candidates).find(|key| !view.is_member_full(key)).or(Some(first))
}
