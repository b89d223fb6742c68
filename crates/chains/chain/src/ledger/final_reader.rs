//! Reads the final state and its history from a store or a snapshot, on any thread.

use pawl_certificate::{Address, Hash, PublicKey, Receipt};
use pawl_finality::receipt_tables::{
    FinalPosition, complete_receipts, load_position, load_receipts,
};
use pawl_store::{Snapshot, StoreResult, Table, decode_value};

use super::{Account, Stake};

/// A checkpoint is written in one batch, so every snapshot holds the state of exactly one.
#[derive(Clone)]
pub struct FinalReader(Snapshot);

impl FinalReader {
    pub fn new(snapshot: Snapshot) -> Self {
        Self(snapshot)
    }

    pub fn get_account(&self, address: &Address) -> StoreResult<Account> {
        Ok(self.0.load(Table::Accounts, &address.0)?.unwrap_or_default())
    }

    pub fn get_position(&self, transaction_hash: &Hash) -> StoreResult<Option<FinalPosition>> {
        load_position(&*self.0, transaction_hash)
    }

    pub fn get_stake(&self, key: &PublicKey) -> StoreResult<Option<Stake>> {
        self.0.load(Table::Stakes, &key.0)
    }

    /// Returns all stakes, in ascending order of `public_key`.
    pub fn list_stakes(&self) -> StoreResult<Vec<Stake>> {
        let entries = self.0.scan(Table::Stakes, &[], u32::MAX as usize)?;
        entries.iter().map(|(key, value)| decode_value(Table::Stakes, key, value)).collect()
    }

    pub fn get_receipts(&self, checkpoint_height: u64) -> StoreResult<Vec<Receipt>> {
        load_receipts(&*self.0, checkpoint_height)
    }

    /// Returns the receipts of the first `limit` checkpoints at or above `height` that have any.
    pub fn scan_receipts(
        &self,
        height: u64,
        limit: usize,
    ) -> StoreResult<Vec<(u64, Vec<Receipt>)>> {
        let entries = self.0.scan(Table::Receipts, &height.to_be_bytes(), limit)?;
        let decode = |(key, value): (Vec<u8>, Vec<u8>)| {
            let height = u64::from_be_bytes(decode_value(Table::Receipts, &key, &key)?);
            let first_chunk = decode_value(Table::Receipts, &key, &value)?;
            Ok((height, complete_receipts(&*self.0, height, first_chunk)?))
        };
        entries.into_iter().map(decode).collect()
    }
}
