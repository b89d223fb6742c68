//! A hash table whose slots can be loaded into the CPU's cache before they are needed.
//!
//! A lookup among millions of keys waits for memory twice in a standard table, and the next lookup
//! cannot start meanwhile. Here a key's slot follows from its hash alone, so a batch waits about once.

use std::{hint::black_box, mem, num::NonZeroU32};

use crate::key_hash::KeyHash;

/// The number of keys whose slots are loaded together. They stay in the CPU's cache and TLB.
pub(crate) const PREFETCH_COUNT: usize = 256;

/// Linear probing. It stores no key: the caller confirms a value with `is_match`. It has no iterator,
/// so no behavior depends on the hasher's key.
#[derive(Clone)]
pub(crate) struct ProbeTable<T> {
    /// At most three quarters are occupied.
    slots: Vec<Option<(NonZeroU32, T)>>,
    value_count: usize,
}

impl<T> Default for ProbeTable<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), value_count: 0 }
    }
}

impl<T> ProbeTable<T> {
    pub fn with_capacity(value_count: usize) -> Self {
        Self { slots: Vec::from_iter((0..2 * value_count).map(|_| None)), value_count: 0 }
    }

    pub fn count_values(&self) -> usize {
        self.value_count
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    fn get_first_index(&self, fingerprint: NonZeroU32) -> usize {
        ((u64::from(fingerprint.get()) * self.slots.len() as u64) >> 32) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.slots.len() { 0 } else { index + 1 }
    }

    /// Starts to load the first two cache lines of a probe. No branch depends on them.
    pub fn prefetch_slot(&self, hash: KeyHash) {
        let index = self.get_first_index(hash.0);
        for index in [index, index + (64 / size_of::<Option<(NonZeroU32, T)>>()).max(1)] {
            if let Some(slot) = self.slots.get(index) {
                black_box(slot.is_some());
            }
        }
    }

    /// Yields the values that may have the key of `hash`, with the indexes of their slots.
    fn iter_slots(&self, hash: KeyHash) -> impl Iterator<Item = (usize, &T)> {
        let fingerprint = hash.0;
        let mut next_index = self.get_first_index(fingerprint);
        std::iter::from_fn(move || {
            loop {
                let (other, value) = self.slots.get(next_index)?.as_ref()?;
                let index = next_index;
                next_index = self.get_next_index(index);
                if *other == fingerprint {
                    return Some((index, value));
                }
            }
        })
    }

    fn find_index(&self, hash: KeyHash, is_match: impl Fn(&T) -> bool) -> Option<usize> {
        self.iter_slots(hash).find(|(_, value)| is_match(value)).map(|(index, _)| index)
    }

    /// Yields the values that may have the key of `hash`.
    pub fn iter_candidates(&self, hash: KeyHash) -> impl Iterator<Item = &T> {
        self.iter_slots(hash).map(|(_, value)| value)
    }

    /// Replaces the value that `is_match`, or adds `value`. Returns the previous one.
    pub fn insert(&mut self, hash: KeyHash, is_match: impl Fn(&T) -> bool, value: T) -> Option<T> {
        if let Some(index) = self.find_index(hash, is_match) {
            return self.slots[index].replace((hash.0, value)).map(|(_, previous)| previous);
        }
        self.add_value(hash, value);
        None
    }

    /// Adds a `value` whose key no other has.
    pub fn add_value(&mut self, hash: KeyHash, value: T) {
        self.value_count += 1;
        if 4 * self.value_count > 3 * self.slots.len() {
            self.resize_slots(2 * self.value_count + 2);
        }
        self.fill_slot((hash.0, value));
    }

    fn fill_slot(&mut self, slot: (NonZeroU32, T)) {
        let mut index = self.get_first_index(slot.0);
        while self.slots[index].is_some() {
            index = self.get_next_index(index);
        }
        self.slots[index] = Some(slot);
    }

    fn resize_slots(&mut self, slot_count: usize) {
        let slots = Vec::from_iter((0..slot_count).map(|_| None));
        mem::replace(&mut self.slots, slots)
            .into_iter()
            .flatten()
            .for_each(|it| self.fill_slot(it));
    }

    pub fn remove(&mut self, hash: KeyHash, is_match: impl Fn(&T) -> bool) -> Option<T> {
        let mut gap = self.find_index(hash, is_match)?;
        let (removed, mut index) = (self.slots[gap].take(), self.get_next_index(gap));
        // A later value moves into the gap if its probe passes that slot.
        while let Some((fingerprint, _)) = self.slots[index] {
            if index.wrapping_sub(self.get_first_index(fingerprint)) >= index.wrapping_sub(gap) {
                self.slots.swap(gap, index);
                gap = index;
            }
            index = self.get_next_index(index);
        }
        self.value_count -= 1;
        removed.map(|(_, value)| value)
    }

    /// Removes the values that fail `predicate`, and keeps the capacity for as many as there were.
    pub fn retain_values(&mut self, predicate: impl Fn(&T) -> bool) {
        let previous = mem::replace(self, Self::with_capacity(self.value_count));
        for slot in previous.slots.into_iter().flatten().filter(|slot| predicate(&slot.1)) {
            self.value_count += 1;
            self.fill_slot(slot);
        }
    }

    /// Frees memory if the table could hold far more than `value_count` values. The slack keeps it from
    /// shrinking and growing at every block.
    pub fn shrink_table(&mut self, value_count: usize) {
        let slot_count = 2 * value_count.max(self.value_count) + 8;
        if self.slots.len() > 2 * slot_count {
            self.resize_slots(slot_count);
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
