//! Transactions by hash and by short id, in one hash table.

use pawl_certificate::Hash;

use crate::{
    Transaction,
    probe_table::{KeyHash, KeyHasher, PREFETCH_COUNT, ProbeTable},
    transaction::prefetch_transactions,
};

struct Entry<V> {
    /// That of `transaction`, so that a probe follows no pointer.
    short_id: u64,
    transaction: Transaction,
    value: V,
}

impl<V> Entry<V> {
    fn has_hash(&self, hash: &Hash) -> bool {
        self.short_id == get_short_id(hash) && self.transaction.get_hash() == *hash
    }
}

pub(crate) struct TransactionMap<V> {
    hasher: KeyHasher,
    entries: ProbeTable<Entry<V>>,
}

impl<V> Default for TransactionMap<V> {
    fn default() -> Self {
        Self { hasher: KeyHasher::default(), entries: ProbeTable::default() }
    }
}

pub(crate) fn get_short_id(hash: &Hash) -> u64 {
    u64::from_be_bytes(*hash.0.first_chunk().expect("a hash has more than 8 bytes"))
}

/// Returns the capacity to which a hash table with `length` entries shrinks. The slack keeps a table
/// from shrinking and growing at every block.
pub(crate) fn compute_retained_capacity(length: usize) -> usize {
    2 * length + 256
}

impl<V> TransactionMap<V> {
    fn hash_short_id(&self, short_id: u64) -> KeyHash {
        self.hasher.hash_key(&short_id.to_le_bytes())
    }

    /// Frees the memory that `length` entries do not need.
    pub fn shrink_table(&mut self, length: usize) {
        self.entries.shrink_table(length + 128);
    }

    pub fn count_transactions(&self) -> usize {
        self.entries.count_values()
    }

    /// Loads the slots of `short_ids` into the CPU's cache.
    pub fn prefetch_short_ids(&self, short_ids: impl Iterator<Item = u64>) {
        let hashes = Vec::from_iter(short_ids.map(|short_id| self.hash_short_id(short_id)));
        hashes.into_iter().for_each(|hash| self.entries.prefetch_slot(hash));
    }

    pub fn get(&self, hash: &Hash) -> Option<&V> {
        let mut candidates = self.entries.iter_candidates(self.hash_short_id(get_short_id(hash)));
        candidates.find(|entry| entry.has_hash(hash)).map(|entry| &entry.value)
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.get(hash).is_some()
    }

    /// Returns the transaction with the smallest hash that starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: u64) -> Option<&Transaction> {
        let candidates = self.entries.iter_candidates(self.hash_short_id(short_id));
        let matches = candidates.filter(|entry| entry.short_id == short_id);
        // A single match is returned without a read of its hash.
        let transactions = matches.map(|entry| &entry.transaction);
        transactions.min_by(|left, right| left.get_hash().cmp(&right.get_hash()))
    }

    /// Adds `transaction`, or replaces its value.
    pub fn insert(&mut self, transaction: Transaction, value: V) {
        let (hash, short_id) = (transaction.get_hash(), transaction.get_short_id());
        let entry = Entry { short_id, transaction, value };
        self.entries.insert(self.hash_short_id(short_id), |other| other.has_hash(&hash), entry);
    }

    pub fn remove(&mut self, hash: &Hash) {
        self.remove_if(hash, |_| true);
    }

    /// Removes the transaction with `hash` if its value satisfies `predicate`.
    pub fn remove_if(&mut self, hash: &Hash, predicate: impl Fn(&V) -> bool) {
        let is_match = |entry: &Entry<V>| entry.has_hash(hash) && predicate(&entry.value);
        self.entries.remove(self.hash_short_id(get_short_id(hash)), is_match);
    }

    /// Calls `update` for each of `transactions`, after their slots are in the CPU's cache.
    pub fn update_each(
        &mut self,
        transactions: &[Transaction],
        mut update: impl FnMut(&mut Self, &Transaction),
    ) {
        for chunk in transactions.chunks(PREFETCH_COUNT) {
            prefetch_transactions(chunk);
            self.prefetch_short_ids(chunk.iter().map(Transaction::get_short_id));
            chunk.iter().for_each(|transaction| update(self, transaction));
        }
    }
}
