//! Finds the unfinalized transfers to an address in three steps, so that bodies are read on any thread.

use std::collections::HashSet;

use pawl_certificate::{Address, Hash};
use pawl_store::StoreResult;

use super::{Mempool, TransactionState};
use crate::{Action, Transaction, dag::DagReader, ledger::Ledger};

/// Upper bounds on what one search reads.
const MAX_SEARCHED_BLOCKS: usize = 1024;
const MAX_SEARCHED_TRANSACTIONS: usize = 32_768;
/// Upper bound on the transfers whose state one search looks up.
const MAX_CANDIDATES: usize = 2048;

pub struct TransferSearch {
    recipient: Address,
    /// The newest blocks that changed the recipient's account, and whose bodies are not read yet.
    block_hashes: Vec<Hash>,
    candidates: Vec<Transaction>,
    candidate_hashes: HashSet<Hash>,
}

impl TransferSearch {
    /// Finds the pending transfers and the blocks to read.
    pub fn new(mempool: &Mempool, ledger: &Ledger, recipient: Address) -> StoreResult<Self> {
        let block_hashes = ledger.list_blocks_of(&recipient, MAX_SEARCHED_BLOCKS)?;
        let mut search = Self {
            recipient,
            block_hashes,
            candidates: Vec::new(),
            candidate_hashes: HashSet::new(),
        };
        let pending = Vec::from_iter(mempool.pool.get_pending().iter_transfers_to(&recipient));
        search.add_candidates(pending.iter());
        search.candidates.sort_unstable_by_key(|it| (it.get_body().sender, it.get_body().nonce));
        Ok(search)
    }

    /// Returns whether the later steps would find nothing.
    pub fn is_empty(&self) -> bool {
        self.block_hashes.is_empty() && self.candidates.is_empty()
    }

    /// Finds the mined transfers. `dag` may be newer than this search, and lack its blocks.
    pub fn read_bodies(mut self, dag: &DagReader) -> StoreResult<Self> {
        let mut searched_count = 0;
        for block_hash in std::mem::take(&mut self.block_hashes) {
            if self.candidates.len() == MAX_CANDIDATES
                || searched_count >= MAX_SEARCHED_TRANSACTIONS
            {
                break;
            }
            let body = dag.find_body(&block_hash)?.unwrap_or_default();
            searched_count += body.len();
            self.add_candidates(body.iter().rev());
        }
        Ok(self)
    }

    /// Returns up to `limit` of the transfers found that are still pending or mined.
    pub fn list_transfers(
        self,
        mempool: &Mempool,
        ledger: &Ledger,
        limit: usize,
    ) -> StoreResult<Vec<(TransactionState, Transaction)>> {
        let add_state = |transaction: Transaction| {
            let state = mempool.get_transaction_state(ledger, &transaction.get_hash());
            match state.transpose()? {
                Ok(TransactionState::Final { .. } | TransactionState::Failed) => None,
                state => Some(state.map(|state| (state, transaction))),
            }
        };
        self.candidates.into_iter().filter_map(add_state).take(limit).collect()
    }

    fn add_candidates<'a>(&mut self, transactions: impl Iterator<Item = &'a Transaction>) {
        let is_new_match = |transaction: &&Transaction| {
            let action = &transaction.get_body().action;
            matches!(action, Action::Transfer { recipient, .. } if *recipient == self.recipient)
                && self.candidate_hashes.insert(transaction.get_hash())
        };
        let remaining_count = MAX_CANDIDATES - self.candidates.len();
        self.candidates.extend(transactions.filter(is_new_match).take(remaining_count).cloned());
    }
}
