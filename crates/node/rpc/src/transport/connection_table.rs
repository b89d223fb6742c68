//! A limit on open connections, of which no client address can take another's share.

use std::{
    cmp::Reverse,
    collections::HashMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use tokio_util::sync::CancellationToken;

use super::scheduler::ClientId;

struct Entry {
    client: ClientId,
    last_request_time: Instant,
    cancellation: CancellationToken,
}

/// What a client that has the most connections gets at the limit.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OverflowPolicy {
    ReplaceOwnConnection,
    Refuse,
}

pub(super) struct ConnectionTable {
    limit: usize,
    policy: OverflowPolicy,
    entries: Mutex<HashMap<u64, Entry>>,
}

impl ConnectionTable {
    pub fn new(limit: u32, policy: OverflowPolicy) -> Arc<Self> {
        Arc::new(Self { limit: limit as usize, policy, entries: Mutex::default() })
    }

    fn lock_entries(&self) -> MutexGuard<'_, HashMap<u64, Entry>> {
        self.entries.lock().expect("no code panics while it holds the table")
    }

    /// At the limit, closes the least recently used connection of the client that has the most.
    pub fn add_connection(
        self: &Arc<Self>,
        id: u64,
        client: ClientId,
        cancellation: &CancellationToken,
    ) -> Option<ConnectionSlot> {
        let mut entries = self.lock_entries();
        if entries.len() >= self.limit {
            let mut counts = HashMap::from([(client, 1)]);
            entries.values().for_each(|entry| *counts.entry(entry.client).or_default() += 1);
            let (&evicted_id, evicted) = entries.iter().max_by_key(|(id, entry)| {
                (
                    counts[&entry.client],
                    entry.client == client,
                    Reverse((entry.last_request_time, **id)),
                )
            })?;
            if self.policy == OverflowPolicy::Refuse && counts[&evicted.client] <= counts[&client] {
                return None;
            }
            evicted.cancellation.cancel();
            entries.remove(&evicted_id);
        }
        entries.insert(
            id,
            Entry { client, last_request_time: Instant::now(), cancellation: cancellation.clone() },
        );
        Some(ConnectionSlot { table: self.clone(), id })
    }
}

/// Dropping it removes the connection from its table.
pub(super) struct ConnectionSlot {
    table: Arc<ConnectionTable>,
    id: u64,
}

impl ConnectionSlot {
    pub fn record_request(&self) {
        self.table
            .lock_entries()
            .entry(self.id)
            .and_modify(|entry| entry.last_request_time = Instant::now());
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.table.lock_entries().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_with_most_connections_displaces_no_other() {
        for (policy, expected_ids) in [
            (OverflowPolicy::ReplaceOwnConnection, [4, 5, 6, 7]),
            (OverflowPolicy::Refuse, [1, 2, 3, 4]),
        ] {
            let table = ConnectionTable::new(4, policy);
            let connections = Vec::from_iter((0..8).map(|id| {
                let client = ClientId::new([127, 0, 0, if id == 4 { 2 } else { 1 }].into());
                let cancellation = CancellationToken::new();
                (table.add_connection(id, client, &cancellation), cancellation)
            }));
            let open = connections.iter().filter(|(_, cancellation)| !cancellation.is_cancelled());
            let open_ids = Vec::from_iter(open.filter_map(|(slot, _)| Some(slot.as_ref()?.id)));
            assert_eq!(open_ids, expected_ids);
            table.add_connection(
                8,
                ClientId::new([127, 0, 0, 1].into()),
                &CancellationToken::new(),
            );
            assert!(!connections[4].1.is_cancelled());
        }
    }
}
