//! The transactions of this node's clients, in the store until they are final or have failed. Rule L15.

use std::{mem, ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_store::{Batch, Bytes, Store, StoreError, StoreResult, Table, Write, decode_value};

use super::expiry::CLIENT_ARRIVAL_HEIGHT;
use crate::{Transaction, TransactionBody};

const TABLE: Table = Table::ClientTransactions;
const INDEX_TABLE: Table = Table::ClientTransactionIndex;
/// One call reloads no further row after this many entries.
const RELOAD_STEP: usize = 16_384;
/// One call prunes no further row after this many entries: those of a full checkpoint.
const MAX_PRUNED_ENTRIES: usize = 1 << 17;
/// Rows that one call moves from the front to the back.
const MAX_ROTATED_ROWS: u64 = 16;

/// A verified transaction that has not taken effect in the final state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct WaitingTransaction {
    pub transaction: Transaction,
    /// The pivot height at which it began to wait.
    pub arrival_height: u64,
}

impl WaitingTransaction {
    pub fn is_from_client(&self) -> bool {
        self.arrival_height == u64::from(CLIENT_ARRIVAL_HEIGHT)
    }
}

/// The encoding of a [`WaitingTransaction`], which decodes without hashing.
#[derive(BorshDeserialize)]
pub(super) struct StoredEntry {
    pub body: TransactionBody,
    signature: [u8; 64],
    arrival_height: u64,
}

impl StoredEntry {
    fn into_waiting(self) -> WaitingTransaction {
        let Self { body, signature, arrival_height } = self;
        WaitingTransaction { transaction: Transaction::new(body, signature), arrival_height }
    }
}

/// What pruning does with an entry at the front.
#[derive(PartialEq, Eq)]
pub(super) enum PruneAction {
    Delete,
    MoveToBack,
}

/// A row holds the entries of one submission, end to end. Releases before 0.3.0 wrote one each. Rows
/// have consecutive sequence numbers. A change counts once its batch is written.
pub(super) struct ClientQueue {
    store: Arc<dyn Store>,
    range: Range<u64>,
    open_row: Vec<u8>,
    /// Rows below this sequence number have not been reloaded since the start.
    reload_end: u64,
    /// No entry of the rows from this sequence number on is in `INDEX_TABLE`.
    indexed_end: u64,
}

impl ClientQueue {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        let mut range = 0..0;
        if let Some((key, _)) = store.scan(TABLE, &[], 1)?.pop() {
            let start = u64::from_be_bytes(decode_value(TABLE, &key, &key)?);
            // A binary search for the end spares each push the write of a counter.
            let (mut present, mut absent) = (start, u64::MAX);
            while absent - present > 1 {
                let middle = present.midpoint(absent);
                match store.get(TABLE, &middle.to_be_bytes())? {
                    Some(_) => present = middle,
                    None => absent = middle,
                }
            }
            range = start..absent;
        }
        Ok(Self {
            store,
            open_row: Vec::new(),
            reload_end: range.end,
            indexed_end: range.end,
            range,
        })
    }

    /// Adds `entry` to the row that the next [`Self::finish_row`] writes.
    pub fn push_back(&mut self, entry: &WaitingTransaction) {
        entry.serialize(&mut self.open_row).expect("writing to a vector cannot fail");
    }

    /// Adds the row of the entries since the last call to `batch`.
    pub fn finish_row(&mut self, batch: &mut Batch) {
        if !self.open_row.is_empty() {
            let key = Bytes::from_slice(&self.range.end.to_be_bytes());
            let value = Some(Bytes::from_vec(mem::take(&mut self.open_row)));
            batch.writes.push(Write { table: TABLE, key, value });
            self.range.end += 1;
        }
    }

    /// Adds `entry` unless an earlier call has, whose batch is written. It costs a row in the index
    /// by hash, so it is for transactions of which no pending entry records that they are stored.
    pub fn push_unique(
        &mut self,
        entry: &WaitingTransaction,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let hash = entry.transaction.get_hash();
        if !self.is_indexed(&hash)? {
            batch.put(INDEX_TABLE, &hash.0, &());
            self.push_back(entry);
            self.indexed_end = self.range.end + 1;
        }
        Ok(())
    }

    fn is_indexed(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.range.start < self.indexed_end && self.store.get(INDEX_TABLE, &hash.0)?.is_some())
    }

    fn load_row(&self, sequence: u64) -> StoreResult<Vec<StoredEntry>> {
        let key = sequence.to_be_bytes();
        let row = self.store.get(TABLE, &key)?;
        let row = row.ok_or_else(|| StoreError::corrupt_row(TABLE, &key, "it is missing"))?;
        let (mut bytes, mut entries) = (&row[..], Vec::new());
        while !bytes.is_empty() {
            let entry = StoredEntry::deserialize(&mut bytes);
            entries.push(entry.map_err(|error| StoreError::corrupt_row(TABLE, &key, error))?);
        }
        Ok(entries)
    }

    /// Returns whether [`Self::reload_entries`] has further entries.
    pub fn is_reloading(&self) -> bool {
        self.range.start < self.reload_end
    }

    /// Returns the next entries of the previous process. The newest come first, because after a long
    /// finality pause the older entries are many and already mined.
    pub fn reload_entries(&mut self) -> StoreResult<Vec<WaitingTransaction>> {
        let (mut rows, mut entry_count) = (Vec::new(), 0);
        while self.is_reloading() && entry_count < RELOAD_STEP {
            self.reload_end -= 1;
            let entries = self.load_row(self.reload_end)?;
            entry_count += entries.len();
            rows.push(entries);
        }
        Ok(rows.into_iter().rev().flatten().map(StoredEntry::into_waiting).collect())
    }

    /// Applies `select_actions` to the rows at the front, once all have been reloaded. It returns one
    /// action for each entry, or `None` to stop before that row. A row that `is_settled` is deleted
    /// without hashing its transactions.
    pub fn prune_entries(
        &mut self,
        is_settled: impl Fn(&[StoredEntry]) -> StoreResult<bool>,
        select_actions: impl Fn(&[WaitingTransaction]) -> StoreResult<Option<Vec<PruneAction>>>,
    ) -> StoreResult<()> {
        if self.is_reloading() {
            return Ok(());
        }
        let (mut batch, mut entry_count, end) = (Batch::default(), 0, self.range.end);
        while self.range.start < end
            && entry_count < MAX_PRUNED_ENTRIES
            && self.range.end - end < MAX_ROTATED_ROWS
        {
            let mut row = self.load_row(self.range.start)?;
            let row_length = row.len();
            if self.range.start >= self.indexed_end && is_settled(&row)? {
                row.clear();
            }
            let entries = Vec::from_iter(row.into_iter().map(StoredEntry::into_waiting));
            let Some(actions) = select_actions(&entries)? else { break };
            for (entry, action) in entries.iter().zip(actions) {
                let hash = entry.transaction.get_hash();
                let is_indexed = self.is_indexed(&hash)?;
                if action == PruneAction::MoveToBack {
                    self.push_back(entry);
                    if is_indexed {
                        self.indexed_end = self.range.end + 1;
                    }
                } else if is_indexed {
                    batch.delete(INDEX_TABLE, &hash.0);
                }
            }
            self.finish_row(&mut batch);
            batch.delete(TABLE, &self.range.start.to_be_bytes());
            self.range.start += 1;
            entry_count += row_length;
        }
        super::write_batch(&*self.store, batch)
    }
}
