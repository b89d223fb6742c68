//! A read cache of final accounts. It holds the recently read ones, and all while the node is busy.

use std::{collections::HashMap, mem, time::Duration};

use pawl_certificate::Address;
use pawl_store::{StoreReader, StoreResult, Table, decode_value};

use super::Account;

/// Fills a hash table of 1.6 MiB.
const GENERATION_ACCOUNTS: usize = 28_672;
/// A node that reads a generation from the store within this time starts to load all accounts.
const WINDOW: Duration = Duration::from_secs(10);
/// It drops them after this long without a generation of reads per window.
const RETENTION: Duration = Duration::from_secs(120);
/// Each read from the store pays for this many sequential rows, which together cost about as much.
const LOADED_ROWS_PER_MISS: usize = 16;
/// Bounds one step of the load to about 10 ms.
const MAX_LOADED_ROWS: usize = 1 << 15;
/// An entry, at the mean load factor of a hash table.
const ACCOUNT_BYTES: usize = 80;

/// Every account below `end`, in one table per first byte, so that no step rehashes millions.
struct LoadedAccounts {
    shards: Vec<HashMap<Address, Account>>,
    /// `None` once the load is complete.
    end: Option<Address>,
    account_count: usize,
    expires_at: Duration,
}

impl LoadedAccounts {
    fn covers_address(&self, address: &Address) -> bool {
        self.end.is_none_or(|end| *address < end)
    }

    fn insert_account(&mut self, address: Address, account: Account) {
        let previous = self.shards[usize::from(address.0[0])].insert(address, account);
        self.account_count += usize::from(previous.is_none());
    }

    fn load_rows(&mut self, store: &dyn StoreReader, row_count: usize) -> StoreResult<()> {
        let Some(start) = self.end else { return Ok(()) };
        self.end = None;
        for (index, (key, value)) in
            store.scan(Table::Accounts, &start.0, row_count + 1)?.iter().enumerate()
        {
            let address = decode_value(Table::Accounts, key, key)?;
            if index == row_count {
                self.end = Some(address);
            } else {
                self.insert_account(address, decode_value(Table::Accounts, key, value)?);
            }
        }
        Ok(())
    }

    /// Drops the tables of the highest addresses while more than `max_count` accounts are held.
    fn truncate_shards(&mut self, max_count: usize) {
        while self.account_count > max_count
            && let Some(index) = self.shards.iter().rposition(|shard| !shard.is_empty())
        {
            self.account_count -= mem::take(&mut self.shards[index]).len();
            let mut end = Address([0; 32]);
            end.0[0] = index as u8;
            self.end = Some(end);
        }
    }
}

#[derive(Default)]
pub(super) struct AccountCache {
    /// The accounts that were inserted a whole generation ago are evicted.
    current: HashMap<Address, Account>,
    previous: HashMap<Address, Account>,
    loaded: Option<LoadedAccounts>,
    max_loaded_count: usize,
    window_started_at: Duration,
    window_read_count: usize,
    window_miss_count: usize,
    /// The misses that have not paid for a step of the load.
    unspent_miss_count: usize,
}

impl AccountCache {
    pub fn new(byte_limit: usize) -> Self {
        Self { max_loaded_count: byte_limit / ACCOUNT_BYTES, ..Self::default() }
    }

    pub fn get_account(&mut self, address: &Address) -> Option<Account> {
        self.window_read_count += 1;
        match self.loaded.as_ref().filter(|loaded| loaded.covers_address(address)) {
            Some(loaded) => {
                let shard = &loaded.shards[usize::from(address.0[0])];
                Some(shard.get(address).copied().unwrap_or_default())
            }
            None => self.current.get(address).or_else(|| self.previous.get(address)).copied(),
        }
    }

    /// Adds an account for which [`Self::get_account`] has returned `None`.
    pub fn insert_account(&mut self, address: Address, account: Account) {
        self.window_miss_count += 1;
        self.unspent_miss_count += 1;
        if self.current.len() == GENERATION_ACCOUNTS {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(address, account);
    }

    /// Follows a write to the store.
    pub fn update_account(&mut self, address: Address, account: Account) {
        if let Some(loaded) = self.loaded.as_mut().filter(|it| it.covers_address(&address)) {
            loaded.insert_account(address, account);
        }
        let cached = self.current.get_mut(&address).or_else(|| self.previous.get_mut(&address));
        if let Some(cached) = cached {
            *cached = account;
        }
    }

    /// Loads further accounts or drops them, by the rate of reads. `store` has every update so far.
    pub fn adapt_to_load(&mut self, now: Duration, store: &dyn StoreReader) -> StoreResult<()> {
        if now >= self.window_started_at + WINDOW {
            (self.window_started_at, self.window_read_count, self.window_miss_count) = (now, 0, 0);
        }
        let miss_count = mem::take(&mut self.unspent_miss_count);
        if self.loaded.is_none() && self.window_miss_count >= GENERATION_ACCOUNTS {
            let (shards, end) = (vec![HashMap::new(); 256], Some(Address([0; 32])));
            self.loaded = Some(LoadedAccounts { shards, end, account_count: 0, expires_at: now });
        }
        let Some(loaded) = &mut self.loaded else { return Ok(()) };
        if self.window_read_count >= GENERATION_ACCOUNTS {
            loaded.expires_at = now + RETENTION;
        }
        // The last quarter of the limit is for new accounts, so that no table is dropped and loaded again.
        let free_count = (self.max_loaded_count / 4 * 3).saturating_sub(loaded.account_count);
        let row_count = (LOADED_ROWS_PER_MISS * miss_count).min(MAX_LOADED_ROWS).min(free_count);
        if row_count > 0 {
            loaded.load_rows(store, row_count)?;
        }
        loaded.truncate_shards(self.max_loaded_count);
        self.loaded.take_if(|loaded| now > loaded.expires_at);
        if self.loaded.as_ref().is_some_and(|loaded| loaded.end.is_none()) {
            (self.current, self.previous) = Default::default();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pawl_certificate::{Amount, hash_value};
    use pawl_store::{Batch, MemoryStore, Store};

    use super::*;

    const ADDRESS_COUNT: u64 = 70_000;

    /// Reads every address and writes a part of them, in rounds. Returns the misses of the last round.
    fn count_final_misses(cache: &mut AccountCache) -> usize {
        let (store, mut expected) = (MemoryStore::default(), BTreeMap::new());
        let addresses = Vec::from_iter((0..ADDRESS_COUNT).map(|it| Address(hash_value("", &it).0)));
        let mut miss_count = 0;
        for round in 0..4 {
            miss_count = 0;
            for chunk in addresses.chunks(5000) {
                let mut batch = Batch::default();
                for (index, address) in chunk.iter().enumerate() {
                    let stored: Account = expected.get(address).copied().unwrap_or_default();
                    match cache.get_account(address) {
                        Some(account) => assert_eq!(account, stored),
                        None => {
                            miss_count += 1;
                            cache.insert_account(*address, stored);
                        }
                    }
                    if index % 5 <= round {
                        let account = Account { balance: Amount(1), nonce: stored.nonce + 1 };
                        expected.insert(*address, account);
                        batch.put(Table::Accounts, &address.0, &account);
                        cache.update_account(*address, account);
                    }
                }
                store.write(batch).unwrap();
                cache.adapt_to_load(Duration::ZERO, &store).unwrap();
            }
        }
        miss_count
    }

    #[test]
    fn busy_cache_holds_every_account_until_the_load_ends() {
        let mut cache = AccountCache::new(usize::MAX);
        assert_eq!(count_final_misses(&mut cache), 0);
        cache.adapt_to_load(2 * RETENTION, &MemoryStore::default()).unwrap();
        assert!(cache.loaded.is_none());
    }

    #[test]
    fn cache_stays_correct_within_its_limit() {
        let mut cache = AccountCache::new(10_000 * ACCOUNT_BYTES);
        count_final_misses(&mut cache);
        assert!((5000..=10_000).contains(&cache.loaded.unwrap().account_count));
    }
}
