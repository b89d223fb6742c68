//! Remembers why links were refused, for the log and the status.

use std::{collections::VecDeque, net::SocketAddr, time::Duration};

/// A refusal is reported for this long after it last occurred.
const RETENTION: Duration = Duration::from_secs(60);
const MAX_REFUSALS: usize = 8;
/// Any peer can cause refusals, so at most one is logged in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

/// A link that this node refused or closed because of the peer, or that the peer refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Refusal {
    pub address: SocketAddr,
    pub reason: String,
    /// Whether this node dialed `address`. Otherwise the peer's port is only its claim.
    pub is_outbound: bool,
}

struct Entry {
    refusal: Refusal,
    /// Set at the first tick after the refusal.
    expires_at: Option<Duration>,
    is_logged: bool,
}

#[derive(Default)]
pub(crate) struct Refusals {
    /// Oldest first, one per address.
    entries: VecDeque<Entry>,
    log_at: Duration,
}

impl Refusals {
    pub fn add_refusal(&mut self, refusal: Refusal) {
        let index = self.entries.iter().position(|it| it.refusal.address == refusal.address);
        let previous = index.and_then(|index| self.entries.remove(index));
        let is_logged =
            previous.is_some_and(|it| it.is_logged && it.refusal.reason == refusal.reason);
        self.entries.push_back(Entry { refusal, expires_at: None, is_logged });
        if self.entries.len() > MAX_REFUSALS {
            // Inbound connections cannot displace the cause of this node's own failed dials.
            let inbound = self.entries.iter().position(|entry| !entry.refusal.is_outbound);
            self.entries.remove(inbound.unwrap_or(0));
        }
    }

    /// Forgets the refusal of `address`, to which a link has opened.
    pub fn remove_address(&mut self, address: SocketAddr) {
        self.entries.retain(|entry| entry.refusal.address != address);
    }

    /// Newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Refusal> {
        self.entries.iter().rev().map(|entry| &entry.refusal)
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.entries.retain_mut(|entry| now < *entry.expires_at.get_or_insert(now + RETENTION));
        let unlogged = self.entries.iter_mut().filter(|entry| !entry.is_logged);
        if now >= self.log_at
            && let Some(entry) = unlogged.max_by_key(|entry| entry.refusal.is_outbound)
        {
            (entry.is_logged, self.log_at) = (true, now + LOG_INTERVAL);
            let Refusal { address, reason, .. } = &entry.refusal;
            tracing::warn!(%address, reason, "peer refused");
        }
    }
}
