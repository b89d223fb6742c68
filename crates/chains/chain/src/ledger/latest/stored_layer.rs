//! The effects of the oldest executed blocks, in the store. It is empty unless finality is late.
//!
//! Each change is one batch, so a restart continues from any prefix of them.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, Hash};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    BlockEffects,
    stake_overlay::{PreviousStakes, StakeOverlay, Versioned},
};
use crate::ledger::{Account, require_stored};

/// Bounds the records that one query decodes.
const MAX_LISTED_TRANSACTIONS: usize = 32_768;

const METADATA_KEY: &[u8] = b"ledger/stored-layer";
const TABLES: [Table; 4] =
    [Table::LatestRecords, Table::LatestBlocks, Table::LatestAccounts, Table::LatestTransactions];

#[derive(BorshSerialize, BorshDeserialize)]
struct Record {
    effects: BlockEffects,
    /// For each account of `effects`, the version that it replaced.
    previous_accounts: Vec<Option<Versioned<Account>>>,
    previous_stakes: PreviousStakes,
}

pub(super) struct StoredLayer {
    store: Arc<dyn Store>,
    positions: Range<u64>,
    pub stakes: StakeOverlay,
}

impl StoredLayer {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        if let Some((positions, stakes)) = store.load(Table::Metadata, METADATA_KEY)? {
            return Ok(Self { store, positions, stakes });
        }
        // The tables may hold rows of version 1 of the ledger, or from before a snapshot.
        TABLES.into_iter().try_for_each(|table| store.clear_table(table))?;
        let layer = Self { store, positions: 0..0, stakes: StakeOverlay::default() };
        layer.write_batch(Batch::default())?;
        Ok(layer)
    }

    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    fn load_row<T: BorshDeserialize>(&self, table: Table, key: &[u8]) -> StoreResult<Option<T>> {
        if self.is_empty() { Ok(None) } else { self.store.load(table, key) }
    }

    fn load_record(&self, position: u64) -> StoreResult<Option<Record>> {
        if !self.positions.contains(&position) {
            return Ok(None);
        }
        let record = self.load_row(Table::LatestRecords, &position.to_be_bytes())?;
        require_stored(record, "undo record", position).map(Some)
    }

    fn load_version(&self, address: &Address) -> StoreResult<Option<Versioned<Account>>> {
        self.load_row(Table::LatestAccounts, &address.0)
    }

    pub fn get_account(&self, address: &Address) -> StoreResult<Option<Account>> {
        Ok(self.load_version(address)?.map(|version| version.value))
    }

    pub fn get_mining_block(&self, transaction_hash: &Hash) -> StoreResult<Option<Hash>> {
        self.load_row(Table::LatestTransactions, &transaction_hash.0)
    }

    /// Returns whether the block was executed as a pivot block, if it was executed.
    pub fn find_block(&self, hash: &Hash) -> StoreResult<Option<bool>> {
        self.load_row(Table::LatestBlocks, &hash.0)
    }

    pub fn load_last_block(&self) -> StoreResult<Option<BlockEffects>> {
        Ok(self.load_record(self.positions.end.wrapping_sub(1))?.map(|record| record.effects))
    }

    /// Returns up to `limit` blocks that changed an account, newest first. Stops early once
    /// their records have `MAX_LISTED_TRANSACTIONS`.
    pub fn list_blocks_of(&self, address: &Address, limit: usize) -> StoreResult<Vec<Hash>> {
        let (mut blocks, mut version) = (Vec::new(), self.load_version(address)?);
        let mut transaction_count = 0;
        while blocks.len() < limit
            && transaction_count < MAX_LISTED_TRANSACTIONS
            && let Some(Versioned { position, .. }) = version
            && let Some(mut record) = self.load_record(position)?
        {
            blocks.push(record.effects.block_hash);
            transaction_count += record.effects.transaction_hashes.len();
            let index = record.effects.accounts.iter().position(|(other, _)| **other == *address);
            version = index.and_then(|index| record.previous_accounts.swap_remove(index));
        }
        Ok(blocks)
    }

    /// Writes a block together with `batch`.
    pub fn push_back(&mut self, effects: BlockEffects, mut batch: Batch) -> StoreResult<()> {
        let position = self.positions.end;
        let mut previous_accounts = Vec::with_capacity(effects.accounts.len());
        for &(address, value) in effects.accounts.iter() {
            previous_accounts.push(self.load_version(&address)?);
            batch.put(Table::LatestAccounts, &address.0, &Versioned { position, value });
        }
        for hash in &effects.transaction_hashes {
            batch.put(Table::LatestTransactions, &hash.0, &effects.block_hash);
        }
        batch.put(Table::LatestBlocks, &effects.block_hash.0, &effects.is_pivot());
        let previous_stakes = self.stakes.apply_block(position, &effects.stakes);
        let record = Record { effects, previous_accounts, previous_stakes };
        batch.put(Table::LatestRecords, &position.to_be_bytes(), &record);
        self.positions.end += 1;
        self.write_batch(batch)
    }

    /// Undoes the newest block.
    pub fn pop_back(&mut self) -> StoreResult<Option<BlockEffects>> {
        let (mut batch, position) = (Batch::default(), self.positions.end.wrapping_sub(1));
        let Some(record) = self.load_record(position)? else { return Ok(None) };
        for ((address, _), previous) in record.effects.accounts.iter().zip(record.previous_accounts)
        {
            match previous.filter(|version| version.position >= self.positions.start) {
                Some(version) => batch.put(Table::LatestAccounts, &address.0, &version),
                None => batch.delete(Table::LatestAccounts, &address.0),
            }
        }
        self.stakes.undo_block(record.previous_stakes, self.positions.start);
        delete_record(position, &record.effects, &mut batch);
        self.positions.end = position;
        self.write_batch(batch)?;
        Ok(Some(record.effects))
    }

    /// Adds the removal of the epochs up to `pivot_height` to the `batch` that makes them final.
    pub fn prune_epochs(
        &mut self,
        pivot_height: u64,
        batch: &mut Batch,
        mut visit: impl FnMut(&BlockEffects),
    ) -> StoreResult<()> {
        if self.is_empty() {
            return Ok(());
        }
        while let Some(Record { effects, .. }) = self.load_record(self.positions.start)?
            && effects.pivot.height <= pivot_height
        {
            let position = self.positions.start;
            for (address, _) in effects.accounts.iter() {
                if self.load_version(address)?.is_some_and(|it| it.position == position) {
                    batch.delete(Table::LatestAccounts, &address.0);
                }
            }
            self.stakes.prune_block(position, &effects.stakes);
            delete_record(position, &effects, batch);
            visit(&effects);
            self.positions.start += 1;
        }
        self.put_metadata(batch);
        Ok(())
    }

    fn put_metadata(&self, batch: &mut Batch) {
        batch.put(Table::Metadata, METADATA_KEY, &(&self.positions, &self.stakes));
    }

    fn write_batch(&self, mut batch: Batch) -> StoreResult<()> {
        self.put_metadata(&mut batch);
        self.store.write(batch)
    }
}

fn delete_record(position: u64, effects: &BlockEffects, batch: &mut Batch) {
    for hash in &effects.transaction_hashes {
        batch.delete(Table::LatestTransactions, &hash.0);
    }
    batch.delete(Table::LatestBlocks, &effects.block_hash.0);
    batch.delete(Table::LatestRecords, &position.to_be_bytes());
}

/// Deletes the layer, which the next `open` creates again.
pub(super) fn delete_layer(batch: &mut Batch) {
    batch.delete(Table::Metadata, METADATA_KEY);
}
