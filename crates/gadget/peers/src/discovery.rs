//! Chooses the addresses to keep relay links to (rule S2).
//!
//! The *anchors* are random known addresses that are redialed whether or not they answer. While some
//! are down, *substitutes* keep the degree up. When a partition heals, the anchors join the two sides
//! again within one redial interval; links chosen among reachable nodes alone never would.
//! A node without a lease also dials *probes*, which it replaces until one of them brings a lease.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    LinkConfig,
    scope::{DialPolicy, is_loopback},
};

/// At 32 bytes each, the address book holds at most 8 KiB.
const MAX_KNOWN_ADDRESSES: usize = 256;
/// Mean time after which one anchor is replaced, so that the overlay mixes and dead anchors leave.
const ROTATION_INTERVAL: Duration = Duration::from_secs(120);
/// Bounds on the time between two draws of probes. It doubles, because in a long pause every node
/// of the network searches.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_secs(2);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_secs(32);

pub(crate) struct Discovery {
    pub dial_policy: DialPolicy,
    own_addresses: Vec<SocketAddr>,
    /// The bootstrap addresses come first and no peer can replace them.
    known_addresses: Vec<SocketAddr>,
    bootstrap_count: usize,
    anchor_count: usize,
    rng: ChaCha8Rng,
    anchors: Vec<SocketAddr>,
    substitutes: Vec<SocketAddr>,
    probes: Vec<SocketAddr>,
    is_searching: bool,
    search_at: Duration,
    search_interval: Duration,
    rotation_at: Duration,
}

/// What the links say about one address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AddressState {
    Connected,
    /// The last attempt failed, or the current one is slow.
    Failing,
    Untried,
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
            anchor_count: config.outbound_peer_count,
            rng,
            anchors: Vec::new(),
            substitutes: Vec::new(),
            probes: Vec::new(),
            is_searching: false,
            search_at: now + MIN_SEARCH_INTERVAL,
            search_interval: MIN_SEARCH_INTERVAL,
            rotation_at: now + ROTATION_INTERVAL,
        }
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
        self.anchors.retain(|anchor| *anchor != address);
        self.substitutes.retain(|substitute| *substitute != address);
        self.probes.retain(|probe| *probe != address);
    }

    /// Replaces the bootstrap addresses. A node that is searching probes a new one at once.
    pub fn set_bootstrap_addresses(&mut self, addresses: &[SocketAddr]) {
        let mut addresses = BTreeSet::from_iter(addresses.iter().copied());
        addresses.retain(|address| !self.own_addresses.contains(address));
        let previous = Vec::from_iter(self.known_addresses.drain(..self.bootstrap_count));
        let added = addresses.iter().filter(|address| !previous.contains(address));
        if let Some(address) =
            added.choose(&mut self.rng).filter(|address| !self.is_target(**address))
        {
            self.probes.push(*address);
            self.search_at += MIN_SEARCH_INTERVAL;
        }
        self.known_addresses.retain(|address| !addresses.contains(address));
        self.bootstrap_count = addresses.len();
        self.known_addresses.splice(..0, addresses);
    }

    /// Replaces the probes when that is due: by a bootstrap address, a member and any known address.
    pub fn continue_search(
        &mut self,
        now: Duration,
        member_addresses: impl Iterator<Item = SocketAddr>,
    ) {
        self.is_searching = true;
        if now < self.search_at {
            return;
        }
        self.search_interval = (2 * self.search_interval).min(MAX_SEARCH_INTERVAL);
        self.search_at = now + self.search_interval.mul_f64(self.rng.random_range(0.75..1.25));
        self.probes.clear();
        let bootstrap_addresses = self.known_addresses[..self.bootstrap_count].to_vec();
        let member_addresses = member_addresses.filter(|it| self.dial_policy.is_dialable(*it));
        for candidates in
            [bootstrap_addresses, member_addresses.collect(), self.known_addresses.clone()]
        {
            let probe = self.draw_unused(candidates);
            self.probes.extend(probe);
        }
    }

    pub fn end_search(&mut self, now: Duration) {
        self.is_searching = false;
        (self.search_at, self.search_interval) = (now + MIN_SEARCH_INTERVAL, MIN_SEARCH_INTERVAL);
    }

    pub fn is_target(&self, address: SocketAddr) -> bool {
        [&self.anchors, &self.substitutes, &self.probes].iter().any(|list| list.contains(&address))
    }

    fn is_unused(&self, address: SocketAddr) -> bool {
        !self.is_target(address) && !self.own_addresses.contains(&address)
    }

    /// Returns the addresses that this node should have relay links to.
    pub fn select_targets(
        &mut self,
        now: Duration,
        get_state: impl Fn(SocketAddr) -> AddressState,
    ) -> Vec<SocketAddr> {
        if self.anchor_count == 0 {
            return Vec::new();
        }
        if !self.is_searching {
            // The lease may depend on any probe that answered, so those replace the oldest anchors.
            let is_connected = |probe: &SocketAddr| get_state(*probe) == AddressState::Connected;
            self.anchors.extend(self.probes.drain(..).filter(is_connected));
            self.anchors.drain(..self.anchors.len().saturating_sub(self.anchor_count));
        }
        if now >= self.rotation_at && !self.anchors.is_empty() {
            self.rotation_at = now + ROTATION_INTERVAL.mul_f64(self.rng.random_range(0.5..1.5));
            self.anchors.remove(0);
        }
        while self.anchors.len() < self.anchor_count {
            let Some(address) = self.draw_address() else { break };
            self.anchors.push(address);
        }
        let is_failing = |address: &SocketAddr| get_state(*address) == AddressState::Failing;
        let substitute_count = self.anchors.iter().filter(|anchor| is_failing(anchor)).count();
        self.substitutes.retain(|substitute| !is_failing(substitute));
        self.substitutes.truncate(substitute_count);
        while self.substitutes.len() < substitute_count {
            let Some(address) = self.draw_address() else { break };
            self.substitutes.push(address);
        }
        [&self.anchors[..], &self.substitutes[..], &self.probes[..]].concat()
    }

    fn draw_address(&mut self) -> Option<SocketAddr> {
        self.draw_unused(self.known_addresses.clone())
    }

    fn draw_unused(&mut self, mut candidates: Vec<SocketAddr>) -> Option<SocketAddr> {
        candidates.retain(|address| self.is_unused(*address));
        candidates.into_iter().choose(&mut self.rng)
    }
}
