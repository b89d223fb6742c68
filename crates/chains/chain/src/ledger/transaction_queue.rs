//! A first-in, first-out queue of transactions in the store.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_store::{Batch, Store, StoreResult, Table, decode_value};

use super::require_stored;
use crate::Transaction;

/// A verified transaction that has not taken effect in the final state.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct WaitingTransaction {
    pub transaction: Transaction,
    /// The pivot height at which it began to wait.
    pub arrival_height: u64,
}

/// Entries have consecutive sequence numbers. A change counts once its batch is written.
pub(super) struct TransactionQueue {
    store: Arc<dyn Store>,
    table: Table,
    range: Range<u64>,
}

impl TransactionQueue {
    pub fn open(store: Arc<dyn Store>, table: Table) -> StoreResult<Self> {
        let mut range = 0..0;
        if let Some((key, _)) = store.scan(table, &[], 1)?.pop() {
            let start = u64::from_be_bytes(decode_value(table, &key, &key)?);
            // A binary search for the end spares each push the write of a counter.
            let (mut present, mut absent) = (start, u64::MAX);
            while absent - present > 1 {
                let middle = present.midpoint(absent);
                match store.get(table, &middle.to_be_bytes())? {
                    Some(_) => present = middle,
                    None => absent = middle,
                }
            }
            range = start..absent;
        }
        Ok(Self { store, table, range })
    }

    pub fn get_range(&self) -> Range<u64> {
        self.range.clone()
    }

    pub fn get(&self, sequence: u64) -> StoreResult<WaitingTransaction> {
        let entry = self.store.load(self.table, &sequence.to_be_bytes())?;
        require_stored(entry, "queued transaction", sequence)
    }

    pub fn push_back(&mut self, entry: &WaitingTransaction, batch: &mut Batch) {
        batch.put(self.table, &self.range.end.to_be_bytes(), entry);
        self.range.end += 1;
    }

    pub fn delete_front(&mut self, batch: &mut Batch) {
        batch.delete(self.table, &self.range.start.to_be_bytes());
        self.range.start += 1;
    }
}
