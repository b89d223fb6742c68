//! Transactions by hash and by short id, in one hash table.

use pawl_certificate::Hash;

use crate::{
    Transaction,
    key_hash::{HashedShortId, KeyHash},
    probe_table::{PREFETCH_COUNT, ProbeTable},
    transaction::prefetch_transactions,
};

#[derive(Default)]
struct Entry<V> {
    /// That of `transaction`, so that a probe follows no pointer.
    short_id: u64,
    /// `None` in an empty slot.
    transaction: Option<Transaction>,
    value: V,
}

impl<V> Entry<V> {
    fn has_transaction(&self, transaction: &Transaction) -> bool {
        self.transaction.as_ref().is_some_and(|it| it.is_same(transaction))
    }
}

#[derive(Default)]
pub(crate) struct TransactionMap<V> {
    entries: ProbeTable<Entry<V>>,
}

pub(crate) fn get_short_id(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

/// Returns the capacity to which a hash table with `length` entries shrinks. The slack keeps a table
/// from shrinking and growing at every block.
pub(crate) fn compute_retained_capacity(length: usize) -> usize {
    2 * length + 256
}

impl<V: Default> TransactionMap<V> {
    /// Frees the memory that `length` entries do not need.
    pub fn shrink_table(&mut self, length: usize) {
        self.entries.shrink_table(length + 128);
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.count_values()
    }

    /// Loads the slots of `transactions` into the CPU's cache.
    pub fn prefetch_slots(&self, transactions: &[Transaction]) {
        transactions.iter().for_each(|it| self.entries.prefetch_slot(it.get_short_id_hash()));
    }

    pub fn prefetch_short_id(&self, short_id: HashedShortId) {
        self.entries.prefetch_slot(short_id.hash);
    }

    /// As [`Self::prefetch_short_id`], for one that is probably absent.
    pub fn prefetch_absent_id(&self, short_id: HashedShortId) {
        self.entries.prefetch_hashes(short_id.hash);
    }

    /// Removes the members of this map from a few hundred `transactions`.
    pub fn retain_absent(&self, transactions: &mut Vec<&Transaction>) {
        transactions.iter().for_each(|it| self.entries.prefetch_slot(it.get_short_id_hash()));
        transactions.retain(|transaction| !self.contains(transaction));
    }

    pub fn get(&self, transaction: &Transaction) -> Option<&V> {
        let mut candidates = self.entries.iter_candidates(transaction.get_short_id_hash());
        candidates.find(|entry| entry.has_transaction(transaction)).map(|entry| &entry.value)
    }

    pub fn contains(&self, transaction: &Transaction) -> bool {
        self.get(transaction).is_some()
    }

    pub fn find_by_hash(&self, hash: &Hash) -> Option<&Transaction> {
        let candidates = self.entries.iter_candidates(KeyHash::from_short_id(get_short_id(hash)));
        candidates.flat_map(|entry| &entry.transaction).find(|it| it.get_hash() == *hash)
    }

    /// Returns the transaction with the smallest hash that starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: HashedShortId) -> Option<&Transaction> {
        let mut found = None::<&Transaction>;
        for entry in self.entries.iter_candidates(short_id.hash) {
            // A single match is returned without a read of its hash.
            if let Some(transaction) = entry.transaction.as_ref()
                && entry.short_id == short_id.value
                && found.is_none_or(|other| transaction.get_hash() < other.get_hash())
            {
                found = Some(transaction);
            }
        }
        found
    }

    /// Adds `transaction`, or replaces its value.
    pub fn insert(&mut self, transaction: &Transaction, value: V) {
        let short_id = transaction.get_short_id();
        let entry = Entry { short_id, transaction: Some(transaction.clone()), value };
        let is_match = |other: &Entry<V>| other.has_transaction(transaction);
        self.entries.insert(transaction.get_short_id_hash(), is_match, entry);
    }

    pub fn remove(&mut self, transaction: &Transaction) {
        self.remove_if(transaction, |_| true);
    }

    /// Removes `transaction` if its value satisfies `predicate`.
    pub fn remove_if(&mut self, transaction: &Transaction, predicate: impl Fn(&V) -> bool) {
        let is_match = |it: &Entry<V>| it.has_transaction(transaction) && predicate(&it.value);
        self.entries.remove(transaction.get_short_id_hash(), is_match);
    }

    /// Calls `update` for each of `transactions`, after their slots are in the CPU's cache.
    pub fn update_each(
        &mut self,
        transactions: &[Transaction],
        mut update: impl FnMut(&mut Self, &Transaction),
    ) {
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            prefetch_transactions(chunk);
            self.prefetch_slots(chunk);
            chunk.iter().for_each(|transaction| update(self, transaction));
        }
    }
}
