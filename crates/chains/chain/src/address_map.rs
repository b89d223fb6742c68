//! Values by address, in an order that is the same in every process.

use std::fmt;

use crate::{
    key_hash::{HashedAddress, KeyHash},
    probe_table::{ProbeTable, prefetch_bytes},
};

/// The order is that of insertion, except that the last entry fills the index of a removed one.
pub(crate) struct AddressMap<V> {
    indexes: ProbeTable<u32>,
    entries: Vec<(HashedAddress, V)>,
}

impl<V> Default for AddressMap<V> {
    fn default() -> Self {
        Self { indexes: ProbeTable::default(), entries: Vec::new() }
    }
}

impl<V: PartialEq> PartialEq for AddressMap<V> {
    fn eq(&self, other: &Self) -> bool {
        self.entries == other.entries
    }
}

impl<V: fmt::Debug> fmt::Debug for AddressMap<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.entries.fmt(formatter)
    }
}

impl<V> AddressMap<V> {
    pub fn with_capacity(length: usize) -> Self {
        Self { indexes: ProbeTable::with_capacity(length), entries: Vec::with_capacity(length) }
    }

    pub fn get_entries(&self) -> &[(HashedAddress, V)] {
        &self.entries
    }

    pub fn into_entries(self) -> Vec<(HashedAddress, V)> {
        self.entries
    }

    #[inline]
    pub fn find_index(&self, address: &HashedAddress) -> Option<usize> {
        let mut indexes = self.indexes.iter_candidates(address.hash).map(|it| *it as usize);
        indexes.find(|index| self.entries[*index].0 == *address)
    }

    pub fn get(&self, address: &HashedAddress) -> Option<&V> {
        self.find_index(address).map(|index| &self.entries[index].1)
    }

    pub fn get_mut(&mut self, address: &HashedAddress) -> Option<&mut V> {
        self.find_index(address).map(|index| self.get_mut_at(index))
    }

    pub fn get_mut_at(&mut self, index: usize) -> &mut V {
        &mut self.entries[index].1
    }

    /// Adds an `address` that has no entry, and returns its index.
    #[inline]
    pub fn push_entry(&mut self, address: HashedAddress, value: V) -> usize {
        let index = self.entries.len();
        self.indexes.add_value(address.hash, index.try_into().expect("the index has 32 bits"));
        self.entries.push((address, value));
        index
    }

    /// Adds or replaces the value of `address`, and returns its index.
    #[inline]
    pub fn insert(&mut self, address: HashedAddress, value: V) -> usize {
        let Some(index) = self.find_index(&address) else { return self.push_entry(address, value) };
        self.entries[index].1 = value;
        index
    }

    pub fn remove_at(&mut self, index: usize) {
        let (address, _) = self.entries.swap_remove(index);
        self.indexes.remove(address.hash, |other| *other as usize == index);
        if let Some((moved, _)) = self.entries.get(index) {
            let is_match = |other: &u32| *other as usize == self.entries.len();
            self.indexes.insert(moved.hash, is_match, index as u32);
        }
    }

    /// Frees the memory that `length` entries do not need.
    pub fn shrink_table(&mut self, length: usize) {
        self.indexes.shrink_table(length + 128);
        if self.entries.capacity() > 4 * (length + 128) {
            self.entries.shrink_to(2 * (length + 128));
        }
    }

    /// Loads the slots and the entries of `hashes` into the CPU's cache.
    pub fn prefetch_entries(&self, hashes: impl Iterator<Item = KeyHash> + Clone) {
        hashes.clone().for_each(|hash| self.indexes.prefetch_slot(hash));
        let indexes =
            Vec::from_iter(hashes.filter_map(|it| self.indexes.iter_candidates(it).next()));
        for index in indexes {
            prefetch_bytes(
                &self.entries[*index as usize].0.address.0,
                size_of::<(HashedAddress, V)>(),
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use indexmap::IndexMap;
    use pawl_certificate::Address;
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #[test]
        fn entries_and_order_agree_with_an_index_map(
            operations in vec((0..40_u8, any::<Option<u8>>()), 0..300),
        ) {
            let (mut map, mut expected) = (AddressMap::default(), IndexMap::new());
            for (key, value) in operations {
                // Groups of 8 addresses collide.
                let hash = KeyHash::from_short_id(u64::from(key / 8));
                let address = HashedAddress { hash, address: Address([key; 32]) };
                prop_assert_eq!(map.get(&address), expected.get(&key));
                match value {
                    Some(it) => prop_assert_eq!(map.insert(address, it), expected.insert_full(key, it).0),
                    None => {
                        map.find_index(&address).into_iter().for_each(|index| map.remove_at(index));
                        expected.swap_remove(&key);
                    }
                }
                let actual = map.get_entries().iter().map(|(address, value)| (&address.0[0], value));
                prop_assert!(actual.eq(&expected));
            }
        }
    }
}
