//! The transactions that have been requested, so that gossip and block sync request each once.

use std::{collections::HashMap, time::Duration};

const RETENTION: Duration = Duration::from_secs(4);
/// 16 MiB. Beyond it, a transaction may be requested from several peers.
const MAX_ENTRIES: usize = 1 << 18;

#[derive(Clone, Copy)]
struct Entry {
    requested_at: Duration,
    is_received: bool,
}

/// By short id. No behavior depends on the order of the hash table.
#[derive(Default)]
pub(crate) struct RequestTracker(HashMap<u64, Entry>);

impl RequestTracker {
    pub fn record_request(&mut self, now: Duration, short_id: u64) {
        if self.0.len() < MAX_ENTRIES {
            self.0.insert(short_id, Entry { requested_at: now, is_received: false });
        }
    }

    pub fn record_delivery(&mut self, short_id: u64) {
        self.0.entry(short_id).and_modify(|entry| entry.is_received = true);
    }

    /// Lets another peer be asked at once, unless the transaction has arrived.
    pub fn cancel_request(&mut self, short_id: u64) {
        if !self.is_received(short_id) {
            self.0.remove(&short_id);
        }
    }

    /// Returns whether the transaction has arrived recently, also if the mempool has refused it.
    pub fn is_received(&self, short_id: u64) -> bool {
        self.0.get(&short_id).is_some_and(|entry| entry.is_received)
    }

    /// Returns whether a request that is younger than `timeout` awaits its response.
    pub fn is_outstanding(&self, now: Duration, short_id: u64, timeout: Duration) -> bool {
        self.0.get(&short_id).is_some_and(|it| !it.is_received && now < it.requested_at + timeout)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|_, entry| now < entry.requested_at + RETENTION);
        self.0.shrink_to(2 * self.0.len());
    }
}
