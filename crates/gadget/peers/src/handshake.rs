//! The connections whose peer's `Hello` has not arrived (rule S1).

use std::{collections::BTreeMap, time::Duration};

use crate::{ConnectionId, Endpoint};

const HELLO_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds a round trip at the message delay of 30 s that promise P6 allows.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(65);
/// Upper bound on inbound connections that have not sent `Hello`.
const MAX_PENDING_HANDSHAKES: usize = 1024;

#[derive(Clone, Copy)]
pub(crate) struct Handshake {
    pub endpoint: Endpoint,
    /// For an outbound connection: whether it is for relay.
    pub dialed_for_relay: Option<bool>,
    /// Whether the peer has a reservation (rule S21).
    is_reserved: bool,
    started_at: Duration,
    hello_at: Duration,
}

#[derive(Default)]
pub(crate) struct Handshakes {
    pending: BTreeMap<ConnectionId, Handshake>,
}

impl Handshakes {
    pub fn get(&self, connection: ConnectionId) -> Option<Handshake> {
        self.pending.get(&connection).copied()
    }

    /// Returns an inbound connection, if the caller must abort it to stay within the limit: the oldest
    /// that is not reserved, unless reserved ones hold half of the limit.
    pub fn insert(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        endpoint: Endpoint,
        dialed_for_relay: Option<bool>,
        is_reserved: bool,
    ) -> Option<ConnectionId> {
        let (started_at, hello_at) = (now, now);
        let handshake = Handshake { endpoint, dialed_for_relay, is_reserved, started_at, hello_at };
        self.pending.insert(connection, handshake);
        if endpoint.is_outbound || self.pending.len() <= MAX_PENDING_HANDSHAKES {
            return None;
        }
        let inbound = || self.pending.iter().filter(|(_, it)| !it.endpoint.is_outbound);
        let evicts_reserved =
            inbound().filter(|(_, it)| it.is_reserved).count() > MAX_PENDING_HANDSHAKES / 2;
        let evicted = inbound().min_by_key(|(_, it)| it.is_reserved != evicts_reserved);
        evicted.map(|(connection, _)| *connection)
    }

    pub fn remove(&mut self, connection: ConnectionId) -> Option<Handshake> {
        self.pending.remove(&connection)
    }

    pub fn list_expired(&self, now: Duration) -> Vec<ConnectionId> {
        let expired = self.pending.iter().filter(|(_, it)| now > it.started_at + HANDSHAKE_TIMEOUT);
        expired.map(|(connection, _)| *connection).collect()
    }

    /// Returns each outbound connection on which `Hello` is due, with its handshake.
    pub fn take_due_hellos(&mut self, now: Duration) -> Vec<(ConnectionId, Handshake)> {
        let due = self.pending.iter_mut().filter(|(_, handshake)| now >= handshake.hello_at);
        Vec::from_iter(due.filter_map(|(connection, handshake)| {
            handshake.hello_at = now + HELLO_INTERVAL;
            handshake.endpoint.is_outbound.then_some((*connection, *handshake))
        }))
    }
}
