//! The pending transfers by recipient.

use std::{
    collections::{BTreeSet, HashMap, hash_map},
    hash::BuildHasher,
};

use pawl_certificate::Address;

use crate::{Action, Transaction, transaction_map::compute_retained_capacity};

/// Added to each amount in `credits`, so that a sum is 0 only if no transfer is left.
const CREDIT_COUNT_UNIT: u128 = 1 << 96;

/// A collision can only admit a blocked transaction, which a real transfer to its sender can too.
fn get_credit_key(address: &Address) -> [u8; 16] {
    *address.0.first_chunk().expect("an address has 32 bytes")
}

#[derive(Default)]
pub(super) struct RecipientIndex {
    /// The total amount of the transfers to each address.
    credits: HashMap<[u8; 16], u128>,
    /// For each transfer, a keyed hash of its recipient, and its short id.
    short_ids: BTreeSet<(u64, u64)>,
}

impl RecipientIndex {
    fn get_key(&self, recipient: &Address, short_id: u64) -> (u64, u64) {
        (self.credits.hasher().hash_one(recipient), short_id)
    }

    pub fn get_total_credit(&self, address: &Address) -> Option<u128> {
        self.credits.get(&get_credit_key(address)).map(|sum| sum % CREDIT_COUNT_UNIT)
    }

    pub fn iter_short_ids(&self, recipient: &Address) -> impl Iterator<Item = u64> {
        let [first, last] = [0, u64::MAX].map(|short_id| self.get_key(recipient, short_id));
        self.short_ids.range(first..=last).map(|&(_, short_id)| short_id)
    }

    pub fn insert_transaction(&mut self, transaction: &Transaction) {
        if let Action::Transfer { recipient, amount, .. } = &transaction.get_body().action {
            let sum = self.credits.entry(get_credit_key(recipient)).or_default();
            *sum += CREDIT_COUNT_UNIT + u128::from(amount.0);
            self.short_ids.insert(self.get_key(recipient, transaction.get_short_id()));
        }
    }

    pub fn remove_transaction(&mut self, transaction: &Transaction) {
        if let Action::Transfer { recipient, amount, .. } = &transaction.get_body().action
            && let hash_map::Entry::Occupied(mut sum) =
                self.credits.entry(get_credit_key(recipient))
        {
            *sum.get_mut() -= CREDIT_COUNT_UNIT + u128::from(amount.0);
            if *sum.get() == 0 {
                sum.remove();
            }
            self.short_ids.remove(&self.get_key(recipient, transaction.get_short_id()));
        }
    }

    /// Frees the memory that `length` transfers do not need.
    pub fn shrink_table(&mut self, length: usize) {
        self.credits.shrink_to(compute_retained_capacity(length));
    }
}
