//! The latest state: the effects of the unfinalized ledger order, as an overlay on the final state.
//!
//! Each executed block has an undo record, so a reorg costs only the blocks that it displaces. The
//! overlay is in memory while it is small. Beyond a limit it is flushed to the store as a consistent
//! snapshot, from which a restart continues. Rule L13.

use std::{collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, BlockId, Hash, PublicKey};
use pawl_store::{Batch, Store, StoreResult, Table};

use super::{
    Account, Stake,
    buffered_table::BufferedTable,
    execution::{Executor, State},
    final_state::FinalState,
    mined_index::MinedIndex,
    require_stored,
};
use crate::{Parameters, Transaction, dag::Dag};

const METADATA_KEY: &[u8] = b"ledger/latest";
/// Rows that a block counts as. A restart reads every block after the snapshot, even an empty one.
const ROWS_PER_RECORD: usize = 16;

/// A value with the position of the block that wrote it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Versioned<T> {
    position: u64,
    value: T,
}

/// What one block changed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct UndoRecord {
    pub block_hash: Hash,
    /// The pivot block whose epoch contains the block.
    pivot: BlockId,
    /// Sorted while the record is buffered.
    transaction_hashes: Vec<Hash>,
    /// Sorted by address.
    previous_accounts: Vec<(Address, Option<Versioned<Account>>)>,
    previous_stakes: Vec<(PublicKey, Option<Versioned<Stake>>)>,
}

impl UndoRecord {
    pub fn iter_addresses(&self) -> impl Iterator<Item = &Address> {
        self.previous_accounts.iter().map(|(address, _)| address)
    }
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Metadata {
    /// Undo records exist from `first_position` up to, and excluding, `end_position`.
    first_position: u64,
    end_position: u64,
    /// The term of the final state on which the blocks were executed.
    term: u64,
    stakes: BTreeMap<PublicKey, Versioned<Stake>>,
}

pub(super) struct LatestState {
    store: Arc<dyn Store>,
    row_limit: usize,
    metadata: Metadata,
    /// The `end_position` of the snapshot in the store.
    snapshot_end: Option<u64>,
    records: BufferedTable<8, Arc<UndoRecord>>,
    blocks: BufferedTable<32, ()>,
    accounts: BufferedTable<32, Versioned<Account>>,
    /// The block in which each transaction of a stored record took effect.
    transactions: BufferedTable<32, Hash>,
    /// The transactions of the buffered records.
    mined_index: MinedIndex,
}

impl LatestState {
    pub fn open(store: Arc<dyn Store>, row_limit: usize) -> StoreResult<Self> {
        let metadata: Option<Metadata> = store.load(Table::Metadata, METADATA_KEY)?;
        let mut state = Self {
            row_limit,
            snapshot_end: metadata.as_ref().map(|metadata| metadata.end_position),
            metadata: metadata.unwrap_or_default(),
            records: BufferedTable::new(&store, Table::LatestRecords),
            blocks: BufferedTable::new(&store, Table::LatestBlocks),
            accounts: BufferedTable::new(&store, Table::LatestAccounts),
            transactions: BufferedTable::new(&store, Table::LatestTransactions),
            mined_index: MinedIndex::default(),
            store,
        };
        if state.snapshot_end.is_none() {
            state.delete_stored_rows()?;
        }
        Ok(state)
    }

    pub fn get_view<'a>(&'a self, final_state: &'a FinalState) -> LatestView<'a> {
        LatestView { overlay: self, final_state }
    }

    /// Returns the block in which a transaction took effect.
    pub fn get_mining_block(&self, transaction_hash: &Hash) -> StoreResult<Option<Hash>> {
        let record = self
            .mined_index
            .iter_candidates(transaction_hash, self.metadata.end_position)
            .filter_map(|position| self.records.get_buffered(&position.to_be_bytes()))
            .find(|record| record.transaction_hashes.binary_search(transaction_hash).is_ok());
        match record {
            Some(record) => Ok(Some(record.block_hash)),
            None => self.transactions.get(&transaction_hash.0),
        }
    }

    pub fn contains_block(&self, block_hash: &Hash) -> StoreResult<bool> {
        Ok(self.blocks.get(&block_hash.0)?.is_some())
    }

    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.metadata.stakes.values().map(|stake| &stake.value)
    }

    /// Returns up to `limit` blocks that changed an account, newest first.
    pub fn list_blocks_of(&self, address: &Address, limit: usize) -> StoreResult<Vec<Hash>> {
        let mut blocks = Vec::new();
        let mut version = self.accounts.get(&address.0)?;
        while blocks.len() < limit
            && let Some(record) =
                version.map_or(Ok(None), |entry| self.get_record(entry.position))?
        {
            blocks.push(record.block_hash);
            let index = record.previous_accounts.binary_search_by_key(address, |entry| entry.0);
            version = index.ok().and_then(|index| record.previous_accounts[index].1.clone());
        }
        Ok(blocks)
    }

    fn get_record(&self, position: u64) -> StoreResult<Option<Arc<UndoRecord>>> {
        if !(self.metadata.first_position..self.metadata.end_position).contains(&position) {
            return Ok(None);
        }
        require_stored(self.records.get(&position.to_be_bytes())?, "undo record", position)
            .map(Some)
    }

    fn get_last_record(&self) -> StoreResult<Option<Arc<UndoRecord>>> {
        self.get_record(self.metadata.end_position.wrapping_sub(1))
    }

    /// Returns the pivot height of the last executed epoch, unless the overlay is empty.
    pub fn get_height(&self) -> StoreResult<Option<u64>> {
        Ok(self.get_last_record()?.map(|record| record.pivot.height))
    }

    /// Returns whether a term change may have altered what the executed blocks do.
    pub fn is_invalidated_by(&self, final_state: &FinalState) -> bool {
        final_state.get_last_adjusted_term() > self.metadata.term
            || (final_state.get_term() > self.metadata.term && !self.metadata.stakes.is_empty())
    }

    /// Undoes the last block unless it completes the epoch of a pivot block up to `max_height`.
    pub fn undo_displaced_block(
        &mut self,
        dag: &Dag,
        max_height: u64,
    ) -> StoreResult<Option<Arc<UndoRecord>>> {
        let Some(record) = self.get_last_record()? else { return Ok(None) };
        let BlockId { height, hash } = record.pivot;
        if record.block_hash == hash
            && height <= max_height
            && dag.get_pivot_hash(height)? == Some(hash)
        {
            return Ok(None);
        }
        let first_position = self.metadata.first_position;
        for (address, previous) in &record.previous_accounts {
            match previous.clone().filter(|entry| entry.position >= first_position) {
                Some(entry) => self.accounts.put(address.0, entry),
                None => self.accounts.delete(address.0),
            }
        }
        for (key, previous) in &record.previous_stakes {
            match previous.clone().filter(|entry| entry.position >= first_position) {
                Some(entry) => self.metadata.stakes.insert(*key, entry),
                None => self.metadata.stakes.remove(key),
            };
        }
        self.metadata.end_position -= 1;
        self.delete_record(self.metadata.end_position, &record)?;
        Ok(Some(record))
    }

    /// Drops the effects that the final state now has. Called when no block is left to undo.
    pub fn prune(&mut self, checkpoint: BlockId, term: u64) -> StoreResult<()> {
        while let Some(record) = self.get_record(self.metadata.first_position)?
            && record.pivot.height <= checkpoint.height
        {
            let position = self.metadata.first_position;
            for address in record.iter_addresses() {
                if self.accounts.get(&address.0)?.is_some_and(|entry| entry.position == position) {
                    self.accounts.delete(address.0);
                }
            }
            if !record.previous_stakes.is_empty() {
                self.metadata.stakes.retain(|_, entry| entry.position != position);
            }
            self.metadata.first_position += 1;
            self.delete_record(position, &record)?;
        }
        self.metadata.term = term;
        if self.snapshot_end.is_some_and(|end| end <= self.metadata.first_position) {
            // Every row that is still needed was written after the snapshot, so it is in a buffer.
            self.delete_snapshot()?;
            self.delete_stored_rows()?;
        }
        Ok(())
    }

    /// Executes the next block of the ledger order, and adds what it skips to `skipped_hashes`.
    pub fn execute_block(
        &mut self,
        final_state: &FinalState,
        pivot: BlockId,
        block_hash: Hash,
        transactions: impl Iterator<Item = StoreResult<Transaction>>,
        skipped_hashes: &mut Vec<Hash>,
    ) -> StoreResult<Arc<UndoRecord>> {
        let view = self.get_view(final_state);
        let mut executor = Executor::new(&view);
        let mut transaction_hashes = Vec::new();
        for transaction in transactions {
            let transaction = transaction?;
            match executor.apply(transaction.get_body())? {
                true => transaction_hashes.push(transaction.get_hash()),
                false => skipped_hashes.push(transaction.get_hash()),
            }
        }
        let changes = executor.into_changes();

        let position = self.metadata.end_position;
        let mut accounts: Vec<_> = changes.accounts.into_iter().collect();
        accounts.sort_unstable_by_key(|(address, _)| *address);
        let mut previous_accounts = Vec::with_capacity(accounts.len());
        for (address, value) in accounts {
            previous_accounts.push((address, self.accounts.get(&address.0)?));
            self.accounts.put(address.0, Versioned { position, value });
        }
        let replace_stake =
            |(key, value)| (key, self.metadata.stakes.insert(key, Versioned { position, value }));
        let previous_stakes = changes.stakes.into_iter().map(replace_stake).collect();
        transaction_hashes.shrink_to_fit();
        transaction_hashes.sort_unstable();
        for hash in &transaction_hashes {
            self.mined_index.insert(hash, position);
        }
        let record = UndoRecord {
            block_hash,
            pivot,
            transaction_hashes,
            previous_accounts,
            previous_stakes,
        };
        let record = Arc::new(record);
        self.records.put(position.to_be_bytes(), record.clone());
        self.blocks.put(block_hash.0, ());
        self.metadata.end_position += 1;
        self.flush_if_full()?;
        Ok(record)
    }

    fn delete_record(&mut self, position: u64, record: &UndoRecord) -> StoreResult<()> {
        let is_buffered = self.records.get_buffered(&position.to_be_bytes()).is_some();
        for hash in &record.transaction_hashes {
            match is_buffered {
                true => self.mined_index.remove(hash, position),
                false => self.transactions.delete(hash.0),
            }
        }
        self.blocks.delete(record.block_hash.0);
        self.records.delete(position.to_be_bytes());
        self.flush_if_full()
    }

    fn flush_if_full(&mut self) -> StoreResult<()> {
        let row_count = ROWS_PER_RECORD * self.records.count_buffered_rows()
            + self.accounts.count_buffered_rows()
            + self.transactions.count_buffered_rows()
            + self.mined_index.count_transactions();
        if row_count <= self.row_limit {
            return Ok(());
        }
        // One batch would double the memory. A crash between the parts leaves no snapshot.
        self.delete_snapshot()?;
        self.mined_index = MinedIndex::default();
        self.transactions.flush_in_parts(|_, _| ())?;
        self.records.flush_in_parts(|record, batch| {
            for hash in &record.transaction_hashes {
                batch.put(Table::LatestTransactions, &hash.0, &record.block_hash);
            }
        })?;
        self.blocks.flush_in_parts(|_, _| ())?;
        self.accounts.flush_in_parts(|_, _| ())?;
        let mut batch = Batch::default();
        batch.put(Table::Metadata, METADATA_KEY, &self.metadata);
        self.snapshot_end = Some(self.metadata.end_position);
        self.store.write(batch)
    }

    fn delete_snapshot(&mut self) -> StoreResult<()> {
        let mut batch = Batch::default();
        batch.delete(Table::Metadata, METADATA_KEY);
        self.snapshot_end = None;
        self.store.write(batch)
    }

    fn delete_stored_rows(&mut self) -> StoreResult<()> {
        self.records.delete_stored_rows()?;
        self.blocks.delete_stored_rows()?;
        self.accounts.delete_stored_rows()?;
        self.transactions.delete_stored_rows()
    }
}

/// The overlay together with the state below it.
pub(super) struct LatestView<'a> {
    overlay: &'a LatestState,
    final_state: &'a FinalState,
}

impl State for LatestView<'_> {
    fn get_account(&self, address: &Address) -> StoreResult<Account> {
        match self.overlay.accounts.get(&address.0)? {
            Some(entry) => Ok(entry.value),
            None => self.final_state.get_account(address),
        }
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        let stake = self.overlay.metadata.stakes.get(key);
        stake.map(|entry| &entry.value).or_else(|| self.final_state.get_stake(key))
    }

    fn get_term(&self) -> u64 {
        self.final_state.get_term()
    }

    fn get_parameters(&self) -> &Parameters {
        self.final_state.get_parameters()
    }
}
