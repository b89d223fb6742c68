//! A queue of transactions with a bounded size.

use std::collections::{BTreeSet, VecDeque};

use indexmap::IndexSet;
use pawl_certificate::Hash;

use crate::{BitcoinMessage, RawTransaction, links::MAX_MESSAGE_TRANSACTIONS};

/// More than the largest transaction that nodes relay.
const CAPACITY_BYTES: usize = 1 << 20;
/// A batch takes no further transaction beyond this size.
const BATCH_BYTES: usize = 128 << 10;
/// The memory of an entry, besides the bytes of its transaction.
const ENTRY_BYTES: usize = 80;

/// Returns the distinct ones of `hashes` that fit one queue, and their total size. `get_byte_count` returns the size
/// of a transaction, or `None` to omit it.
pub(super) fn select_fitting_hashes(
    hashes: Vec<Hash>,
    get_byte_count: impl Fn(&Hash) -> Option<usize>,
) -> (Vec<Hash>, usize) {
    let (mut selected, mut total_bytes) = (Vec::new(), 0);
    for hash in IndexSet::<Hash>::from_iter(hashes) {
        let Some(byte_count) = get_byte_count(&hash) else { continue };
        if total_bytes + byte_count + ENTRY_BYTES * (selected.len() + 1) <= CAPACITY_BYTES {
            selected.push(hash);
            total_bytes += byte_count;
        }
    }
    (selected, total_bytes)
}

#[derive(Clone)]
pub(super) struct Queued {
    pub digest: Hash,
    pub transaction: RawTransaction,
}

impl Queued {
    pub fn new(transaction: RawTransaction) -> Self {
        Self { digest: transaction.compute_digest(), transaction }
    }

    fn count_bytes(&self) -> usize {
        ENTRY_BYTES + self.transaction.0.len()
    }
}

#[derive(Default)]
pub(super) struct TransactionQueue {
    entries: VecDeque<Queued>,
    byte_count: usize,
}

impl TransactionQueue {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn has_full_batch(&self) -> bool {
        self.byte_count >= BATCH_BYTES || self.entries.len() >= MAX_MESSAGE_TRANSACTIONS
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn remove_entries(&mut self, digests: &BTreeSet<Hash>) {
        self.entries.retain(|entry| !digests.contains(&entry.digest));
        self.byte_count = self.entries.iter().map(Queued::count_bytes).sum();
    }

    pub fn into_transactions(self) -> Vec<RawTransaction> {
        self.entries.into_iter().map(|entry| entry.transaction).collect()
    }

    pub fn into_messages(mut self) -> Vec<BitcoinMessage> {
        let mut messages = Vec::new();
        while !self.is_empty() {
            let batch = self.take_batch().into_iter().map(|entry| entry.transaction);
            messages.push(BitcoinMessage::Transactions(batch.collect()));
        }
        messages
    }

    /// Drops `entry` if it exceeds the capacity.
    pub fn push(&mut self, entry: Queued) {
        if self.byte_count + entry.count_bytes() <= CAPACITY_BYTES {
            self.extend([entry]);
        }
    }

    /// Removes the oldest entries that fill one message.
    pub fn take_batch(&mut self) -> Vec<Queued> {
        let (mut batch, end_byte_count) = (Vec::new(), self.byte_count.saturating_sub(BATCH_BYTES));
        while self.byte_count > end_byte_count && batch.len() < MAX_MESSAGE_TRANSACTIONS {
            batch
                .extend(self.entries.pop_front().inspect(|it| self.byte_count -= it.count_bytes()));
        }
        batch
    }
}

/// Ignores the capacity.
impl Extend<Queued> for TransactionQueue {
    fn extend<I: IntoIterator<Item = Queued>>(&mut self, entries: I) {
        self.entries.extend(entries.into_iter().inspect(|it| self.byte_count += it.count_bytes()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn selection_has_distinct_known_hashes_up_to_the_capacity() {
        let byte_counts = [None, Some(400_000), Some(400_000), Some(400_000), Some(200)];
        let create_hashes =
            |indexes: &[u8]| Vec::from_iter(indexes.iter().map(|it| Hash([*it; 32])));
        let hashes = create_hashes(&[0, 1, 1, 2, 3, 4, 4]);
        let selection = select_fitting_hashes(hashes, |hash| byte_counts[hash.0[0] as usize]);
        assert_eq!(selection, (create_hashes(&[1, 2, 4]), 800_200));
    }
}
