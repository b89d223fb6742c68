//! The final accounts, behind a write-back buffer and a read cache.
//!
//! A transfer reads its accounts at admission, in the latest state and in the final state. Without
//! the cache, each of these is a query of the store.

use std::{cell::Cell, sync::Arc};

use pawl_certificate::Address;
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{Account, buffered_table::BufferedTable};

/// Slots of 56 bytes. The cache is direct-mapped, so addresses that collide only cause misses.
const CACHE_SLOTS: usize = 4096;

type Slot = Cell<Option<(Address, Account)>>;

pub(super) struct AccountTable {
    table: BufferedTable<32, Account>,
    cache: Vec<Slot>,
}

impl AccountTable {
    pub fn new(store: &Arc<dyn Store>) -> Self {
        let table = BufferedTable::new(store, Table::Accounts);
        Self { table, cache: vec![Cell::new(None); CACHE_SLOTS] }
    }

    fn get_slot(&self, address: &Address) -> &Slot {
        &self.cache[usize::from(u16::from_le_bytes([address.0[0], address.0[1]])) % CACHE_SLOTS]
    }

    pub fn get(&self, address: &Address) -> StoreResult<Account> {
        let slot = self.get_slot(address);
        if let Some((_, account)) = slot.get().filter(|(cached, _)| cached == address) {
            return Ok(account);
        }
        let account = self.table.get(&address.0)?.unwrap_or_default();
        slot.set(Some((*address, account)));
        Ok(account)
    }

    pub fn put(&mut self, address: Address, account: Account) {
        self.get_slot(&address).set(Some((address, account)));
        self.table.put(address.0, account);
    }

    pub fn count_buffered_rows(&self) -> usize {
        self.table.count_buffered_rows()
    }

    pub fn flush(&mut self, batch: &mut Batch) {
        self.table.flush(batch);
    }
}
