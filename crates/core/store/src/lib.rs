//! The key-value interface through which pawl's state machines persist data.
//!
//! The node backs it with `pawl-disk` and the simulator with a seeded disk model, so the schema and
//! the recovery logic that run in production are the ones that are simulated.

mod error;
mod memory;
mod power_loss;
mod table;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
pub use error::{StoreError, StoreResult};
pub use memory::{MemoryStore, MemoryTables};
pub use power_loss::PowerLossStore;
use smallvec::SmallVec;
pub use table::Table;

pub const MAX_KEY_BYTES: usize = u8::MAX as usize;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// The tables of a [`Store`] as they were between two batches.
pub type Snapshot = Arc<dyn StoreReader>;

/// Read access to ordered tables of byte strings.
pub trait StoreReader: Send + Sync {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>>;

    /// Returns up to `limit` entries whose keys are at least `start`, in ascending order.
    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>>;

    /// Returns whether a key starts with `prefix`. Unlike a scan, it visits no deleted row beyond.
    fn contains_prefix(&self, table: Table, prefix: &[u8]) -> StoreResult<bool> {
        Ok(self.scan(table, prefix, 1)?.iter().any(|(key, _)| key.starts_with(prefix)))
    }
}

/// Tables that change in batches.
///
/// Batches are atomic and ordered: after a crash the store holds a prefix of the batches that were
/// written, including all that preceded the last successful [`Store::sync`]. Reads see every write.
pub trait Store: StoreReader {
    /// Applies `batch` without waiting for it to become durable.
    fn write(&self, batch: Batch) -> StoreResult<()>;

    /// Makes the batches that were written before the call durable. Costs nothing if they already
    /// are. Other threads may read and write meanwhile.
    fn sync(&self) -> StoreResult<()>;

    /// Returns a view of all batches written so far, durable or not, which later batches do not
    /// change. It retains overwritten rows until it is dropped.
    fn create_snapshot(&self) -> Snapshot;
}

impl dyn StoreReader + '_ {
    /// Reads and decodes a value written by [`Batch::put`].
    pub fn load<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> StoreResult<Option<T>> {
        self.get(table, key)?.map(|bytes| decode_value(table, key, &bytes)).transpose()
    }
}

impl dyn Store + '_ {
    /// Reads and decodes a value written by [`Batch::put`].
    pub fn load<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> StoreResult<Option<T>> {
        <dyn StoreReader>::load(self, table, key)
    }

    /// Deletes every row of `table`, in several batches.
    pub fn clear_table(&self, table: Table) -> StoreResult<()> {
        let mut start = Vec::new();
        while let rows @ [.., (last_key, _)] = &self.scan(table, &start, 64)?[..] {
            let mut batch = Batch::default();
            rows.iter().for_each(|(key, _)| batch.delete(table, key));
            self.write(batch)?;
            start.clone_from(last_key);
        }
        Ok(())
    }
}

/// Decodes the value `bytes` that `table` has for `key`.
pub fn decode_value<T: BorshDeserialize>(table: Table, key: &[u8], bytes: &[u8]) -> StoreResult<T> {
    borsh::from_slice(bytes).map_err(|error| StoreError::corrupt_row(table, key, error))
}

/// A key or value in a batch. Hashes, addresses and accounts fit without an allocation.
pub type Bytes = SmallVec<[u8; 32]>;

/// One change to a table. A `value` of `None` deletes the key.
#[derive(Clone, Debug)]
pub struct Write {
    pub table: Table,
    pub key: Bytes,
    pub value: Option<Bytes>,
}

/// Writes that take effect together, in order. Integer keys are big-endian, so that they sort.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    pub writes: Vec<Write>,
}

impl Batch {
    pub fn put(&mut self, table: Table, key: &[u8], value: &(impl BorshSerialize + ?Sized)) {
        // `borsh::to_vec` would reserve 1 KiB for each value, and up to twice a large one.
        let byte_count = borsh::object_length(value).expect("counting bytes cannot fail");
        let mut bytes = Bytes::from_elem(0, byte_count);
        value.serialize(&mut &mut bytes[..]).expect("the bytes were counted");
        self.writes.push(Write { table, key: Bytes::from_slice(key), value: Some(bytes) });
    }

    pub fn delete(&mut self, table: Table, key: &[u8]) {
        self.writes.push(Write { table, key: Bytes::from_slice(key), value: None });
    }
}
