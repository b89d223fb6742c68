//! Random batches for the chain store, and its comparison with the memory store.

use std::path::Path;

use pawl_disk::DiskStore;
use pawl_store::{Batch, MemoryStore, Store, StoreReader, StoreResult, Table, Write};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub const TABLES: [Table; 3] = [Table::Metadata, Table::Bodies, Table::Accounts];

/// Opens a store that flushes its memtable at about `memtable_bytes`.
pub fn open_store(directory: &Path, memtable_bytes: usize) -> StoreResult<DiskStore> {
    DiskStore::open_with_memtable_bytes(directory, memtable_bytes..=memtable_bytes)
}

/// Keys differ in length, share long prefixes, end in zeros, and include the empty one.
fn create_key(index: usize) -> Vec<u8> {
    let suffix = (index / 4).to_be_bytes().into_iter().skip_while(|byte| *byte == 0);
    vec![0; [0, 1, 7, 40][index % 4]].into_iter().chain(suffix).collect()
}

pub struct Workload {
    pub rng: StdRng,
    pub reference: MemoryStore,
    key_count: usize,
}

impl Workload {
    pub fn new(seed: u64, key_count: usize) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), reference: MemoryStore::default(), key_count }
    }

    fn generate_write(&mut self) -> Write {
        let rng = &mut self.rng;
        let length = match rng.random_range(0..20) {
            0..4 => None,
            4 => Some(rng.random_range(510..516)),
            _ => Some(rng.random_range(0..40)),
        };
        let value = length.map(|length| (0..length).map(|_| rng.random()).collect());
        Write {
            table: *TABLES.choose(rng).unwrap(),
            key: create_key(rng.random_range(0..self.key_count)).into(),
            value,
        }
    }

    /// Writes the same batches to `store` and to the reference.
    pub fn write_batches(&mut self, store: &DiskStore, batch_count: usize) {
        for _ in 0..batch_count {
            let batch = Batch {
                writes: (0..self.rng.random_range(1..20)).map(|_| self.generate_write()).collect(),
            };
            store.write(batch.clone()).unwrap();
            self.reference.write(batch).unwrap();
        }
    }

    /// Reads every key, present or not, and panics at a wrong answer. Returns the first error.
    pub fn compare_rows(
        &self,
        actual: &dyn StoreReader,
        expected: &dyn StoreReader,
        context: &str,
    ) -> StoreResult<()> {
        for table in TABLES {
            for index in 0..self.key_count {
                let (key, limit) = (create_key(index), index % 3);
                assert_eq!(
                    actual.get(table, &key)?,
                    expected.get(table, &key)?,
                    "{context}: {key:?}"
                );
                assert_eq!(
                    actual.contains_prefix(table, &key)?,
                    expected.contains_prefix(table, &key)?,
                    "{context}: {key:?}"
                );
                assert_eq!(
                    actual.scan(table, &key, limit)?,
                    expected.scan(table, &key, limit)?,
                    "{context}: {key:?}"
                );
            }
            assert!(
                actual.scan(table, &[], usize::MAX)? == expected.scan(table, &[], usize::MAX)?,
                "{context}"
            );
        }
        Ok(())
    }
}
