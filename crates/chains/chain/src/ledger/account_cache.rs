//! A read cache of final accounts. A transfer's sender is read at admission and again when its block
//! executes.

use std::{collections::HashMap, mem};

use pawl_certificate::Address;

use super::Account;

/// Fills a hash table of 1.6 MiB.
const GENERATION_ACCOUNTS: usize = 28_672;

/// Evicts the accounts that were inserted a whole generation ago.
#[derive(Default)]
pub(super) struct AccountCache {
    current: HashMap<Address, Account>,
    previous: HashMap<Address, Account>,
}

impl AccountCache {
    pub fn get_mut(&mut self, address: &Address) -> Option<&mut Account> {
        self.current.get_mut(address).or_else(|| self.previous.get_mut(address))
    }

    /// Adds an account that the cache does not have.
    pub fn insert(&mut self, address: Address, account: Account) {
        if self.current.len() == GENERATION_ACCOUNTS {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
        }
        self.current.insert(address, account);
    }
}
