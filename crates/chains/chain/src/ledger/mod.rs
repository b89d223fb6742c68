//! The ledger: the final state, its history, and the latest state above it.

mod account_cache;
mod branch;
mod candidate;
mod checkpoint_job;
pub(crate) mod epoch_quota;
pub(crate) mod execution;
mod final_reader;
mod final_state;
mod latest;
mod loaded_accounts;
mod schema;

use std::{collections::BTreeMap, mem, sync::Arc, task::Poll, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
pub(crate) use branch::{BranchState, PivotState};
pub use checkpoint_job::{CheckpointJob, PreparedCheckpoint};
pub use final_reader::FinalReader;
pub(crate) use latest::{Budget, LatestChanges};
pub use loaded_accounts::{LoadedShard, ShardLoader};
use pawl_certificate::{Address, Amount, BlockId, Hash, PublicKey, Receipt, StakeTable};
use pawl_finality::election::Handoff;
use pawl_finality::{inclusion::Resource, pivot_time::PivotChain};
pub use pawl_finality::{receipt_tables::FinalPosition, stake::Stake};
use pawl_store::{Batch, Store, StoreError, StoreResult};
pub use schema::restore_ledger;

use self::{
    candidate::Candidate,
    checkpoint_job::JobState,
    epoch_quota::load_quota,
    execution::{Changes, Executor, State},
    final_state::FinalState,
    latest::{BlockDependencies, BlockEffects, LatestState, TransferList},
};
use crate::{
    Genesis, Parameters, Transaction,
    dag::{BlockReader, Dag, DagExcerpt},
    fork_join::join_calls,
    key_hash::HashedAddress,
    probe_table::PREFETCH_COUNT,
    transaction::prefetch_transactions,
};

/// Upper bound on the memory of the latest state, by default: at least 5 million transfers. It is not
/// reserved: the standard load uses 5 MiB at its peak.
pub const LATEST_STATE_BYTES: usize = 1280 << 20;
/// The cache of final accounts may take as much again, up to this: at least 11 million accounts.
const MAX_CACHE_BYTES: usize = 1280 << 20;
/// A block is overdue for finality once its pivot time exceeds the delay by this much.
const OVERDUE_MARGIN: Duration = Duration::from_secs(60);

/// Which state a query reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateView {
    Final,
    Latest,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Copy, Default)]
pub struct Account {
    pub balance: Amount,
    pub nonce: u64,
}

/// The outcome of executing the blocks that a checkpoint at some pivot block would finalize.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutionSummary {
    pub block_count: u32,
    pub receipt_count: u32,
    pub receipts_root: Hash,
}

pub struct Ledger {
    final_state: FinalState,
    latest_state: LatestState,
    /// The last result of `execute`, with its pivot block, and with its rows if a job has encoded them.
    candidate: Option<(Hash, ExecutionSummary, Candidate, Option<Batch>)>,
    job_state: JobState,
    /// The pivot tip at the last `update_latest`, unless that was pending.
    tip: Option<BlockId>,
    /// Since the last `update_latest`.
    changes: LatestChanges,
    /// Increases whenever the latest state may change.
    revision: u64,
}

impl Ledger {
    /// Resumes from `store`, or writes the genesis state. No genesis stake is seated except
    /// `seated_keys`, the members of term 0. `latest_state_bytes` changes no result of execution.
    pub fn open(
        store: Arc<dyn Store>,
        genesis: &Genesis,
        seated_keys: &[PublicKey],
        latest_state_bytes: usize,
    ) -> StoreResult<Self> {
        Ok(Self {
            final_state: FinalState::open(
                store.clone(),
                genesis,
                seated_keys,
                latest_state_bytes.min(MAX_CACHE_BYTES),
            )?,
            latest_state: LatestState::open(store, latest_state_bytes)?,
            candidate: None,
            job_state: JobState::Idle,
            tip: None,
            changes: LatestChanges::default(),
            revision: 0,
        })
    }

    /// Reads the state that [`restore_ledger`] has left in `store`.
    pub fn reload_tables(
        &mut self,
        store: Arc<dyn Store>,
        latest_state_bytes: usize,
    ) -> StoreResult<()> {
        let (version, parameters) = (self.get_version(), *self.get_parameters());
        let genesis = Genesis { version, parameters, ..Genesis::default() };
        *self = Self {
            revision: self.revision + 1,
            ..Self::open(store, &genesis, &[], latest_state_bytes)?
        };
        Ok(())
    }

    /// Sets the version and the parameters that govern the next checkpoint.
    pub fn set_parameters(&mut self, version: u16, parameters: &Parameters) -> StoreResult<()> {
        if (version, parameters) == (self.final_state.get_version(), self.get_parameters()) {
            return Ok(());
        }
        // The latest state was executed under the old rules. It is invalidated first, so that a crash in
        // between repeats this call.
        self.latest_state.invalidate_blocks(&mut self.changes, 0, |_| Ok(false))?;
        (self.candidate, self.tip) = (None, None);
        self.revision += 1;
        self.final_state.set_parameters(version, parameters)
    }

    /// Executes, on the final state and without changing it, the epochs from the checkpoint to the
    /// live block `pivot`, which is within `Dag::limit_checkpoint`. The last result is cached.
    pub fn execute(&mut self, dag: &Dag, pivot: &Hash) -> StoreResult<ExecutionSummary> {
        if let Some((_, summary, ..)) = self.candidate.as_ref().filter(|cached| cached.0 == *pivot)
        {
            return Ok(*summary);
        }
        let execute_blocks = || Candidate::execute_blocks(&self.final_state, dag, pivot);
        let mut candidate = match self.latest_state.iter_effects(load_block_id(dag, pivot)?) {
            None => execute_blocks()?,
            Some(blocks) => {
                let candidate = Candidate::merge_effects(Some(dag), blocks.map(|it| &**it))?;
                debug_assert_eq!(candidate, execute_blocks()?);
                candidate
            }
        };
        let summary = candidate.compute_summary();
        self.candidate = Some((*pivot, summary, candidate, None));
        Ok(summary)
    }

    /// Makes the result of `execute(dag, pivot)` final, then applies `handoff` and returns the
    /// stake table that results. Called before `Dag::finalize`, with the same `batch`, which the
    /// caller writes before the next call.
    pub fn finalize(
        &mut self,
        dag: &Dag,
        checkpoint_height: u64,
        pivot: &Hash,
        handoff: Option<&Handoff>,
        batch: &mut Batch,
    ) -> StoreResult<Option<StakeTable>> {
        self.execute(dag, pivot)?;
        self.revision += 1;
        let Self { final_state, latest_state, changes, .. } = self;
        let (_, _, candidate, rows) = self.candidate.take().expect("execute caches its result");
        let pivot_id @ BlockId { height: pivot_height, .. } = load_block_id(dag, pivot)?;
        changes.has_new_checkpoint = true;
        // A checkpoint that repeats its pivot block (rule I5) leaves the latest state as it is.
        if *pivot != dag.get_checkpoint().hash && !latest_state.contains_epoch(pivot_id)? {
            changes.add_addresses(candidate.changes.accounts.get_entries().iter().map(|it| it.0));
            latest_state.invalidate_blocks(changes, 0, |block| {
                Ok(dag.get_ancestor(pivot, block.height)? == Some(block.hash))
            })?;
        }
        if handoff.is_none() {
            let mut prune_batch = Batch::default();
            let (applied, pruned) = join_calls(
                candidate.receipts.len(),
                || final_state.apply_checkpoint(checkpoint_height, (candidate, rows), None, batch),
                || latest_state.prune_epochs(changes, pivot_height, &mut prune_batch),
            );
            batch.writes.append(&mut prune_batch.writes);
            return applied.and(pruned).map(|()| None);
        }
        let effects =
            final_state.apply_checkpoint(checkpoint_height, (candidate, None), handoff, batch)?;
        changes.add_addresses(effects.release_owners.iter().copied());
        if let Some(height) = latest_state.find_altered_height(pivot_height + 1, &effects)? {
            latest_state.invalidate_blocks(changes, height, |block| Ok(block.height < height))?;
        }
        latest_state.prune_epochs(changes, pivot_height, batch)?;
        Ok(effects.stake_table)
    }

    /// Returns the budget of one slice of [`Self::update_latest`].
    pub(crate) fn create_budget(&self) -> Budget {
        self.latest_state.create_budget()
    }

    /// Returns whether the latest state ends at the pivot tip `tip`, and has followed the last checkpoint.
    pub fn is_current(&self, tip: BlockId) -> bool {
        self.tip == Some(tip) && !self.changes.has_new_checkpoint
    }

    fn get_overdue_time(&self) -> Duration {
        self.get_parameters().get_confirmation_delay() + OVERDUE_MARGIN
    }

    /// Returns what the next [`Self::update_latest`] reads of `dag`, with the blocks of its result and
    /// `side_blocks`. `None` if that is too much, or if blocks are overdue and so move to the store.
    pub(crate) fn create_excerpt(
        &self,
        dag: &Dag,
        side_blocks: &[Hash],
    ) -> StoreResult<Option<DagExcerpt>> {
        let Some((displaced, base_height)) = self.latest_state.list_displaced_blocks(dag)? else {
            return Ok(None);
        };
        if dag.get_oldest_pivot_time()? > Some(self.get_overdue_time()) {
            return Ok(None);
        }
        let blocks = displaced.iter().chain(&self.changes.undone_blocks).chain(side_blocks);
        dag.create_excerpt(base_height, blocks.copied(), self.get_overdue_time())
    }

    /// Brings the latest state in line with the pivot chain. `follow_accounts` gets the new values of
    /// the accounts of each executed block, on any thread. Returns what else has changed since the last
    /// result. O(1) if nothing has. It is pending if `budget` ends before the tip.
    pub(crate) fn update_latest(
        &mut self,
        dag: &dyn BlockReader,
        mut budget: Budget,
        mut follow_accounts: impl FnMut(&[(HashedAddress, Account)]) + Send,
    ) -> StoreResult<Poll<Option<LatestChanges>>> {
        let tip = dag.get_tip();
        if self.is_current(tip) {
            return Ok(Poll::Ready(None));
        }
        self.tip = None;
        self.revision += 1;
        let is_pivot = |block: BlockId| Ok(dag.get_pivot_hash(block.height)? == Some(block.hash));
        let Poll::Ready(executed) =
            self.latest_state.undo_blocks(&mut self.changes, &mut budget, is_pivot)?
        else {
            return Ok(Poll::Pending);
        };
        let overdue_time = self.get_overdue_time();
        for height in executed.unwrap_or(dag.get_checkpoint()).height + 1..=tip.height {
            if budget.is_exhausted() {
                self.changes.is_sliced = true;
                return Ok(Poll::Pending);
            }
            let hash = require_stored(dag.get_pivot_hash(height)?, "pivot block", height)?;
            let epoch = load_epoch(dag, &hash)?;
            let quota = load_quota(dag, &epoch, 0)?;
            for block_hash in epoch {
                let (effects, dependencies, skipped) =
                    self.execute_latest_block(dag, BlockId { height, hash }, block_hash, quota)?;
                let (transaction_count, accounts) =
                    (effects.transaction_hashes.len(), effects.accounts.clone());
                budget.charge_block(transaction_count + skipped.len());
                let push_block = || {
                    self.push_latest_block(effects, dependencies, &skipped)?;
                    self.latest_state.spill_blocks(dag, overdue_time)
                };
                join_calls(transaction_count, push_block, || follow_accounts(&accounts)).0?;
            }
        }
        self.tip = Some(tip);
        Ok(Poll::Ready(Some(mem::take(&mut self.changes))))
    }

    /// Executes the first `quota` transactions of the next block of the ledger order, without changing the
    /// latest state. Also returns the skipped ones.
    fn execute_latest_block(
        &self,
        dag: &dyn BlockReader,
        pivot: BlockId,
        block_hash: Hash,
        quota: usize,
    ) -> StoreResult<(BlockEffects, BlockDependencies, Vec<Transaction>)> {
        let body = load_body(dag, &block_hash)?;
        let mut executor = Executor::with_changes(self, Changes::with_capacity(2 * body.len()));
        let (mut effective, mut skipped) = (Vec::with_capacity(body.len()), Vec::new());
        let mut dependencies = BlockDependencies::default();
        let (executed, excess) = body.split_at(quota.min(body.len()));
        for transaction in iter_prefetched(self, executed) {
            let result = executor.try_apply(transaction)?;
            dependencies.add_transaction(transaction, result);
            match result {
                Ok(()) => effective.push(transaction),
                Err(_) => skipped.push(transaction.clone()),
            }
        }
        skipped.extend_from_slice(excess);
        let changes = executor.into_changes();
        let transaction_hashes = effective.iter().map(|it| it.get_hash()).collect();
        let transfers = TransferList::new(&effective, &changes);
        let accounts = changes.accounts.into_entries().into();
        let stakes = changes.stakes.into_values().collect();
        let has_only_transfers = body.iter().all(|it| it.get_body().action.is_transfer());
        let effects = BlockEffects {
            block_hash,
            pivot,
            has_only_transfers,
            transaction_hashes,
            accounts,
            stakes,
            transfers,
        };
        Ok((effects, dependencies, skipped))
    }

    fn push_latest_block(
        &mut self,
        effects: BlockEffects,
        dependencies: BlockDependencies,
        skipped: &[Transaction],
    ) -> StoreResult<()> {
        let block_hash = effects.block_hash;
        self.changes.effective_count += effects.transaction_hashes.len() as u64;
        self.latest_state.push_block(effects, dependencies);
        for transaction in self.latest_state.iter_with_mining_blocks(skipped) {
            if !self.has_taken_effect(&transaction.get_hash())? {
                self.changes.blocks_with_skips.push(block_hash);
                break;
            }
        }
        Ok(())
    }

    /// Yields `transactions`, and loads the mining blocks of the next ones into the CPU's cache.
    pub(crate) fn iter_with_mining_blocks<'a>(
        &'a self,
        transactions: &'a [Transaction],
    ) -> impl Iterator<Item = &'a Transaction> {
        self.latest_state.iter_with_mining_blocks(transactions)
    }

    /// Returns a read of final accounts that a busy node wants in memory. The caller runs it on any
    /// thread, and passes the result to [`Self::add_loaded_shard`]. No result of execution depends on it.
    pub fn poll_shard_loader(&mut self, now: Duration) -> Option<ShardLoader> {
        self.final_state.poll_shard_loader(now)
    }

    pub fn add_loaded_shard(&mut self, shard: StoreResult<LoadedShard>) -> StoreResult<()> {
        self.final_state.add_loaded_shard(shard)
    }

    /// Returns a number that differs after any change of the latest state.
    pub(crate) fn get_revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn get_state(&self, view: StateView) -> &dyn State {
        match view {
            StateView::Final => &self.final_state,
            StateView::Latest => self,
        }
    }

    /// Returns a reader that follows the store.
    pub fn get_final_reader(&self) -> &FinalReader {
        self.final_state.get_reader()
    }

    /// As [`FinalReader::scan_receipts`].
    pub fn scan_receipts(
        &self,
        height: u64,
        limit: usize,
    ) -> StoreResult<Vec<(u64, Vec<Receipt>)>> {
        self.get_final_reader().scan_receipts(height, limit)
    }

    pub fn get_account(&self, address: &Address, view: StateView) -> StoreResult<Account> {
        self.get_state(view).get_account(&(*address).into())
    }

    pub fn get_stake(&self, key: &PublicKey, view: StateView) -> StoreResult<Option<Stake>> {
        Ok(self.get_state(view).get_stake(key).cloned())
    }

    /// Returns the stakes of `owner`, in ascending order of `public_key`.
    pub fn get_stakes_of(&self, owner: &Address, view: StateView) -> StoreResult<Vec<Stake>> {
        let overlay = self.latest_state.iter_stakes().filter(|_| view == StateView::Latest);
        let stakes = self.final_state.iter_stakes().chain(overlay);
        let mut by_key = BTreeMap::new();
        for stake in stakes.filter(|stake| stake.owner == *owner) {
            by_key.insert(stake.public_key, stake.clone());
        }
        Ok(by_key.into_values().collect())
    }

    /// Returns the term at whose start an unlocked stake is free, if it is seated in no later term.
    pub fn compute_release_term(&self, stake: &Stake) -> Option<u64> {
        stake.compute_release_term(self.get_parameters().evidence_terms)
    }

    /// Returns the unfinalized block in which a transaction took effect.
    pub(crate) fn get_mining_block(&self, transaction_hash: &Hash) -> StoreResult<Option<Hash>> {
        self.latest_state.get_mining_block(transaction_hash)
    }

    pub(crate) fn has_taken_effect(&self, transaction_hash: &Hash) -> StoreResult<bool> {
        Ok(self.get_mining_block(transaction_hash)?.is_some()
            || self.get_final_reader().get_position(transaction_hash)?.is_some())
    }

    /// As [`Self::has_taken_effect`], but reads no index for a nonce that is still unused.
    pub(crate) fn is_effective(&self, transaction: &Transaction) -> StoreResult<bool> {
        let body = transaction.get_body();
        let is_unused = body.action.uses_nonce()
            && State::get_account(self, &transaction.get_sender())?.nonce <= body.nonce;
        Ok(!is_unused && self.has_taken_effect(&transaction.get_hash())?)
    }

    /// Returns what the pivot epoch at `height` consumes, if its effects are in memory.
    pub(crate) fn list_pivot_resources(
        &self,
        dag: &Dag,
        height: u64,
    ) -> StoreResult<Vec<Resource>> {
        let mut resources = Vec::new();
        for effects in self.latest_state.iter_epoch(height) {
            effects.visit_transactions(dag, |it| resources.push(it.get_body().get_resource()))?;
        }
        Ok(resources)
    }

    /// Returns whether a block is executed and not final.
    pub(crate) fn is_latest_block(&self, hash: &Hash) -> StoreResult<bool> {
        self.latest_state.contains_block(hash)
    }

    /// Returns up to `limit` unfinalized blocks that changed an account, newest first.
    pub(crate) fn list_blocks_of(&self, address: &Address, limit: usize) -> StoreResult<Vec<Hash>> {
        self.latest_state.list_blocks_of(&(*address).into(), limit)
    }

    /// Returns whether `transaction` would take effect as the next one after the latest state.
    pub(crate) fn can_take_effect(&self, transaction: &Transaction) -> StoreResult<bool> {
        Ok(Executor::new(self).check(transaction)?.is_ok())
    }
}

/// The latest state.
impl State for Ledger {
    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account> {
        let account = self.latest_state.get_account(address)?;
        account.map_or_else(|| self.final_state.get_account(address), Ok)
    }

    fn prefetch_accounts(&self, addresses: &[HashedAddress]) {
        self.latest_state.prefetch_accounts(addresses);
        self.final_state.prefetch_accounts(addresses);
    }

    fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.latest_state.get_stake(key).or_else(|| self.final_state.get_stake(key))
    }

    fn get_version(&self) -> u16 {
        self.final_state.get_version()
    }

    fn get_term(&self) -> u64 {
        self.final_state.get_term()
    }

    fn get_parameters(&self) -> &Parameters {
        self.final_state.get_parameters()
    }
}

/// Yields `transactions`, and loads the accounts of the next ones in `state` into the CPU's cache.
pub(crate) fn iter_prefetched<'a>(
    state: &'a dyn State,
    transactions: &'a [Transaction],
) -> impl Iterator<Item = &'a Transaction> {
    let prefetch_chunk = |chunk: &&[Transaction]| {
        prefetch_transactions(*chunk);
        let mut addresses = Vec::with_capacity(2 * chunk.len());
        for transaction in *chunk {
            addresses.push(transaction.get_sender());
            addresses.extend(transaction.get_recipient());
        }
        state.prefetch_accounts(&addresses);
    };
    transactions.chunks(PREFETCH_COUNT / 2).inspect(prefetch_chunk).flatten()
}

/// Turns the absence of something that the ledger's invariants guarantee into a store error.
pub(crate) fn require_stored<T>(
    value: Option<T>,
    name: &str,
    key: impl std::fmt::Display,
) -> StoreResult<T> {
    value.ok_or_else(|| StoreError::corrupt("the ledger", format!("{name} {key} is missing")))
}

pub(crate) fn load_epoch(dag: &dyn BlockReader, hash: &Hash) -> StoreResult<Vec<Hash>> {
    require_stored(dag.get_epoch(hash)?, "the epoch of block", hash)
}

fn load_block_id(dag: &Dag, hash: &Hash) -> StoreResult<BlockId> {
    let height = require_stored(dag.get_summary(hash)?, "block", hash)?.header.height;
    Ok(BlockId { height, hash: *hash })
}

pub(crate) fn load_body(dag: &dyn BlockReader, hash: &Hash) -> StoreResult<Arc<[Transaction]>> {
    require_stored(dag.get_body(hash)?, "the body of block", hash)
}
