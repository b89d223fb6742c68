//! Stores each header once, however many links offer it (rule S7).

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use pawl_certificate::Hash;

/// A smaller table keeps the entries of dropped values.
const MIN_CLEANUP_LENGTH: usize = 64;

/// Values by hash, for as long as a reference to them exists. No behavior depends on their order.
pub(super) struct SharedTable<T> {
    entries: HashMap<Hash, Weak<T>>,
    cleanup_length: usize,
}

impl<T> Default for SharedTable<T> {
    fn default() -> Self {
        Self { entries: HashMap::new(), cleanup_length: MIN_CLEANUP_LENGTH }
    }
}

impl<T> SharedTable<T> {
    /// Returns the one copy of `value`, which `hash` determines.
    pub fn share_value(&mut self, hash: Hash, value: T) -> Arc<T> {
        if let Some(shared) = self.entries.get(&hash).and_then(Weak::upgrade) {
            return shared;
        }
        if self.entries.len() >= self.cleanup_length {
            self.remove_dropped();
        }
        let shared = Arc::new(value);
        self.entries.insert(hash, Arc::downgrade(&shared));
        shared
    }

    fn remove_dropped(&mut self) {
        self.entries.retain(|_, entry| entry.strong_count() > 0);
        self.cleanup_length = MIN_CLEANUP_LENGTH.max(2 * self.entries.len());
        self.entries.shrink_to(self.cleanup_length);
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::hash_value;

    use super::*;

    #[test]
    fn table_shares_a_referenced_value_and_removes_the_dropped_ones() {
        let mut table = SharedTable::default();
        let first = table.share_value(Hash::ZERO, 0);
        for index in 0..10_000 {
            table.share_value(hash_value("test", &index), index);
        }
        assert!(Arc::ptr_eq(&first, &table.share_value(Hash::ZERO, 0)));
        assert!(table.entries.len() <= MIN_CLEANUP_LENGTH);
    }
}
