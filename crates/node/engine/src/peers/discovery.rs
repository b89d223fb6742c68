//! Chooses the addresses to keep relay links to (rule S2).
//!
//! The *anchors* are random known addresses that are redialed whether or not they answer. While some
//! are down, *substitutes* keep the degree up. When a partition heals, the anchors join the two sides
//! again within one redial interval; links chosen among reachable nodes alone never would.

use std::{net::SocketAddr, time::Duration};

use rand::{RngExt, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;

use super::scope::{DialPolicy, is_loopback};

/// At 32 bytes each, the address book holds at most 8 KiB.
const MAX_KNOWN_ADDRESSES: usize = 256;
/// Mean time after which one anchor is replaced, so that the overlay mixes and dead anchors leave.
const ROTATION_INTERVAL: Duration = Duration::from_secs(120);

pub(super) struct Discovery {
    pub dial_policy: DialPolicy,
    own_addresses: Vec<SocketAddr>,
    /// The bootstrap addresses come first and are never replaced.
    known_addresses: Vec<SocketAddr>,
    bootstrap_count: usize,
    anchor_count: usize,
    anchors: Vec<SocketAddr>,
    substitutes: Vec<SocketAddr>,
    rotation_at: Duration,
}

/// What the links say about one address.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum AddressState {
    Connected,
    /// The last attempt failed, or the current one is slow.
    Failing,
    Untried,
}

impl Discovery {
    pub fn new(
        own_address: SocketAddr,
        bootstrap_addresses: &[SocketAddr],
        anchor_count: usize,
        now: Duration,
    ) -> Self {
        let mut known_addresses = bootstrap_addresses.to_vec();
        known_addresses.retain(|address| *address != own_address);
        known_addresses.sort();
        known_addresses.dedup();
        Self {
            dial_policy: DialPolicy::new(own_address, bootstrap_addresses),
            own_addresses: vec![own_address],
            bootstrap_count: known_addresses.len(),
            known_addresses,
            anchor_count,
            anchors: Vec::new(),
            substitutes: Vec::new(),
            rotation_at: now + ROTATION_INTERVAL,
        }
    }

    pub fn add_address(&mut self, address: SocketAddr, rng: &mut ChaCha8Rng) {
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
            let index = rng.random_range(self.bootstrap_count..self.known_addresses.len());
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
    }

    /// Returns the addresses that this node should have relay links to.
    pub fn select_targets(
        &mut self,
        now: Duration,
        rng: &mut ChaCha8Rng,
        get_state: impl Fn(SocketAddr) -> AddressState,
    ) -> Vec<SocketAddr> {
        if now >= self.rotation_at && !self.anchors.is_empty() {
            self.rotation_at = now + ROTATION_INTERVAL.mul_f64(rng.random_range(0.5..1.5));
            self.anchors.remove(0);
        }
        while self.anchors.len() < self.anchor_count {
            let Some(address) = self.draw_address(rng) else { break };
            self.anchors.push(address);
        }
        let is_failing = |address: &SocketAddr| get_state(*address) == AddressState::Failing;
        let substitute_count = self.anchors.iter().filter(|anchor| is_failing(anchor)).count();
        self.substitutes.retain(|substitute| !is_failing(substitute));
        self.substitutes.truncate(substitute_count);
        while self.substitutes.len() < substitute_count {
            let Some(address) = self.draw_address(rng) else { break };
            self.substitutes.push(address);
        }
        [&self.anchors[..], &self.substitutes[..]].concat()
    }

    fn draw_address(&self, rng: &mut ChaCha8Rng) -> Option<SocketAddr> {
        let lists = [&self.anchors, &self.substitutes, &self.own_addresses];
        let is_unused = |address: &SocketAddr| !lists.iter().any(|list| list.contains(address));
        self.known_addresses.iter().copied().filter(is_unused).choose(rng)
    }
}
