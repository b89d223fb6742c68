//! The transactions of this node's clients, in the store until they are final or have failed. Rule L15.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};

use crate::Transaction;

const TABLE: Table = Table::ClientTransactions;
const INDEX_TABLE: Table = Table::ClientTransactionIndex;
/// Entries that one call reloads. More than a full block, so mining sets the pace.
const RELOAD_STEP: u64 = 16_384;
/// Entries that one call prunes: those of a full checkpoint.
const MAX_PRUNED_ENTRIES: u64 = 65_536;
/// Entries per scan while pruning.
const PAGE_ENTRIES: u64 = 64;
/// Entries that one call moves from the front to the back.
const MAX_ROTATED_ENTRIES: usize = 16;

/// A verified transaction that has not taken effect in the final state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct WaitingTransaction {
    pub transaction: Transaction,
    /// The pivot height at which it began to wait.
    pub arrival_height: u64,
}

/// What pruning does with the entry at the front.
#[derive(PartialEq, Eq)]
pub(super) enum PruneAction {
    Delete,
    MoveToBack,
    Stop,
}

/// Entries have consecutive sequence numbers. A change counts once its batch is written.
pub(super) struct ClientQueue {
    store: Arc<dyn Store>,
    range: Range<u64>,
    /// Entries below this sequence number have not been reloaded since the start.
    reload_end: u64,
    /// No entry from this sequence number on has a row in `INDEX_TABLE`.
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
        Ok(Self { store, reload_end: range.end, indexed_end: range.end, range })
    }

    pub fn push_back(&mut self, entry: &WaitingTransaction, batch: &mut Batch) {
        batch.put(TABLE, &self.range.end.to_be_bytes(), entry);
        self.range.end += 1;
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
            self.push_back(entry, batch);
            self.indexed_end = self.range.end;
        }
        Ok(())
    }

    fn is_indexed(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.range.start < self.indexed_end && self.store.get(INDEX_TABLE, &hash.0)?.is_some())
    }

    fn load_entries(&self, range: Range<u64>) -> StoreResult<Vec<WaitingTransaction>> {
        let limit = range.end.saturating_sub(range.start) as usize;
        let mut rows = self.store.scan(TABLE, &range.start.to_be_bytes(), limit)?.into_iter();
        let load_entry = |key: [u8; 8]| match rows.next().filter(|row| row.0 == key) {
            Some((_, value)) => decode_value(TABLE, &key, &value),
            None => Err(StoreError::corrupt_row(TABLE, &key, "it is missing")),
        };
        range.map(u64::to_be_bytes).map(load_entry).collect()
    }

    /// Returns the next entries of the previous process. The newest come first, because after a long
    /// finality pause the older entries are many and already mined.
    pub fn reload_entries(&mut self) -> StoreResult<Vec<WaitingTransaction>> {
        if self.reload_end <= self.range.start {
            return Ok(Vec::new());
        }
        let end = self.reload_end;
        self.reload_end = end.saturating_sub(RELOAD_STEP).max(self.range.start);
        self.load_entries(self.reload_end..end)
    }

    /// Applies `select_action` to the entries at the front, once all have been reloaded.
    pub fn prune_entries(
        &mut self,
        select_action: impl Fn(&WaitingTransaction) -> StoreResult<PruneAction>,
    ) -> StoreResult<()> {
        if self.range.start < self.reload_end {
            return Ok(());
        }
        let (mut batch, mut rotated_count) = (Batch::default(), 0);
        let end = self.range.end.min(self.range.start + MAX_PRUNED_ENTRIES);
        'pages: for start in (self.range.start..end).step_by(PAGE_ENTRIES as usize) {
            for entry in self.load_entries(start..end.min(start + PAGE_ENTRIES))? {
                let (hash, action) = (entry.transaction.get_hash(), select_action(&entry)?);
                if action == PruneAction::Stop || rotated_count == MAX_ROTATED_ENTRIES {
                    break 'pages;
                }
                let is_indexed = self.is_indexed(&hash)?;
                batch.delete(TABLE, &self.range.start.to_be_bytes());
                self.range.start += 1;
                if action == PruneAction::MoveToBack {
                    self.push_back(&entry, &mut batch);
                    rotated_count += 1;
                    if is_indexed {
                        self.indexed_end = self.range.end;
                    }
                } else if is_indexed {
                    batch.delete(INDEX_TABLE, &hash.0);
                }
            }
        }
        super::write_batch(&*self.store, batch)
    }
}
