//! A limit on what connections hold, of which no client address can take another's share.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, HashMap},
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use tokio_util::sync::CancellationToken;

use super::scheduler::ClientId;

const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The order in which a client's entries are displaced.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Since this time. A new entry of its own client may displace it too.
    Idle(Instant),
    /// The newest is displaced first.
    Busy(Reverse<u64>),
}

struct Entry {
    client: ClientId,
    size: usize,
    rank: Rank,
    cancellation: CancellationToken,
}

#[derive(Default)]
struct ClientShare {
    size: usize,
    entries: BTreeSet<(Rank, u64)>,
}

#[derive(Default)]
struct TableState {
    size: usize,
    next_id: u64,
    entries: HashMap<u64, Entry>,
    shares: HashMap<ClientId, ClientShare>,
    clients_by_size: BTreeSet<(usize, ClientId)>,
    warning_time: Option<Instant>,
}

pub(super) struct ShareTable {
    /// What it limits, for the log.
    resource: &'static str,
    limit: usize,
    state: Mutex<TableState>,
}

impl TableState {
    fn update_share(&mut self, client: ClientId, update: impl FnOnce(&mut ClientShare)) {
        let share = self.shares.entry(client).or_default();
        self.clients_by_size.remove(&(share.size, client));
        self.size -= share.size;
        update(share);
        self.size += share.size;
        if share.entries.is_empty() {
            self.shares.remove(&client);
        } else {
            self.clients_by_size.insert((share.size, client));
        }
    }

    fn insert_entry(&mut self, id: u64, entry: Entry) {
        self.update_share(entry.client, |share| {
            share.size += entry.size;
            share.entries.insert((entry.rank, id));
        });
        self.entries.insert(id, entry);
    }

    fn remove_entry(&mut self, id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        self.update_share(entry.client, |share| {
            share.size -= entry.size;
            share.entries.remove(&(entry.rank, id));
        });
        Some(entry)
    }

    /// Returns the entry that yields to a new one of `size` from `client`.
    fn select_displaced(&self, client: ClientId, size: usize) -> Option<u64> {
        let own_share = self.shares.get(&client);
        let &(largest_size, largest_client) = self.clients_by_size.last()?;
        if largest_size > own_share.map_or(0, |share| share.size) + size {
            return self.shares[&largest_client].entries.first().map(|(_, id)| *id);
        }
        let &(rank, id) = own_share?.entries.first()?;
        matches!(rank, Rank::Idle(_)).then_some(id)
    }
}

impl ShareTable {
    pub fn new(resource: &'static str, limit: usize) -> Arc<Self> {
        Arc::new(Self { resource, limit, state: Mutex::default() })
    }

    fn lock_state(&self) -> MutexGuard<'_, TableState> {
        self.state.lock().expect("no code panics while it holds the table")
    }

    /// Adds a busy entry. At the limit it closes connections of a client that would still have the
    /// larger share, or else idle ones of `client`. Failing that, it returns `None`.
    pub fn add_entry(
        self: &Arc<Self>,
        client: ClientId,
        size: usize,
        cancellation: &CancellationToken,
    ) -> Option<Slot> {
        let state = &mut *self.lock_state();
        while state.size + size > self.limit {
            if state.warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
                state.warning_time = Some(Instant::now());
                let (resource, limit) = (self.resource, self.limit);
                tracing::warn!(resource, limit, "the RPC server is at a limit");
            }
            state.remove_entry(state.select_displaced(client, size)?)?.cancellation.cancel();
        }
        let (id, cancellation) = (state.next_id, cancellation.clone());
        state.next_id += 1;
        state.insert_entry(id, Entry { client, size, rank: Rank::Busy(Reverse(id)), cancellation });
        Some(Slot { table: self.clone(), id })
    }
}

/// Dropping it removes the entry from its table.
pub(super) struct Slot {
    table: Arc<ShareTable>,
    id: u64,
}

impl Slot {
    pub fn set_idle(&self, is_idle: bool) {
        let state = &mut *self.table.lock_state();
        if let Some(entry) = state.remove_entry(self.id) {
            let rank =
                if is_idle { Rank::Idle(Instant::now()) } else { Rank::Busy(Reverse(self.id)) };
            state.insert_entry(self.id, Entry { rank, ..entry });
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.table.lock_state().remove_entry(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Added = (Option<Slot>, CancellationToken);

    fn add_entry(table: &Arc<ShareTable>, address: u8, size: usize) -> Added {
        let (client, cancellation) =
            (ClientId::new([127, 0, 0, address].into()), CancellationToken::new());
        (table.add_entry(client, size, &cancellation), cancellation)
    }

    fn list_open(entries: &[Added]) -> Vec<usize> {
        let is_open =
            |&index: &usize| entries[index].0.is_some() && !entries[index].1.is_cancelled();
        (0..entries.len()).filter(is_open).collect()
    }

    #[test]
    fn full_table_keeps_old_entries_except_the_newest_of_a_larger_share() {
        let table = ShareTable::new("test", 4);
        let entries = [1, 1, 1, 1, 1, 2, 2, 2, 1, 3, 4, 5].map(|it| add_entry(&table, it, 1));
        assert_eq!(list_open(&entries[..3]), [0]);
        assert_eq!(list_open(&entries), [0, 5, 9, 10]);
        drop(entries);
        let state = table.lock_state();
        assert!(state.size == 0 && state.shares.is_empty() && state.clients_by_size.is_empty());
    }

    #[test]
    fn own_entry_is_displaced_only_once_it_is_idle() {
        let table = ShareTable::new("test", 3);
        let mut entries = Vec::from([1; 3].map(|it| add_entry(&table, it, 1)));
        for (index, is_idle) in [(0, true), (1, true), (0, false)] {
            entries[index].0.as_ref().unwrap().set_idle(is_idle);
        }
        entries.extend([1; 2].map(|it| add_entry(&table, it, 1)));
        assert_eq!(list_open(&entries), [0, 2, 3]);
    }

    #[test]
    fn shares_are_compared_by_size() {
        let table = ShareTable::new("test", 100);
        let entries = [(1, 60), (1, 30), (2, 95), (2, 20), (1, 30)]
            .map(|(address, size)| add_entry(&table, address, size));
        assert_eq!(list_open(&entries), [0, 3]);
    }
}
