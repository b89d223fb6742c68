//! The ledger: final state, its history, the disposable `latest` overlay and the mempool.

mod account_table;
mod admission;
mod buffered_table;
mod epoch_quota;
mod eviction;
mod execution;
mod final_state;
mod latest_state;
mod mempool;
mod mined_index;
mod overflow_table;
mod query;
mod recovery;
mod selection;
mod sender_queue;
mod stored_body;
mod transaction_queue;
mod transaction_set;
mod update;
mod verification;

use std::{collections::HashSet, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
pub use epoch_quota::MAX_EPOCH_TRANSACTIONS;
use pawl_certificate::{Address, Amount, BlockId, Hash, PublicKey, SignatureScheme, StakeTable};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table};
pub use verification::MAX_BLOCK_PAIRING_TRANSACTIONS;

use self::{
    final_state::FinalState,
    latest_state::{LatestState, LatestView},
    mempool::Mempool,
    overflow_table::{Cursor, OverflowTable},
    transaction_queue::TransactionQueue,
};
use crate::{Genesis, Transaction, dag::Dag};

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

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Stake {
    pub public_key: PublicKey,
    pub owner: Address,
    pub amount: Amount,
    /// The term in which `unlock_stake` took effect.
    pub unlocked_term: Option<u64>,
    /// The term in which the key signed nothing, until it resumes.
    pub suspended_term: Option<u64>,
    pub last_seated_term: Option<u64>,
    pub is_forfeited: bool,
}

/// The outcome of executing the blocks that a checkpoint at some pivot block would finalize.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Execution {
    pub block_count: u32,
    pub receipt_count: u32,
    pub receipts_root: Hash,
}

/// What the ledger is told with the last checkpoint of a term.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TermChange {
    /// The members of the term that starts.
    pub seated_keys: Vec<PublicKey>,
    /// The members of the term that ends which signed nothing in it.
    pub absent_keys: Vec<PublicKey>,
}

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
    /// Can never take effect, because another final transaction used its nonce.
    Failed,
}

/// The mempool's answer to a transaction that it does not refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// New to this node; the caller relays it.
    Added,
    /// Already pending, mined or final.
    Known,
}

/// Where a transaction came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A client of this node. Written to the store until it is final or failed, and reloaded at start.
    Client,
    Peer,
}

/// Memory limits of one node. They change no result of execution.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerLimits {
    /// Memory of pending transactions, which counts 500 bytes per transfer.
    pub mempool_bytes: usize,
    /// Rows of the latest state that are held in memory, at about 150 bytes each.
    pub latest_buffer_rows: usize,
    /// Rows of the final state that are held in memory while the node follows the tip.
    pub final_buffer_rows: usize,
}

impl Default for LedgerLimits {
    fn default() -> Self {
        Self { mempool_bytes: 64 << 20, latest_buffer_rows: 40_000, final_buffer_rows: 1024 }
    }
}

/// Factor on `final_buffer_rows` during bulk sync, where throughput counts and latency does not.
const SYNC_BUFFER_FACTOR: usize = 64;

pub struct Ledger {
    store: Arc<dyn Store>,
    scheme: Arc<dyn SignatureScheme>,
    chain_id: Hash,
    limits: LedgerLimits,
    final_state: FinalState,
    latest_state: LatestState,
    mempool: Mempool,
    client_queue: TransactionQueue,
    /// Transactions that entered `client_queue` while they were mined, since the last checkpoint.
    stored_mined_hashes: HashSet<Hash>,
    /// Entries of `client_queue` below this sequence number have not been reloaded since the start.
    reload_end: u64,
    overflow_table: OverflowTable,
    /// Where the rotation over `overflow_table` continues.
    overflow_cursor: Cursor,
    /// Moved from `overflow_table` to the mempool, and not yet relayed.
    restored_transactions: Vec<Transaction>,
    /// Checkpoints finalized since the last `update_latest`.
    new_checkpoint_count: u64,
    /// The pivot tip at the last `update_latest`.
    tip: Option<BlockId>,
    /// The mempool's next sequence number at the last `collect_stale_transactions`.
    stale_sequence: u64,
    /// The sequence number at which the rotation over blocked transactions continues.
    relay_sequence: u64,
}

impl Ledger {
    /// Resumes from `store`, or writes the genesis state in one batch. No genesis stake is seated
    /// except `seated_keys`, the members of term 0.
    pub fn open(
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        genesis: &Genesis,
        chain_id: Hash,
        seated_keys: &[PublicKey],
    ) -> StoreResult<Self> {
        let limits = LedgerLimits::default();
        Self::open_with_limits(store, scheme, genesis, chain_id, seated_keys, limits)
    }

    /// Like [`Self::open`], with other memory limits.
    pub fn open_with_limits(
        store: Arc<dyn Store>,
        scheme: Arc<dyn SignatureScheme>,
        genesis: &Genesis,
        chain_id: Hash,
        seated_keys: &[PublicKey],
        limits: LedgerLimits,
    ) -> StoreResult<Self> {
        let client_queue = TransactionQueue::open(store.clone(), Table::ClientTransactions)?;
        Ok(Self {
            final_state: FinalState::open(store.clone(), genesis, seated_keys)?,
            latest_state: LatestState::open(store.clone(), limits.latest_buffer_rows)?,
            mempool: Mempool::new(limits.mempool_bytes),
            reload_end: client_queue.get_range().end,
            stored_mined_hashes: HashSet::new(),
            client_queue,
            overflow_table: OverflowTable::open(store.clone())?,
            overflow_cursor: Cursor::default(),
            restored_transactions: Vec::new(),
            new_checkpoint_count: 0,
            tip: None,
            stale_sequence: 0,
            relay_sequence: 0,
            store,
            scheme,
            chain_id,
            limits,
        })
    }

    /// Executes, on the final state and without changing it, the epochs from the checkpoint to the
    /// live block `pivot`, which is within `Dag::limit_checkpoint`. The last result is cached.
    pub fn execute(&mut self, dag: &Dag, pivot: &Hash) -> StoreResult<Execution> {
        self.final_state.execute(dag, pivot)
    }

    /// Makes the result of `execute(dag, pivot)` final, then applies `term_change` and returns the
    /// stake table that results. Called before `Dag::finalize`, with the same `batch`, which the
    /// caller writes before the next call.
    pub fn finalize(
        &mut self,
        dag: &Dag,
        checkpoint_height: u64,
        pivot: &Hash,
        term_change: Option<&TermChange>,
        batch: &mut Batch,
    ) -> StoreResult<Option<StakeTable>> {
        self.final_state.flush_above(self.limits.final_buffer_rows * SYNC_BUFFER_FACTOR)?;
        self.new_checkpoint_count += 1;
        self.final_state.finalize(dag, checkpoint_height, pivot, batch)?;
        let table = term_change.map(|change| self.final_state.start_term(change, batch));
        self.final_state.flush_if_needed(batch);
        table.transpose()
    }

    fn get_latest_view(&self) -> LatestView<'_> {
        self.latest_state.get_view(&self.final_state)
    }

    fn get_tip_height(&self) -> u64 {
        self.tip.map_or(0, |tip| tip.height)
    }

    fn write_batch(&self, batch: Batch) -> StoreResult<()> {
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }
}

/// Turns the absence of something that the ledger's invariants guarantee into a storage failure.
fn require_stored<T>(value: Option<T>, name: &str, key: impl std::fmt::Display) -> StoreResult<T> {
    value.ok_or_else(|| StoreError::corrupt("the ledger", format!("{name} {key} is missing")))
}

fn load_epoch(dag: &Dag, hash: &Hash) -> StoreResult<Vec<Hash>> {
    require_stored(dag.get_epoch(hash)?, "the epoch of block", hash)
}
