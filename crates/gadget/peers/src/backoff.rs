//! The addresses whose node has closed this node's link for lack of slots (rule S12).

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

/// Bounds on the time from an eviction to the next dial. It doubles, so that more peers than a node has
/// slots do not evict each other continuously.
const MIN_DIAL_DELAY: Duration = Duration::from_secs(1);
const MAX_DIAL_DELAY: Duration = Duration::from_secs(32);
/// An address counts as full for this long after its last eviction.
const RETENTION: Duration = Duration::from_secs(300);
const MAX_ADDRESS_COUNT: usize = 256;

struct Eviction {
    evicted_at: Duration,
    dial_delay: Duration,
}

#[derive(Default)]
pub(crate) struct FullAddresses(BTreeMap<SocketAddr, Eviction>);

impl FullAddresses {
    pub fn record_eviction(&mut self, now: Duration, address: SocketAddr) {
        self.0.retain(|_, eviction| now < eviction.evicted_at + RETENTION);
        let previous = self.0.remove(&address);
        let dial_delay =
            previous.map_or(MIN_DIAL_DELAY, |it| MAX_DIAL_DELAY.min(2 * it.dial_delay));
        if self.0.len() < MAX_ADDRESS_COUNT {
            self.0.insert(address, Eviction { evicted_at: now, dial_delay });
        }
    }

    pub fn is_full(&self, now: Duration, address: SocketAddr) -> bool {
        self.0.get(&address).is_some_and(|eviction| now < eviction.evicted_at + RETENTION)
    }

    pub fn has_recent_eviction(&self, now: Duration) -> bool {
        self.0.keys().any(|address| self.is_full(now, *address))
    }

    pub fn is_dial_delayed(&self, now: Duration, address: SocketAddr) -> bool {
        self.0.get(&address).is_some_and(|it| now < it.evicted_at + it.dial_delay)
    }
}
