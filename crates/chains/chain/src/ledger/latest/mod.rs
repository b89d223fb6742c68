//! The latest state: the effects of unfinalized blocks, as an overlay on the final state. Rule L13.
//!
//! The overlay may trail the pivot chain, but its blocks always continue the final ledger order, so
//! its balances never total more than the supply. Each block can be undone, so a reorg costs only
//! the blocks that it displaces.
//!
//! No call undoes more than a [`Budget`] allows. Blocks that no longer continue the final state, and that exceed
//! it, are marked as *stale*: nothing is executed on them or taken from them, and later calls undo them.

mod changes;
mod effects_log;
mod location_index;
mod memory_layer;
mod stake_overlay;
mod stored_layer;
mod term_dependencies;
mod transfer_list;

use std::{sync::Arc, task::Poll, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use changes::LatestChanges;
use pawl_certificate::{BlockId, Hash, PublicKey};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};
pub(super) use term_dependencies::BlockDependencies;
pub(super) use transfer_list::TransferList;

use self::{
    effects_log::EffectsLog, memory_layer::MemoryLayer, stored_layer::StoredLayer,
    term_dependencies::TermDependencies,
};
use super::{Account, Stake, final_state::TermEffects, load_body};
use crate::{
    Transaction,
    dag::{BlockReader, Dag},
    key_hash::HashedAddress,
    probe_table::PREFETCH_COUNT,
};

/// Blocks that are not in the log may use one part in this many of the memory limit: 4 MiB by default.
const UNLOGGED_MEMORY_DIVISOR: usize = 320;

/// Key of the least pivot height that is stale, while there is one.
const STALE_HEIGHT_KEY: &[u8] = b"ledger/stale-height";
/// A slice may undo and execute one transaction per this many bytes of the memory limit: 65,536 by default.
const BYTES_PER_SLICE_TRANSACTION: usize = 20 << 10;
/// A block costs as much as this many transactions, besides its own.
const BLOCK_COST: usize = 8;

/// The transactions that one call may still undo or execute. It may exceed that by one epoch.
pub(crate) struct Budget(usize);

impl Budget {
    pub const UNLIMITED: Self = Self(usize::MAX);

    pub(super) fn is_exhausted(&self) -> bool {
        self.0 == 0
    }

    pub(super) fn charge_block(&mut self, transaction_count: usize) {
        self.0 = self.0.saturating_sub(BLOCK_COST + transaction_count);
    }
}

/// What one block changed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockEffects {
    pub block_hash: Hash,
    /// The pivot block whose epoch contains the block.
    pub pivot: BlockId,
    /// Whether the body has no stake transaction, not even a skipped one. Only the stored format has a use for it.
    pub has_only_transfers: bool,
    /// The transactions that took effect, in the order of the body.
    pub transaction_hashes: Vec<Hash>,
    /// The new value of each changed account.
    pub accounts: Arc<[(HashedAddress, Account)]>,
    pub stakes: Vec<Stake>,
    /// `None` if a stake transaction took effect, and after a restart.
    #[borsh(skip)]
    pub transfers: Option<TransferList>,
}

impl BlockEffects {
    /// Returns whether the block completes its epoch.
    fn is_pivot(&self) -> bool {
        self.block_hash == self.pivot.hash
    }

    /// Calls `visit` with each transaction that took effect. It reads no body if there is none.
    pub fn visit_transactions(
        &self,
        dag: &Dag,
        mut visit: impl FnMut(&Transaction),
    ) -> StoreResult<()> {
        if self.transaction_hashes.is_empty() {
            return Ok(());
        }
        let mut hashes = self.transaction_hashes.iter().peekable();
        for transaction in load_body(dag, &self.block_hash)?.iter() {
            if hashes.next_if_eq(&&transaction.get_hash()).is_some() {
                visit(transaction);
            }
        }
        hashes.next().map_or(Ok(()), |hash| {
            let reason = format!("block {} lacks its transaction {hash}", self.block_hash);
            Err(StoreError::corrupt("a stored block body", reason))
        })
    }

    pub fn iter_addresses(&self) -> impl Iterator<Item = HashedAddress> {
        self.accounts.iter().map(|(address, _)| *address)
    }
}

/// The blocks of `memory` follow those of `stored`.
pub(super) struct LatestState {
    stored: StoredLayer,
    memory: MemoryLayer,
    log: EffectsLog,
    memory_limit: usize,
    store: Arc<dyn Store>,
    /// The epochs from this pivot height on are stale.
    stale_height: Option<u64>,
    term_dependencies: TermDependencies,
}

impl LatestState {
    /// Deletes the stored effects, once `batch` is written.
    pub fn delete_rows(store: &dyn Store, batch: &mut Batch) -> StoreResult<()> {
        stored_layer::delete_layer(batch);
        batch.delete(Table::Metadata, STALE_HEIGHT_KEY);
        store.clear_table(Table::LatestEffects)
    }

    pub fn open(store: Arc<dyn Store>, memory_limit: usize) -> StoreResult<Self> {
        let mut memory = MemoryLayer::default();
        let log = EffectsLog::open(store.clone(), |effects| memory.push_back(effects))?;
        let stored = StoredLayer::open(store.clone())?;
        let last_height = match memory.iter_blocks().next_back() {
            Some(last) => last.pivot.height,
            None => stored.load_last_block()?.map_or(0, |last| last.pivot.height),
        };
        let stale_height = store.load(Table::Metadata, STALE_HEIGHT_KEY)?;
        let term_dependencies = TermDependencies::new(last_height);
        Ok(Self { stored, memory, log, memory_limit, store, stale_height, term_dependencies })
    }

    /// Returns the budget of one slice.
    pub fn create_budget(&self) -> Budget {
        Budget((self.memory_limit / BYTES_PER_SLICE_TRANSACTION).max(1))
    }

    fn is_stale(&self, pivot: BlockId) -> bool {
        self.stale_height.is_some_and(|height| pivot.height >= height)
    }

    fn set_stale_height(&mut self, height: Option<u64>) -> StoreResult<()> {
        if std::mem::replace(&mut self.stale_height, height) == height {
            return Ok(());
        }
        let mut batch = Batch::default();
        match height {
            Some(height) => batch.put(Table::Metadata, STALE_HEIGHT_KEY, &height),
            None => batch.delete(Table::Metadata, STALE_HEIGHT_KEY),
        }
        self.store.write(batch)
    }

    pub fn get_account(&self, address: &HashedAddress) -> StoreResult<Option<Account>> {
        match self.memory.get_account(address) {
            None => self.stored.get_account(address),
            account => Ok(account),
        }
    }

    pub fn prefetch_accounts(&self, addresses: &[HashedAddress]) {
        self.memory.prefetch_accounts(addresses);
    }

    pub fn iter_with_mining_blocks<'a>(
        &'a self,
        transactions: &'a [Transaction],
    ) -> impl Iterator<Item = &'a Transaction> {
        let chunks = transactions.chunks(PREFETCH_COUNT);
        chunks.inspect(|chunk| self.memory.prefetch_mining_blocks(chunk)).flatten()
    }

    pub fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.memory.stakes.get_stake(key).or_else(|| self.stored.stakes.get_stake(key))
    }

    /// Returns whether every epoch above the unfinalized pivot height `height` is in memory.
    pub fn has_state_at(&self, height: u64) -> bool {
        self.stored.is_empty()
            || self.memory.iter_blocks().next().is_some_and(|it| it.pivot.height <= height)
    }

    /// As [`Self::get_account`], after the epoch at a `height` for which [`Self::has_state_at`] holds.
    pub fn get_account_at(
        &self,
        address: &HashedAddress,
        height: u64,
    ) -> StoreResult<Option<Account>> {
        match self.memory.iter_versions(address).find(|(block, _)| block.pivot.height <= height) {
            Some((_, account)) => Ok(Some(account)),
            None => self.stored.get_account(address),
        }
    }

    /// As [`Self::get_account_at`], for a stake.
    pub fn get_stake_at(&self, key: &PublicKey, height: u64) -> Option<&Stake> {
        let find_version = |_| {
            let blocks = self.memory.iter_blocks().rev().filter(|it| it.pivot.height <= height);
            blocks.flat_map(|block| &block.stakes).find(|stake| stake.public_key == *key)
        };
        let version = self.memory.stakes.get_stake(key).and_then(find_version);
        version.or_else(|| self.stored.stakes.get_stake(key))
    }

    /// Yields those blocks of the epoch at `height` that are in memory.
    pub fn iter_epoch(&self, height: u64) -> impl Iterator<Item = &BlockEffects> {
        self.memory.iter_epoch(height)
    }

    /// Yields the changed stakes. Of two with the same key, the newer comes later.
    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.stored.stakes.iter_stakes().chain(self.memory.stakes.iter_stakes())
    }

    /// Returns the block in which a transaction took effect.
    pub fn get_mining_block(&self, transaction_hash: &Hash) -> StoreResult<Option<Hash>> {
        match self.memory.get_mining_block(transaction_hash) {
            None => self.stored.get_mining_block(transaction_hash),
            block_hash => Ok(block_hash),
        }
    }

    fn find_block(&self, hash: &Hash) -> StoreResult<Option<bool>> {
        match self.memory.find_block(hash) {
            None => self.stored.find_block(hash),
            is_pivot => Ok(is_pivot),
        }
    }

    pub fn contains_block(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.find_block(hash)?.is_some())
    }

    /// Returns whether the overlay starts with the epochs from the checkpoint to `pivot`.
    pub fn contains_epoch(&self, pivot: BlockId) -> StoreResult<bool> {
        Ok(!self.is_stale(pivot) && self.find_block(&pivot.hash)? == Some(true))
    }

    /// Yields the blocks of the epochs from the checkpoint to `pivot`, if all are in memory.
    pub fn iter_effects(&self, pivot: BlockId) -> Option<impl Iterator<Item = &Arc<BlockEffects>>> {
        let is_complete = self.stored.is_empty()
            && !self.is_stale(pivot)
            && self.memory.find_block(&pivot.hash) == Some(true);
        let blocks = self.memory.iter_shared_blocks();
        is_complete.then(|| blocks.take_while(move |block| block.pivot.height <= pivot.height))
    }

    /// Returns up to `limit` blocks that changed an account, newest first.
    pub fn list_blocks_of(&self, address: &HashedAddress, limit: usize) -> StoreResult<Vec<Hash>> {
        let versions = self.memory.iter_versions(address).take(limit);
        let mut blocks = Vec::from_iter(versions.map(|(block, _)| block.block_hash));
        blocks.extend(self.stored.list_blocks_of(address, limit - blocks.len())?);
        Ok(blocks)
    }

    /// Returns a pivot height, at least `start_height`, below which the start of a term with `effects` alters
    /// no epoch from `start_height` on. `None` if it alters none.
    pub fn find_altered_height(
        &self,
        start_height: u64,
        effects: &TermEffects,
    ) -> StoreResult<Option<u64>> {
        let has_stakes = self.iter_stakes().next().is_some();
        let first_height =
            self.term_dependencies.find_altered_height(start_height, effects, has_stakes);
        let mut heights = Vec::from_iter(first_height);
        for owner in &effects.release_owners {
            heights.extend(self.stored.get_account(owner)?.map(|_| start_height));
            let versions = self.memory.iter_versions(owner).map(|(block, _)| block.pivot.height);
            heights.extend(versions.take_while(|height| *height >= start_height).last());
        }
        Ok(heights.into_iter().min())
    }

    /// No block is stale.
    pub fn push_block(&mut self, effects: BlockEffects, dependencies: BlockDependencies) {
        self.term_dependencies.push_block(effects.block_hash, effects.pivot.height, dependencies);
        self.memory.push_back(effects);
    }

    /// Moves the oldest blocks, which are in the ledger order of `dag`, to the store while memory is
    /// above its limit or their pivot time exceeds `overdue_time`. Then logs all but the newest of
    /// the others.
    pub fn spill_blocks(
        &mut self,
        dag: &dyn BlockReader,
        overdue_time: Duration,
    ) -> StoreResult<()> {
        while self.memory.count_blocks() > 0
            && (self.memory.count_bytes_from(0) > self.memory_limit
                || dag.exceeds_pivot_time(&self.memory.get_block(0).pivot.hash, overdue_time)?)
        {
            let effects = self.memory.pop_front().expect("the oldest block exists");
            let mut batch = Batch::default();
            self.log.delete_front(&mut batch);
            self.stored.push_back(effects, batch)?;
        }
        let unlogged_limit = self.memory_limit / UNLOGGED_MEMORY_DIVISOR;
        while self.memory.count_bytes_from(self.log.count_blocks()) > unlogged_limit {
            self.log.push_back(self.memory.get_block(self.log.count_blocks()))?;
        }
        Ok(())
    }

    /// As [`Self::undo_blocks`], within one slice. If that is not enough, marks the epochs from `stale_height`
    /// on as stale.
    pub fn invalidate_blocks(
        &mut self,
        changes: &mut LatestChanges,
        stale_height: u64,
        is_kept: impl Fn(BlockId) -> StoreResult<bool>,
    ) -> StoreResult<()> {
        if self.undo_blocks(changes, &mut self.create_budget(), is_kept)?.is_ready() {
            return Ok(());
        }
        self.set_stale_height(Some(stale_height.min(self.stale_height.unwrap_or(u64::MAX))))
    }

    /// Undoes blocks until the last one completes an epoch that is not stale, and whose pivot block satisfies
    /// `is_kept`, and returns that block. It is pending if `budget` ends before.
    pub fn undo_blocks(
        &mut self,
        changes: &mut LatestChanges,
        budget: &mut Budget,
        is_kept: impl Fn(BlockId) -> StoreResult<bool>,
    ) -> StoreResult<Poll<Option<BlockId>>> {
        let get_pivot = |block: &BlockEffects| block.is_pivot().then_some(block.pivot);
        loop {
            let pivot = match self.memory.iter_blocks().next_back() {
                Some(last) => get_pivot(last),
                None => self.stored.load_last_block()?.as_ref().and_then(get_pivot),
            };
            let is_empty = self.memory.count_blocks() == 0 && self.stored.is_empty();
            if is_empty || pivot.filter(|it| !self.is_stale(*it)).map_or(Ok(false), &is_kept)? {
                return self.set_stale_height(None).map(|()| Poll::Ready(pivot));
            } else if budget.is_exhausted() {
                changes.is_sliced = true;
                return Ok(Poll::Pending);
            }
            let undone = match self.memory.pop_back() {
                None => self.stored.pop_back()?,
                undone => undone,
            };
            self.log.truncate(self.memory.count_blocks())?;
            let undone = undone.expect("a layer has a block");
            budget.charge_block(undone.transaction_hashes.len());
            self.term_dependencies.undo_block(&undone.block_hash);
            changes.add_undone_block(&undone);
        }
    }

    /// Returns the blocks that [`Self::undo_blocks`] would undo to follow the pivot chain of `dag`, and the
    /// height that remains. `None` if that would read the store, or if blocks are stale.
    pub fn list_displaced_blocks(&self, dag: &Dag) -> StoreResult<Option<(Vec<Hash>, u64)>> {
        if self.stale_height.is_some() {
            return Ok(None);
        }
        let mut hashes = Vec::new();
        for block in self.memory.iter_blocks().rev() {
            if block.is_pivot() && dag.get_pivot_hash(block.pivot.height)? == Some(block.block_hash)
            {
                return Ok(Some((hashes, block.pivot.height)));
            }
            hashes.push(block.block_hash);
        }
        Ok(self.stored.is_empty().then_some((hashes, dag.get_checkpoint().height)))
    }

    /// Removes the epochs up to `pivot_height`, which `batch` makes final. The stale ones count as undone.
    pub fn prune_epochs(
        &mut self,
        changes: &mut LatestChanges,
        pivot_height: u64,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let stale_height = self.stale_height.unwrap_or(u64::MAX);
        let mut visit = |effects: &BlockEffects| {
            if effects.pivot.height >= stale_height {
                changes.add_undone_block(effects);
            }
        };
        self.term_dependencies.prune_epochs(pivot_height);
        self.stored.prune_epochs(pivot_height, batch, &mut visit)?;
        while self.memory.iter_blocks().next().is_some_and(|it| it.pivot.height <= pivot_height) {
            visit(self.memory.get_block(0));
            self.memory.pop_front();
            self.log.delete_front(batch);
        }
        Ok(())
    }
}
