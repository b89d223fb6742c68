//! The final receipts and their index by transaction, in one format for every work chain.

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Hash, Receipt};
use pawl_store::{Batch, StoreReader, StoreResult, Table};

/// Where a transaction took effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalPosition {
    pub checkpoint_height: u64,
    /// The first of its receipts, which are consecutive. `None` if it has none.
    pub receipt_index: Option<u32>,
}

/// Adds the `receipts` of one checkpoint and their index to `batch`.
pub fn write_receipts(checkpoint_height: u64, receipts: &[Receipt], batch: &mut Batch) {
    if !receipts.is_empty() {
        batch.put(Table::Receipts, &checkpoint_height.to_be_bytes(), receipts);
    }
    index_receipts(checkpoint_height, receipts, batch);
}

pub fn index_receipts(checkpoint_height: u64, receipts: &[Receipt], batch: &mut Batch) {
    let mut index = 0;
    for group in receipts.chunk_by(|a, b| a.transaction_hash == b.transaction_hash) {
        let position = FinalPosition { checkpoint_height, receipt_index: Some(index) };
        batch.put(Table::TransactionIndex, &group[0].transaction_hash.0, &position);
        index += group.len() as u32;
    }
}

/// Records a final transaction that has no receipt.
pub fn index_transaction(checkpoint_height: u64, hash: &Hash, batch: &mut Batch) {
    let position = FinalPosition { checkpoint_height, receipt_index: None };
    batch.put(Table::TransactionIndex, &hash.0, &position);
}

pub fn load_position(store: &dyn StoreReader, hash: &Hash) -> StoreResult<Option<FinalPosition>> {
    store.load(Table::TransactionIndex, &hash.0)
}

pub fn load_receipts(store: &dyn StoreReader, checkpoint_height: u64) -> StoreResult<Vec<Receipt>> {
    Ok(store.load(Table::Receipts, &checkpoint_height.to_be_bytes())?.unwrap_or_default())
}
