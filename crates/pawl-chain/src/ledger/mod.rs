//! The ledger: final state, its history, the disposable `latest` overlay and the mempool.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{Address, Amount, Hash, PublicKey, Receipt, SignatureScheme, StakeTable};
use pawl_store::{Batch, Store, StoreResult};

use crate::{
    Genesis, Transaction, TransactionError,
    dag::{BlockTemplate, Dag},
};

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

pub struct Ledger {}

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
        todo!()
    }

    /// Checks what makes a block's body invalid in every state: size, limits and signatures.
    /// Skips signatures that the mempool has verified.
    pub fn verify_body(&self, transactions: &[Transaction]) -> Result<(), TransactionError> {
        todo!()
    }

    /// Verifies the unknown transactions, in one batch, and admits them. One result per transaction.
    pub fn submit_transactions(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
    ) -> StoreResult<Vec<Result<Admission, TransactionError>>> {
        todo!()
    }

    /// Offers the mempool the transactions of a verified block that was just stored and is not about
    /// to be finalized, so that they are mined again if that block is never ordered.
    pub fn observe_body(&mut self, transactions: &[Transaction]) -> StoreResult<()> {
        todo!()
    }

    /// Brings the latest state and the mempool in line with the pivot chain. O(1) if the tip is
    /// unchanged. Called before `discard_dead_blocks` and before any use of the latest state.
    pub fn update_latest(&mut self, dag: &Dag) -> StoreResult<()> {
        todo!()
    }

    /// Returns the transactions for a block on `template`, within the limits of a body.
    pub fn select_transactions(
        &mut self,
        dag: &Dag,
        template: &BlockTemplate,
    ) -> StoreResult<Vec<Transaction>> {
        todo!()
    }

    /// Returns a pending or recently mined transaction whose hash starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: u64) -> Option<Transaction> {
        todo!()
    }

    /// Returns up to `limit` pending transactions that were also pending at the previous call, oldest
    /// first and in nonce order per sender. The caller relays them again every few seconds.
    pub fn collect_stale_transactions(&mut self, limit: usize) -> Vec<Transaction> {
        todo!()
    }

    /// Executes, on the final state and without changing it, the epochs from the checkpoint to the
    /// live block `pivot`, which is within `Dag::limit_checkpoint`. The last result is cached.
    pub fn execute(&mut self, dag: &Dag, pivot: &Hash) -> StoreResult<Execution> {
        todo!()
    }

    /// Makes the result of `execute(dag, pivot)` final, then applies `term_change` and returns the
    /// stake table that results. Called before `Dag::finalize`, with the same `batch`.
    pub fn finalize(
        &mut self,
        dag: &Dag,
        checkpoint_height: u64,
        pivot: &Hash,
        term_change: Option<&TermChange>,
        batch: &mut Batch,
    ) -> StoreResult<Option<StakeTable>> {
        todo!()
    }

    pub fn get_account(&self, address: &Address, view: StateView) -> StoreResult<Account> {
        todo!()
    }

    /// Returns the first nonce after the account's mined and consecutively pending transactions.
    pub fn get_next_nonce(&self, address: &Address) -> StoreResult<u64> {
        todo!()
    }

    pub fn get_stake(&self, key: &PublicKey, view: StateView) -> StoreResult<Option<Stake>> {
        todo!()
    }

    pub fn get_stakes_of(&self, owner: &Address, view: StateView) -> StoreResult<Vec<Stake>> {
        todo!()
    }

    /// Returns the term at whose start an unlocked stake is free, if it wins no further seat.
    pub fn compute_release_term(&self, stake: &Stake) -> Option<u64> {
        todo!()
    }

    /// Returns the transaction's state, with the transaction unless it is final or failed.
    pub fn get_transaction(
        &self,
        hash: &Hash,
    ) -> StoreResult<Option<(TransactionState, Option<Transaction>)>> {
        todo!()
    }

    /// Returns up to `limit` pending or mined transfers to `recipient`.
    pub fn get_unfinalized_transfers(
        &self,
        recipient: &Address,
        limit: usize,
    ) -> Vec<(TransactionState, Transaction)> {
        todo!()
    }

    /// Returns the receipts of the first `limit` checkpoints at or above `height` that have any.
    pub fn scan_receipts(
        &self,
        height: u64,
        limit: usize,
    ) -> StoreResult<Vec<(u64, Vec<Receipt>)>> {
        todo!()
    }

    pub fn count_pending_transactions(&self) -> usize {
        todo!()
    }
}
