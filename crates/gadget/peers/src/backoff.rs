//! The addresses whose node has closed this node's link for lack of slots (rule S12).

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

/// Bounds on the time from an eviction to the next dial. It doubles, so that more peers than a node has
/// slots do not evict each other continuously.
const MIN_DIAL_DELAY: Duration = Duration::from_secs(1);
const MAX_DIAL_DELAY: Duration = Duration::from_secs(32);
/// An address counts as full for this long after its last eviction.
const RETENTION: Duration = Duration::from_secs(300);
const MAX_ADDRESS_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct Eviction {
    evicted_at: Duration,
    dial_delay: Duration,
}

impl Eviction {
    fn new(now: Duration, previous: Option<Self>) -> Self {
        let previous = previous.filter(|it| now < it.evicted_at + RETENTION);
        let dial_delay =
            previous.map_or(MIN_DIAL_DELAY, |it| MAX_DIAL_DELAY.min(2 * it.dial_delay));
        Self { evicted_at: now, dial_delay }
    }

    fn is_dial_delayed(&self, now: Duration) -> bool {
        now < self.evicted_at + self.dial_delay
    }
}

#[derive(Default)]
pub(crate) struct FullAddresses {
    evictions: BTreeMap<SocketAddr, Eviction>,
    /// From any address.
    newest_eviction: Option<Eviction>,
    /// Whether the node has a lease and a link to a member. All full addresses then share one delay,
    /// because each dial would evict another node, which would dial the next.
    pub is_served: bool,
}

impl FullAddresses {
    pub fn record_eviction(&mut self, now: Duration, address: SocketAddr) {
        self.evictions.retain(|_, eviction| now < eviction.evicted_at + RETENTION);
        self.newest_eviction = Some(Eviction::new(now, self.newest_eviction));
        let previous = self.evictions.remove(&address);
        if self.evictions.len() < MAX_ADDRESS_COUNT {
            self.evictions.insert(address, Eviction::new(now, previous));
        }
    }

    pub fn is_full(&self, now: Duration, address: SocketAddr) -> bool {
        self.evictions.get(&address).is_some_and(|eviction| now < eviction.evicted_at + RETENTION)
    }

    pub fn has_recent_eviction(&self, now: Duration) -> bool {
        self.evictions.keys().any(|address| self.is_full(now, *address))
    }

    pub fn is_dial_delayed(&self, now: Duration, address: SocketAddr) -> bool {
        let shared = self.newest_eviction.filter(|_| self.is_served && self.is_full(now, address));
        self.evictions.get(&address).into_iter().chain(&shared).any(|it| it.is_dial_delayed(now))
    }
}
