//! Every final account whose address starts with certain bytes, in memory. Other threads read them
//! from the store.

use std::{sync::Arc, time::Duration};

use pawl_certificate::Address;
use pawl_store::{Snapshot, StoreResult, Table, decode_value};

use super::Account;
use crate::{
    key_hash::HashedAddress,
    probe_table::{PREFETCH_COUNT, ProbeTable},
};

/// One per first byte, so that no step moves millions of entries.
const SHARD_COUNT: usize = 256;
/// The other threads remain for signatures.
const MAX_CONCURRENT_LOADS: usize = 4;
const PAGE_ROWS: usize = 4096;

type AccountTable = ProbeTable<([u8; 32], Account)>;

/// Identifies one [`LoadedAccounts`] by its pointer.
type OwnerId = Arc<()>;

enum Shard {
    Absent,
    /// With the updates since its loader's snapshot.
    Loading(Vec<(HashedAddress, Account)>),
    Loaded(AccountTable),
}

/// Reads one shard, on any thread.
pub struct ShardLoader {
    snapshot: Snapshot,
    owner: OwnerId,
    index: usize,
    byte_limit: usize,
}

pub struct LoadedShard {
    owner: OwnerId,
    index: usize,
    /// `None` if it exceeds the limit.
    table: Option<AccountTable>,
}

fn insert_account(table: &mut AccountTable, (key, account): (HashedAddress, Account)) {
    table.insert(key.hash, |other| other.0 == key.address.0, (key.address.0, account));
}

impl ShardLoader {
    /// The estimated time of [`Self::load_shard`] among a million accounts.
    pub const COST: Duration = Duration::from_millis(2);

    pub fn load_shard(self) -> StoreResult<LoadedShard> {
        let Self { snapshot, owner, index, byte_limit } = self;
        let (mut table, mut start) = (AccountTable::default(), vec![index as u8]);
        while table.count_bytes() <= byte_limit {
            // The first page is short, because it passes the end of a small shard.
            let row_count = table.count_values().clamp(64, PAGE_ROWS);
            let rows = snapshot.scan(Table::Accounts, &start, row_count + 1)?;
            let own_count = rows.partition_point(|(key, _)| key.first() == Some(&(index as u8)));
            for (key, value) in &rows[..own_count.min(row_count)] {
                let address = decode_value(Table::Accounts, key, key)?;
                let account = decode_value(Table::Accounts, key, value)?;
                insert_account(&mut table, (address, account));
            }
            match rows[..own_count].get(row_count) {
                Some((key, _)) => start.clone_from(key),
                None => return Ok(LoadedShard { owner, index, table: Some(table) }),
            }
        }
        Ok(LoadedShard { owner, index, table: None })
    }
}

pub(super) struct LoadedAccounts {
    shards: Vec<Shard>,
    owner: OwnerId,
    byte_limit: usize,
    /// No shard is loaded twice, so one that the limit has evicted stays absent.
    next_index: usize,
    loading_count: usize,
}

impl LoadedAccounts {
    pub fn new(byte_limit: usize) -> Self {
        let shards = (0..SHARD_COUNT).map(|_| Shard::Absent).collect();
        Self { shards, owner: Arc::default(), byte_limit, next_index: 0, loading_count: 0 }
    }

    fn get_table(&self, address: &Address) -> Option<&AccountTable> {
        match &self.shards[usize::from(address.0[0])] {
            Shard::Loaded(table) => Some(table),
            _ => None,
        }
    }

    /// Returns `None` unless the shard of `address` is loaded.
    pub fn get_account(&self, address: &HashedAddress) -> Option<Account> {
        let table = self.get_table(address)?;
        let mut candidates = table.iter_candidates(address.hash);
        Some(
            candidates
                .find(|it| it.0 == address.address.0)
                .map_or_else(Account::default, |it| it.1),
        )
    }

    /// Loads the slots of `addresses` into the CPU's cache.
    pub fn prefetch_slots<'a>(&self, addresses: impl Iterator<Item = &'a HashedAddress>) {
        for address in addresses {
            self.get_table(address).inspect(|table| table.prefetch_slot(address.hash));
        }
    }

    pub fn update_accounts(&mut self, accounts: &[(HashedAddress, Account)]) {
        for chunk in accounts.chunks(PREFETCH_COUNT) {
            self.prefetch_slots(chunk.iter().map(|(address, _)| address));
            for &entry in chunk {
                match &mut self.shards[usize::from(entry.0.0[0])] {
                    Shard::Absent => {}
                    Shard::Loading(updates) => updates.push(entry),
                    Shard::Loaded(table) => insert_account(table, entry),
                }
            }
        }
        self.evict_shards();
    }

    pub fn count_bytes(&self) -> usize {
        let count_bytes = |shard: &Shard| match shard {
            Shard::Loaded(table) => table.count_bytes(),
            _ => 0,
        };
        self.shards.iter().map(count_bytes).sum()
    }

    fn evict_shards(&mut self) {
        while self.count_bytes() > self.byte_limit
            && let Some(shard) = self.shards.iter_mut().rfind(|it| matches!(it, Shard::Loaded(_)))
        {
            (*shard, self.next_index) = (Shard::Absent, SHARD_COUNT);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.shards.iter().all(|shard| matches!(shard, Shard::Loaded(_)))
    }

    pub fn poll_loader(
        &mut self,
        create_snapshot: impl FnOnce() -> Snapshot,
    ) -> Option<ShardLoader> {
        let index = self.next_index;
        if index == SHARD_COUNT || self.loading_count == MAX_CONCURRENT_LOADS {
            return None;
        }
        self.shards[index] = Shard::Loading(Vec::new());
        (self.next_index, self.loading_count) = (index + 1, self.loading_count + 1);
        let (owner, byte_limit) = (self.owner.clone(), self.byte_limit / MAX_CONCURRENT_LOADS);
        Some(ShardLoader { snapshot: create_snapshot(), owner, index, byte_limit })
    }

    pub fn add_shard(&mut self, LoadedShard { owner, index, table }: LoadedShard) {
        if Arc::ptr_eq(&owner, &self.owner)
            && let Shard::Loading(updates) = &self.shards[index]
        {
            // The copy is in this thread's heap, which a busy node keeps in huge pages.
            self.shards[index] = table.as_ref().cloned().map_or(Shard::Absent, |mut table| {
                for &entry in updates {
                    insert_account(&mut table, entry);
                }
                Shard::Loaded(table)
            });
            self.loading_count -= 1;
            self.evict_shards();
        }
    }
}
