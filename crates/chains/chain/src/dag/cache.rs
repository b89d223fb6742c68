//! A store table with a bounded cache of decoded rows, and the changes of the current operation.
//!
//! No write is deferred: each operation of the DAG ends by moving its changes to one batch.

use std::{
    cell::RefCell,
    collections::{BTreeMap, HashMap, HashSet},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreResult, Table};

/// Memory of one cached entry besides its value: key, hash table slot and allocation.
const ENTRY_OVERHEAD_BYTES: usize = 96;
/// 66 KiB. Block sync looks up the same missing blocks in every pass.
const MAX_ABSENT_KEYS: usize = 1024;

pub trait Key: Copy + Ord + std::hash::Hash {
    fn encode(self) -> impl AsRef<[u8]>;
}

impl Key for u64 {
    fn encode(self) -> impl AsRef<[u8]> {
        self.to_be_bytes()
    }
}

impl Key for Hash {
    fn encode(self) -> impl AsRef<[u8]> {
        self.0
    }
}

/// Evicts the entries that were not used during a whole generation.
struct Generations<K, V> {
    current: HashMap<K, (Arc<V>, usize)>,
    previous: HashMap<K, (Arc<V>, usize)>,
    current_bytes: usize,
    generation_bytes: usize,
}

impl<K: Key, V> Generations<K, V> {
    fn get(&mut self, key: K) -> Option<Arc<V>> {
        if let Some((value, _)) = self.current.get(&key) {
            return Some(value.clone());
        }
        let (value, encoded_bytes) = self.previous.remove(&key)?;
        self.insert(key, value.clone(), encoded_bytes);
        Some(value)
    }

    fn insert(&mut self, key: K, value: Arc<V>, encoded_bytes: usize) {
        if self.current_bytes >= self.generation_bytes {
            mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.current_bytes = 0;
        }
        self.current_bytes += Self::estimate_bytes(encoded_bytes);
        self.current.insert(key, (value, encoded_bytes));
    }

    fn remove(&mut self, key: K) -> Option<Arc<V>> {
        let Some((value, encoded_bytes)) = self.current.remove(&key) else {
            return self.previous.remove(&key).map(|(value, _)| value);
        };
        self.current_bytes -= Self::estimate_bytes(encoded_bytes);
        Some(value)
    }

    fn estimate_bytes(encoded_bytes: usize) -> usize {
        ENTRY_OVERHEAD_BYTES + size_of::<V>() + encoded_bytes
    }
}

pub struct CachedTable<K, V> {
    store: Arc<dyn Store>,
    table: Table,
    clean: RefCell<Generations<K, V>>,
    /// Keys that the store is known to lack.
    absent_keys: RefCell<HashSet<K>>,
    /// Changes that no batch holds yet. `None` is a deletion.
    dirty: BTreeMap<K, Option<Arc<V>>>,
}

impl<K: Key, V: Clone + BorshSerialize + BorshDeserialize> CachedTable<K, V> {
    pub fn new(store: Arc<dyn Store>, table: Table, cache_bytes: usize) -> Self {
        let clean = Generations {
            current: HashMap::new(),
            previous: HashMap::new(),
            current_bytes: 0,
            generation_bytes: cache_bytes / 2,
        };
        Self {
            store,
            table,
            clean: RefCell::new(clean),
            absent_keys: RefCell::default(),
            dirty: BTreeMap::new(),
        }
    }

    pub fn get(&self, key: K) -> StoreResult<Option<Arc<V>>> {
        if let Some(value) = self.dirty.get(&key) {
            return Ok(value.clone());
        }
        let mut clean = self.clean.borrow_mut();
        if let Some(value) = clean.get(key) {
            return Ok(Some(value));
        }
        let mut absent_keys = self.absent_keys.borrow_mut();
        if absent_keys.contains(&key) {
            return Ok(None);
        }
        let Some(bytes) = self.store.get(self.table, key.encode().as_ref())? else {
            if absent_keys.len() == MAX_ABSENT_KEYS {
                absent_keys.clear();
            }
            absent_keys.insert(key);
            return Ok(None);
        };
        let value =
            Arc::new(pawl_store::decode_value::<V>(self.table, key.encode().as_ref(), &bytes)?);
        clean.insert(key, value.clone(), bytes.len());
        Ok(Some(value))
    }

    pub fn get_mut(&mut self, key: K) -> StoreResult<Option<&mut V>> {
        if !self.dirty.contains_key(&key) {
            let Some(value) = self.get(key)? else { return Ok(None) };
            self.clean.get_mut().remove(key);
            self.dirty.insert(key, Some(value));
        }
        Ok(self.dirty.get_mut(&key).and_then(Option::as_mut).map(Arc::make_mut))
    }

    pub fn put(&mut self, key: K, value: V) {
        self.absent_keys.get_mut().remove(&key);
        self.clean.get_mut().remove(key);
        self.dirty.insert(key, Some(Arc::new(value)));
    }

    pub fn delete(&mut self, key: K) {
        self.clean.get_mut().remove(key);
        self.dirty.insert(key, None);
    }

    pub fn count_dirty_entries(&self) -> usize {
        self.dirty.len()
    }

    /// Moves all changes to `batch`, which must be written before the next read.
    pub fn flush(&mut self, batch: &mut Batch) {
        for (key, value) in mem::take(&mut self.dirty) {
            let Some(value) = value else {
                batch.delete(self.table, key.encode().as_ref());
                continue;
            };
            batch.put(self.table, key.encode().as_ref(), &*value);
            let encoded = batch.writes.last().and_then(|write| write.value.as_deref());
            self.clean.get_mut().insert(key, value, encoded.map_or(0, <[u8]>::len));
        }
    }
}
