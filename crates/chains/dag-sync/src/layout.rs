//! Names the transactions of a body, so that a peer that holds them needs no download (rule S4).

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_chain::Transaction;

/// Only a hint: no header authenticates it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BodyLayout {
    pub transaction_count: u32,
    /// The first 8 bytes, big-endian, of each transaction's hash. Empty if the body must be fetched whole.
    pub short_ids: Vec<u64>,
}

impl BodyLayout {
    pub fn new(transactions: &[Transaction]) -> Self {
        let short_ids = transactions.iter().map(Transaction::get_short_id).collect();
        Self { transaction_count: transactions.len() as u32, short_ids }
    }

    pub fn without_entries(transaction_count: u32) -> Self {
        Self { transaction_count, short_ids: Vec::new() }
    }

    pub fn has_entries(&self) -> bool {
        !self.short_ids.is_empty()
    }

    pub(crate) fn count_memory_bytes(&self) -> usize {
        size_of_val(&self.short_ids[..])
    }
}
