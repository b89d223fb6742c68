//! The mempool: verified transactions that have not taken effect in the latest state.

mod admission;
mod age_priority;
mod client_limit;
mod client_queue;
mod eviction;
mod exclusion;
mod expiry;
mod gap_buffer;
mod index;
mod listing;
mod overflow_table;
mod pending_set;
mod pool;
mod query;
mod rebroadcast;
mod recipient_index;
mod recovery_queue;
mod refusal_cache;
mod reservation;
mod selection;
mod sender_queue;
mod sharding;
mod storage_limit;
mod submission;
mod transfer_search;

use std::{mem, sync::Arc, task::Poll, time::Duration};

pub use client_limit::ClientLoad;
pub use index::TransactionIndex;
use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreResult};
pub use refusal_cache::RefusalCache;
pub use selection::BlockPlan;
pub use sharding::{MinerIdentity, SelectionLimits};
pub use submission::{AdmissionResult, NEW_TRANSFER_COST, Submission, VerifiedSubmission};
pub use transfer_search::TransferSearch;

use self::{
    age_priority::DisplacedSequences, pool::Pool, rebroadcast::RebroadcastCursor,
    recovery_queue::RecoveryQueue, sharding::Sharding, submission::SubmissionTracker,
};
use crate::{
    Transaction,
    dag::{BlockReader, Dag, DagExcerpt},
    ledger::{Budget, LatestChanges, Ledger},
    verifier::VerifiedBody,
};

/// The memory that a node gives pending transactions, which count 500 bytes per transfer.
pub const MEMPOOL_BYTES: usize = 64 << 20;
/// No larger transaction is held or relayed. Only evidence whose checkpoint could never be certified
/// is larger. One of this size fits the smallest block, and 1,024 fit one frame.
pub const MAX_PENDING_TRANSACTION_BYTES: usize = 4000;
/// A slice of recovery loads no further body once it has recovered this many transactions.
pub const RECOVERY_SLICE_TRANSACTIONS: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionState {
    Pending,
    /// Took effect in the latest state.
    Mined {
        block_hash: Hash,
    },
    /// Took effect in the final state. Only a transfer has a receipt.
    Final {
        checkpoint_height: u64,
        receipt_index: Option<u32>,
    },
    /// Can never take effect, because the final state has used its nonce or ended its purpose.
    Failed,
}

/// The mempool's answer to a transaction that it does not refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// New to this node; the caller relays it.
    Added,
    /// Already pending, mined or final; or from a peer, and already being verified or without effect.
    Known,
}

/// Where a transaction came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A client of this node. Written to the store until it is final or failed, and reloaded at start.
    Client,
    Peer,
}

pub struct Mempool {
    pool: Pool,
    submissions: SubmissionTracker,
    sharding: Sharding,
    displaced_sequences: DisplacedSequences,
    rebroadcast: RebroadcastCursor,
    /// Whether the transactions of the side branches have been recovered since the start.
    has_recovered_branches: bool,
    /// The insertions that a reorg has repeated.
    recovered_count: u64,
    /// The insertions before [`Self::reload_tables`].
    earlier_insertion_count: u64,
    /// The most transactions that have been in effect in the latest state, and how many fewer are now.
    effective_count: u64,
    undone_count: u64,
    /// The remaining work of an incomplete update.
    recovery_queue: Option<RecoveryQueue>,
    /// The transactions whose nonces the executed blocks of an incomplete update have used.
    removed_transactions: Vec<Transaction>,
}

impl Mempool {
    /// Opens the tables of the mempool in `store`. Pending transactions get `byte_limit` of memory.
    pub fn open(store: Arc<dyn Store>, byte_limit: usize) -> StoreResult<Self> {
        Ok(Self {
            pool: Pool::open(store, byte_limit)?,
            submissions: SubmissionTracker::default(),
            sharding: Sharding::default(),
            displaced_sequences: DisplacedSequences::default(),
            rebroadcast: RebroadcastCursor::default(),
            has_recovered_branches: false,
            recovered_count: 0,
            earlier_insertion_count: 0,
            effective_count: 0,
            undone_count: 0,
            recovery_queue: None,
            removed_transactions: Vec::new(),
        })
    }

    /// Starts again from the tables, as after a restart, but keeps the submissions that are being verified.
    pub fn reload_tables(&mut self, store: Arc<dyn Store>, byte_limit: usize) -> StoreResult<()> {
        let earlier_insertion_count = self.count_insertions();
        let submissions = std::mem::take(&mut self.submissions);
        *self = Self {
            submissions,
            earlier_insertion_count,
            effective_count: self.effective_count,
            ..Self::open(store, byte_limit)?
        };
        Ok(())
    }

    /// Brings the latest state of `ledger`, and then the mempool, in line with the pivot chain. O(1)
    /// if that is unchanged. Called before `Dag::discard_dead_blocks` and before any use of the
    /// latest state. Rules L13 and L15.
    pub fn update(&mut self, dag: &dyn BlockReader, ledger: &mut Ledger) -> StoreResult<()> {
        self.update_with_limit(dag, ledger, (Budget::UNLIMITED, usize::MAX))
    }

    /// As [`Self::update`], but undoes and executes only one slice of blocks, and recovers bodies and reloads
    /// the client queue only up to [`RECOVERY_SLICE_TRANSACTIONS`]. The caller repeats it while
    /// [`Self::is_recovering`] holds.
    pub fn update_slice(&mut self, dag: &dyn BlockReader, ledger: &mut Ledger) -> StoreResult<()> {
        self.update_with_limit(dag, ledger, (ledger.create_budget(), RECOVERY_SLICE_TRANSACTIONS))
    }

    /// Returns what the next [`Self::update`] and a selection with `plan` read of `dag`, so that they can run on
    /// another thread. `None` if they need `dag` itself: after a start, or for too many blocks.
    pub fn create_excerpt(
        &self,
        dag: &Dag,
        ledger: &Ledger,
        plan: Option<&BlockPlan>,
    ) -> StoreResult<Option<DagExcerpt>> {
        if !self.has_recovered_branches || self.is_recovering() {
            return Ok(None);
        }
        ledger.create_excerpt(dag, plan.map_or(&[], |plan| &plan.merged_blocks))
    }

    /// Returns whether an update is incomplete. If so, the mempool lacks transactions, so it must not
    /// answer a client, and no body may be discarded.
    pub fn is_recovering(&self) -> bool {
        self.recovery_queue.is_some()
    }

    fn update_with_limit(
        &mut self,
        dag: &dyn BlockReader,
        ledger: &mut Ledger,
        (budget, transaction_limit): (Budget, usize),
    ) -> StoreResult<()> {
        self.sharding.advance_time(dag.get_time(), self.pool.get_pending().get_next_sequence());
        self.displaced_sequences.advance_time(dag.get_time());
        let Self { pool, removed_transactions: removed, .. } = self;
        match ledger.update_latest(dag, budget, |it| pool.set_accounts(it, removed))? {
            Poll::Pending => {
                self.recovery_queue.get_or_insert_default();
                return Ok(());
            }
            Poll::Ready(Some(changes)) => self.apply_changes(dag, ledger, &changes)?,
            Poll::Ready(None) => {}
        }
        if let Some(queue) = &mut self.recovery_queue {
            let mut transaction_count = 0;
            while transaction_count < transaction_limit
                && let Some(hash) = queue.pop_block()
            {
                let body = dag.get_body(&hash)?.unwrap_or_default();
                let first_sequence = self.pool.get_pending().get_next_sequence();
                self.pool.recover_body(ledger, &body)?;
                let pending = self.pool.get_pending_mut();
                self.displaced_sequences.restore_sequences(pending, &body, first_sequence);
                self.recovered_count +=
                    self.pool.get_pending().get_next_sequence() - first_sequence;
                transaction_count += body.len();
            }
            while transaction_count < transaction_limit && self.pool.is_reloading() {
                transaction_count += self.pool.reload_client_transactions(ledger)?;
            }
            if !queue.is_empty() || self.pool.is_reloading() {
                return Ok(());
            }
            self.pool.rebalance_capacity(ledger, queue.is_expiry_due)?;
        }
        if self.recovery_queue.take().is_some_and(|queue| queue.has_new_checkpoint) {
            self.pool.prune_client_queue(ledger)?;
        }
        Ok(())
    }

    fn apply_changes(
        &mut self,
        dag: &dyn BlockReader,
        ledger: &Ledger,
        changes: &LatestChanges,
    ) -> StoreResult<()> {
        let removed = mem::take(&mut self.removed_transactions);
        let undone_count = self.undone_count + changes.undone_count;
        self.effective_count += changes.effective_count.saturating_sub(undone_count);
        self.undone_count = if changes.is_sliced {
            0
        } else {
            undone_count.saturating_sub(changes.effective_count)
        };
        let queue = self.recovery_queue.get_or_insert_default();
        queue.has_new_checkpoint |= changes.has_new_checkpoint;
        queue.is_expiry_due |= self.pool.set_tip(dag.get_time(), dag.get_tip());
        self.pool.remove_inapplicable_transactions(ledger, changes.get_addresses(), removed)?;
        let mut blocks = Vec::new();
        for hash in changes.undone_blocks.iter().rev() {
            if !ledger.is_latest_block(hash)? {
                blocks.push(*hash);
            }
        }
        blocks.extend(&changes.blocks_with_skips);
        if !mem::replace(&mut self.has_recovered_branches, true) {
            // The mempool of the previous process held the transactions of the side branches.
            blocks.extend(dag.list_mergeable_blocks()?);
        }
        blocks.into_iter().try_for_each(|hash| queue.push_block(dag, hash))
    }

    /// Makes every check except those of signatures, so that a refused transaction costs none. Rule L14.
    ///
    /// With `load`, a new transaction is refused if its sender has used its share of the backlog. Rule S11.
    pub fn prepare_submission(
        &mut self,
        ledger: &Ledger,
        transactions: &[Transaction],
        origin: Origin,
        load: Option<ClientLoad>,
    ) -> StoreResult<Submission> {
        let load = load.map(|load| (load, self.sharding.find_overdue_sequence(load.now)));
        self.submissions.prepare_submission(&mut self.pool, ledger, transactions, origin, load)
    }

    /// Admits the valid transactions that are still admissible. Returns one result for each
    /// transaction that was passed to [`Self::prepare_submission`].
    pub fn complete_submission(
        &mut self,
        ledger: &Ledger,
        submission: VerifiedSubmission,
    ) -> StoreResult<Vec<AdmissionResult>> {
        self.submissions.complete_submission(&mut self.pool, ledger, submission)
    }

    /// Takes the transactions of a block that was just stored and is not about to be finalized, so
    /// that they are mined again if that block is never ordered.
    pub fn observe_body(&mut self, ledger: &Ledger, body: &VerifiedBody) -> StoreResult<()> {
        self.pool.recover_body(ledger, body.get_transactions())
    }

    /// Restricts new blocks while this node is saturated. Rule S11.
    pub fn set_selection_limits(&mut self, now: Duration, limits: SelectionLimits) {
        self.sharding.advance_time(now, self.pool.get_pending().get_next_sequence());
        self.sharding.set_limits(limits);
    }

    /// Returns the transactions for the block of `plan`, within the limits of a body. Rule L16.
    pub fn select_transactions(
        &mut self,
        dag: &dyn BlockReader,
        ledger: &mut Ledger,
        plan: &BlockPlan,
    ) -> StoreResult<Vec<Transaction>> {
        self.update(dag, ledger)?;
        let filter = self.sharding.create_filter(dag, plan, self.count_ready_transactions());
        let pending = self.pool.get_pending();
        selection::select_transactions(pending, dag, ledger, &plan.merged_blocks, &filter)
    }

    /// Returns the transactions that have moved from the overflow table to memory since the last
    /// call. The caller relays them, because its peers have evicted or refused them too.
    pub fn take_restored_transactions(&mut self) -> Vec<Transaction> {
        self.pool.take_restored_transactions()
    }

    /// Returns up to `limit` transactions that were also pending at the previous call: the ready ones
    /// by rank, then the others in rotation. The caller relays them again every few seconds.
    pub fn collect_stale_transactions(&mut self, limit: usize) -> Vec<Transaction> {
        self.rebroadcast.collect_stale_transactions(self.pool.get_pending(), limit)
    }

    /// As [`Self::collect_stale_transactions`], of any age. The caller sends them on a new link.
    pub fn collect_pending_transactions(&mut self, limit: usize) -> Vec<Transaction> {
        self.rebroadcast.collect_transactions(self.pool.get_pending(), u64::MAX, limit)
    }
}

fn write_batch(store: &dyn Store, batch: Batch) -> StoreResult<()> {
    if batch.writes.is_empty() { Ok(()) } else { store.write(batch) }
}
