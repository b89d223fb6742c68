//! The key-value interface through which pawl's state machines persist data.
//!
//! The node backs it with SQLite and the simulator with a seeded model of a disk, so the schema and
//! the recovery logic that run in production are the ones that are simulated.

mod memory;
mod snapshot;
mod table;

use borsh::{BorshDeserialize, BorshSerialize};
pub use memory::MemoryStore;
pub use snapshot::SnapshotStore;
pub use table::Table;

/// A failed read or write, or a stored value that does not decode. Fatal to the node.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("storage failure: {0}")]
pub struct StoreError(pub String);

pub type StoreResult<T> = Result<T, StoreError>;

/// A key and its value.
pub type Entry = (Vec<u8>, Vec<u8>);

/// Ordered tables of byte strings.
///
/// Batches are atomic and ordered: after a crash the store holds a prefix of the batches that were
/// written, including all that preceded the last successful [`Store::sync`]. Reads see every write.
pub trait Store: Send + Sync {
    fn get(&self, table: Table, key: &[u8]) -> StoreResult<Option<Vec<u8>>>;

    /// Returns up to `limit` entries whose keys are at least `start`, in ascending order.
    fn scan(&self, table: Table, start: &[u8], limit: usize) -> StoreResult<Vec<Entry>>;

    fn write(&self, batch: Batch) -> StoreResult<()>;

    /// Makes all earlier writes durable. Costs nothing if they already are.
    fn sync(&self) -> StoreResult<()>;
}

impl dyn Store + '_ {
    /// Reads and decodes a value written by [`Batch::put`].
    pub fn load<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> StoreResult<Option<T>> {
        self.get(table, key)?.map(|bytes| decode_value(table, &bytes)).transpose()
    }
}

/// Decodes a value that was read from `table`.
pub fn decode_value<T: BorshDeserialize>(table: Table, bytes: &[u8]) -> StoreResult<T> {
    borsh::from_slice(bytes)
        .map_err(|error| StoreError(format!("corrupt value in table {table:?}: {error}")))
}

/// One change to a table. A `value` of `None` deletes the key.
#[derive(Clone, Debug)]
pub struct Write {
    pub table: Table,
    pub key: Vec<u8>,
    pub value: Option<Vec<u8>>,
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
        let mut bytes = Vec::with_capacity(byte_count);
        value.serialize(&mut bytes).expect("writing to a vector cannot fail");
        self.writes.push(Write { table, key: key.to_vec(), value: Some(bytes) });
    }

    pub fn delete(&mut self, table: Table, key: &[u8]) {
        self.writes.push(Write { table, key: key.to_vec(), value: None });
    }
}
