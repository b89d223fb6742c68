//! A hash table whose slots can be loaded into the CPU's cache before they are needed.
//!
//! A lookup among millions of keys waits for memory twice in a standard table, and the next lookup
//! cannot start meanwhile. Here a key's slot follows from its hash alone, so a batch waits about once.

use std::mem;

use prefetch_index::prefetch_index;

use crate::key_hash::KeyHash;

/// The number of keys whose slots are loaded together. They stay in the CPU's cache and TLB.
pub(crate) const PREFETCH_COUNT: usize = 256;

/// Starts to load the `byte_count` bytes from the address of `first`.
#[inline]
pub(crate) fn prefetch_bytes(first: &[u8], byte_count: usize) {
    const LINE_BYTES: usize = 64;
    (0..byte_count).step_by(LINE_BYTES).for_each(|offset| prefetch_index(first, offset));
    prefetch_index(first, byte_count - 1);
}

/// Linear probing. It stores no key: the caller confirms a value with `is_match`. It has no iterator,
/// so no behavior depends on the hasher's key.
#[derive(Clone, Default)]
pub(crate) struct ProbeTable<T> {
    /// Of each slot, apart from the values, so that a probe reads 16 per cache line. At most three quarters
    /// are occupied.
    hashes: Vec<Option<KeyHash>>,
    /// An empty slot has the default.
    values: Vec<T>,
    value_count: usize,
}

impl<T: Default> ProbeTable<T> {
    pub fn with_capacity(value_count: usize) -> Self {
        Self::with_slots(2 * value_count)
    }

    fn with_slots(slot_count: usize) -> Self {
        let values = Vec::from_iter((0..slot_count).map(|_| T::default()));
        Self { hashes: vec![None; slot_count], values, value_count: 0 }
    }

    pub fn count_values(&self) -> usize {
        self.value_count
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.hashes[..]) + size_of_val(&self.values[..])
    }

    fn get_first_index(&self, hash: KeyHash) -> usize {
        ((u64::from(hash.0.get()) * self.hashes.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.hashes.len() { 0 } else { index + 1 }
    }

    /// Starts to load what a probe most probably reads or writes.
    #[inline]
    pub fn prefetch_slot(&self, hash: KeyHash) {
        let index = self.get_first_index(hash);
        prefetch_index(&self.hashes, index);
        prefetch_index(&self.values, index);
        if size_of::<T>() > 16 {
            prefetch_index(&self.values, index + 2);
        }
    }

    /// Yields the indexes of the slots that may have the key of `hash`.
    #[inline]
    fn iter_indexes(&self, hash: KeyHash) -> impl Iterator<Item = usize> {
        let mut next_index = self.get_first_index(hash);
        std::iter::from_fn(move || {
            loop {
                let (index, other) = (next_index, (*self.hashes.get(next_index)?)?);
                next_index = self.get_next_index(index);
                if other == hash {
                    return Some(index);
                }
            }
        })
    }

    #[inline]
    fn find_index(&self, hash: KeyHash, is_match: impl Fn(&T) -> bool) -> Option<usize> {
        self.iter_indexes(hash).find(|index| is_match(&self.values[*index]))
    }

    /// Yields the values that may have the key of `hash`.
    #[inline]
    pub fn iter_candidates(&self, hash: KeyHash) -> impl Iterator<Item = &T> {
        self.iter_indexes(hash).map(|index| &self.values[index])
    }

    /// Replaces the value that `is_match`, or adds `value`. Returns the previous one.
    pub fn insert(&mut self, hash: KeyHash, is_match: impl Fn(&T) -> bool, value: T) -> Option<T> {
        if let Some(index) = self.find_index(hash, is_match) {
            return Some(mem::replace(&mut self.values[index], value));
        }
        self.add_value(hash, value);
        None
    }

    /// Adds a `value` whose key no other has.
    pub fn add_value(&mut self, hash: KeyHash, value: T) {
        if 4 * (self.value_count + 1) > 3 * self.hashes.len() {
            self.rebuild_slots(2 * self.value_count + 4, |_| true);
        }
        self.fill_slot(hash, value);
    }

    fn fill_slot(&mut self, hash: KeyHash, value: T) {
        let mut index = self.get_first_index(hash);
        while self.hashes[index].is_some() {
            index = self.get_next_index(index);
        }
        (self.hashes[index], self.values[index]) = (Some(hash), value);
        self.value_count += 1;
    }

    /// Moves the values that satisfy `predicate` to `slot_count` new slots.
    fn rebuild_slots(&mut self, slot_count: usize, predicate: impl Fn(&T) -> bool) {
        let Self { hashes, values, .. } = mem::replace(self, Self::with_slots(slot_count));
        for (hash, value) in hashes.into_iter().zip(values) {
            if let Some(hash) = hash.filter(|_| predicate(&value)) {
                self.fill_slot(hash, value);
            }
        }
    }

    pub fn remove(&mut self, hash: KeyHash, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let mut gap = self.find_index(hash, is_match)?;
        let mut index = self.get_next_index(gap);
        self.hashes[gap] = None;
        // A later value moves into the gap if its probe passes that slot.
        while let Some(other) = self.hashes[index] {
            if index.wrapping_sub(self.get_first_index(other)) >= index.wrapping_sub(gap) {
                self.hashes.swap(gap, index);
                self.values.swap(gap, index);
                gap = index;
            }
            index = self.get_next_index(index);
        }
        self.value_count -= 1;
        Some(mem::take(&mut self.values[gap]))
    }

    /// Removes the values that fail `predicate`, and keeps the capacity for as many as there were.
    pub fn retain_values(&mut self, predicate: impl Fn(&T) -> bool) {
        self.rebuild_slots(2 * self.value_count, predicate);
    }

    /// Frees memory if the table could hold far more than `value_count` values. The slack keeps it from
    /// shrinking and growing at every block.
    pub fn shrink_table(&mut self, value_count: usize) {
        let slot_count = 2 * value_count.max(self.value_count) + 8;
        if self.hashes.len() > 2 * slot_count {
            self.rebuild_slots(slot_count, |_| true);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        /// The hashes collide, and their probes wrap around the end of the table.
        #[test]
        fn table_agrees_with_a_map(
            hashes in vec(prop_oneof![any::<u32>(), u32::MAX - 2.., Just(1)], 40),
            operations in vec((0..40_usize, any::<Option<u8>>()), 0..300),
        ) {
            let (mut table, mut expected) = (ProbeTable::default(), BTreeMap::new());
            let get_hash = |key: usize| KeyHash(hashes[key].max(1).try_into().unwrap());
            for (key, value) in operations {
                let is_match = |it: &(usize, u8)| it.0 == key;
                table.prefetch_slot(get_hash(key));
                let (previous, expected_previous) = match value {
                    Some(it) => (table.insert(get_hash(key), is_match, (key, it)), expected.insert(key, it)),
                    None => (table.remove(get_hash(key), is_match), expected.remove(&key)),
                };
                prop_assert_eq!(previous.map(|it| it.1), expected_previous);
                table.shrink_table(0);
                prop_assert_eq!(table.count_values(), expected.len());
                for key in 0..hashes.len() {
                    let found = table.iter_candidates(get_hash(key)).find(|it| it.0 == key);
                    prop_assert_eq!(found.map(|it| &it.1), expected.get(&key));
                }
            }
        }
    }
}
