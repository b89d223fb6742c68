//! A read cache of final accounts. It holds the recently read ones, and all while the node is busy.

use std::{collections::HashMap, mem, time::Duration};

use pawl_certificate::Address;
use pawl_store::{Snapshot, StoreResult};

use super::{
    Account,
    loaded_accounts::{LoadedAccounts, LoadedShard, ShardLoader},
};
use crate::key_hash::HashedAddress;

/// Fills a hash table of 1.6 MiB.
const GENERATION_ACCOUNTS: usize = 28_672;
/// A generation also ends at this age, so that the cache's size follows the load and not the uptime.
const GENERATION_DURATION: Duration = Duration::from_secs(300);
/// A node that reads a generation from the store within this time starts to load all accounts.
const WINDOW: Duration = Duration::from_secs(10);
/// It drops them after this long without a generation of reads per window.
const RETENTION: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct AccountCache {
    /// The accounts that were inserted a whole generation ago are evicted.
    current: HashMap<Address, Account>,
    previous: HashMap<Address, Account>,
    generation_started_at: Duration,
    loaded: Option<LoadedAccounts>,
    loaded_until: Duration,
    byte_limit: usize,
    window_started_at: Duration,
    window_read_count: usize,
    window_miss_count: usize,
}

impl AccountCache {
    pub fn new(byte_limit: usize) -> Self {
        Self { byte_limit, ..Self::default() }
    }

    pub fn get_account(&mut self, address: &HashedAddress) -> Option<Account> {
        self.window_read_count += 1;
        let loaded = self.loaded.as_ref().and_then(|loaded| loaded.get_account(address));
        loaded.or_else(|| self.current.get(address).or_else(|| self.previous.get(address)).copied())
    }

    /// Adds an account for which [`Self::get_account`] has returned `None`.
    pub fn insert_account(&mut self, address: Address, account: Account) {
        self.window_miss_count += 1;
        if self.current.len() == GENERATION_ACCOUNTS {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(address, account);
    }

    pub fn prefetch_accounts(&self, addresses: &[HashedAddress]) {
        self.loaded.as_ref().inspect(|loaded| loaded.prefetch_slots(addresses.iter()));
    }

    /// Follows a write to the store.
    pub fn update_accounts(&mut self, accounts: &[(HashedAddress, Account)]) {
        if let Some(loaded) = &mut self.loaded {
            loaded.update_accounts(accounts);
        }
        for generation in [&mut self.current, &mut self.previous] {
            if !generation.is_empty() {
                for (address, account) in accounts {
                    generation.get_mut(address).map(|cached| mem::replace(cached, *account));
                }
            }
        }
    }

    /// Starts or ends the caching of all accounts by the rate of reads, and returns the next load to
    /// run. The result of `create_snapshot` has every update so far.
    pub fn poll_loader(
        &mut self,
        now: Duration,
        create_snapshot: impl FnOnce() -> Snapshot,
    ) -> Option<ShardLoader> {
        if self.window_miss_count >= GENERATION_ACCOUNTS {
            self.loaded.get_or_insert_with(|| LoadedAccounts::new(self.byte_limit));
        }
        if self.window_read_count >= GENERATION_ACCOUNTS {
            self.loaded_until = now + RETENTION;
        }
        if now >= self.window_started_at + WINDOW {
            (self.window_started_at, self.window_read_count, self.window_miss_count) = (now, 0, 0);
        }
        if now >= self.generation_started_at + GENERATION_DURATION {
            (self.generation_started_at, self.previous) = (now, mem::take(&mut self.current));
        }
        self.loaded.take_if(|_| now > self.loaded_until);
        self.loaded.as_mut()?.poll_loader(create_snapshot)
    }

    pub fn add_shard(&mut self, shard: StoreResult<LoadedShard>) -> StoreResult<()> {
        if let (shard, Some(loaded)) = (shard?, &mut self.loaded) {
            loaded.add_shard(shard);
            if loaded.is_complete() {
                (self.current, self.previous) = Default::default();
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use pawl_certificate::{Amount, hash_value};
    use pawl_store::{Batch, MemoryStore, Store, Table};

    use super::*;

    const ADDRESS_COUNT: u64 = 70_000;

    /// Reads every address and writes a part of them, in rounds. Returns the misses of the last round.
    fn count_final_misses(cache: &mut AccountCache) -> usize {
        let (store, mut expected) = (MemoryStore::default(), BTreeMap::new());
        let addresses = Vec::from_iter((0..ADDRESS_COUNT).map(|it| Address(hash_value("", &it).0)));
        let (mut miss_count, mut loaders) = (0, Vec::<ShardLoader>::new());
        for round in 0..4 {
            miss_count = 0;
            for chunk in addresses.chunks(500) {
                let mut batch = Batch::default();
                for (index, address) in chunk.iter().enumerate() {
                    let stored: Account = expected.get(address).copied().unwrap_or_default();
                    match cache.get_account(&(*address).into()) {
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
                        cache.update_accounts(&[((*address).into(), account)]);
                    }
                }
                store.write(batch).unwrap();
                // Their snapshots lack this batch.
                loaders.drain(..).for_each(|it| cache.add_shard(it.load_shard()).unwrap());
                loaders.extend(std::iter::from_fn(|| {
                    cache.poll_loader(Duration::ZERO, || store.create_snapshot())
                }));
            }
        }
        miss_count
    }

    #[test]
    fn busy_cache_holds_every_account_until_the_load_ends() {
        let mut cache = AccountCache::new(usize::MAX);
        assert_eq!(count_final_misses(&mut cache), 0);
        for now in [RETENTION, 3 * RETENTION] {
            cache.poll_loader(now, || unreachable!());
        }
        assert!(cache.loaded.is_none());
    }

    #[test]
    fn size_of_a_quiet_cache_does_not_grow_with_the_uptime() {
        let mut cache = AccountCache::new(usize::MAX);
        for second in 0..7200_u64 {
            let address = Address(hash_value("", &second).0);
            cache.insert_account(address, Account::default());
            assert!(cache.poll_loader(Duration::from_secs(second), || unreachable!()).is_none());
            assert!(cache.get_account(&address.into()).is_some());
            assert!(cache.current.capacity() + cache.previous.capacity() < 1000, "at {second} s");
        }
    }

    #[test]
    fn cache_stays_correct_within_its_limit() {
        let mut cache = AccountCache::new(1 << 20);
        count_final_misses(&mut cache);
        assert!((1 << 19..=1 << 20).contains(&cache.loaded.unwrap().count_bytes()));
    }
}
