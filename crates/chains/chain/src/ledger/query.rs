//! Queries of accounts, stake, transactions and receipts.

use std::collections::{BTreeMap, HashSet};

use pawl_certificate::{Address, Hash, PublicKey, Receipt};
use pawl_store::{StoreResult, Table};

use super::{
    Account, Ledger, Stake, StateView, TransactionState, execution::State,
    final_state::FinalPosition, sender_queue::Entry, stored_body::stream_body,
};
use crate::{Action, Transaction, dag::Dag};

/// Upper bounds on what one search for unfinalized transfers reads.
const MAX_SEARCHED_BLOCKS: usize = 1024;
const MAX_SEARCHED_TRANSACTIONS: usize = 32_768;

impl Ledger {
    pub fn get_account(&self, address: &Address, view: StateView) -> StoreResult<Account> {
        match view {
            StateView::Final => self.final_state.get_account(address),
            StateView::Latest => self.get_latest_view().get_account(address),
        }
    }

    /// Returns the first nonce after the account's mined and consecutively pending transactions. If
    /// the next pending one is a stake transaction that cannot take effect, returns its nonce, so that
    /// a new transaction replaces it.
    pub fn get_next_nonce(&self, address: &Address) -> StoreResult<u64> {
        let nonce = self.get_account(address, StateView::Latest)?.nonce;
        let queue = self.mempool.get_queue(address);
        if let Some(Entry { transaction, .. }) = queue.and_then(|queue| queue.get_entry(nonce))
            && !transaction.get_body().action.is_transfer()
            && !self.can_take_effect(transaction)?
        {
            return Ok(nonce);
        }
        let nonce = queue.map_or(nonce, |queue| queue.find_gap(nonce));
        let nonce = self.overflow_table.find_gap(address, nonce)?;
        Ok(queue.map_or(nonce, |queue| queue.find_gap(nonce)))
    }

    pub fn get_stake(&self, key: &PublicKey, view: StateView) -> StoreResult<Option<Stake>> {
        Ok(match view {
            StateView::Final => self.final_state.get_stake(key).cloned(),
            StateView::Latest => self.get_latest_view().get_stake(key).cloned(),
        })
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
        stake.compute_release_term(self.final_state.get_parameters().evidence_terms)
    }

    /// Returns a pending or recently mined transaction whose hash starts with `short_id`, big-endian.
    pub fn find_by_short_id(&self, short_id: u64) -> Option<Transaction> {
        self.mempool.find_by_short_id(short_id).cloned()
    }

    /// Returns the transaction's state, with the transaction if it is pending or recently mined.
    /// Rule L17.
    pub fn get_transaction(
        &self,
        hash: &Hash,
    ) -> StoreResult<Option<(TransactionState, Option<Transaction>)>> {
        if let Some(position) = self.final_state.get_position(hash)? {
            let FinalPosition { checkpoint_height, receipt_index } = position;
            return Ok(Some((TransactionState::Final { checkpoint_height, receipt_index }, None)));
        }
        let transaction = self.mempool.get_verified(hash).cloned();
        if let Some(block_hash) = self.latest_state.get_mining_block(hash)? {
            return Ok(Some((TransactionState::Mined { block_hash }, transaction)));
        }
        if self.mempool.get_pending(hash).is_some() {
            return Ok(Some((TransactionState::Pending, transaction)));
        }
        let displaced = self.store.load::<(Address, u64)>(Table::DisplacedTransactions, &hash.0)?;
        let Some((sender, nonce)) = displaced else { return Ok(None) };
        Ok(Some(match nonce < self.final_state.get_account(&sender)?.nonce {
            true => (TransactionState::Failed, None),
            false => (TransactionState::Pending, transaction),
        }))
    }

    /// Returns up to `limit` pending or mined transfers to `recipient`: the pending ones, then those
    /// of the newest blocks that changed its account.
    pub fn get_unfinalized_transfers(
        &self,
        dag: &Dag,
        recipient: &Address,
        limit: usize,
    ) -> StoreResult<Vec<(TransactionState, Transaction)>> {
        let is_match = |transaction: &&Transaction| {
            let action = &transaction.get_body().action;
            matches!(action, Action::Transfer { recipient: address, .. } if address == recipient)
        };
        let mut transfers = Vec::new();
        if self.mempool.get_total_credit(recipient).is_some() {
            let entries = self.mempool.iter_sorted_entries();
            let pending = entries.map(|entry| &entry.transaction).filter(is_match).take(limit);
            transfers.extend(pending.map(|pending| (TransactionState::Pending, pending.clone())));
        }
        let (mut searched_count, mut listed_hashes) = (0, HashSet::new());
        for block_hash in self.latest_state.list_blocks_of(recipient, MAX_SEARCHED_BLOCKS)? {
            if transfers.len() >= limit || searched_count >= MAX_SEARCHED_TRANSACTIONS {
                break;
            }
            let body = stream_body(dag, &block_hash)?.collect::<StoreResult<Vec<_>>>()?;
            searched_count += body.len();
            for transaction in body.iter().rev().filter(is_match) {
                let hash = transaction.get_hash();
                if self.latest_state.get_mining_block(&hash)? == Some(block_hash)
                    && listed_hashes.insert(hash)
                {
                    transfers.push((TransactionState::Mined { block_hash }, transaction.clone()));
                }
            }
        }
        transfers.truncate(limit);
        Ok(transfers)
    }

    /// Returns the receipts of the first `limit` checkpoints at or above `height` that have any.
    pub fn scan_receipts(
        &self,
        height: u64,
        limit: usize,
    ) -> StoreResult<Vec<(u64, Vec<Receipt>)>> {
        self.final_state.scan_receipts(height, limit)
    }

    /// Returns the number of transactions in the mempool and its overflow table.
    pub fn count_pending_transactions(&self) -> usize {
        self.mempool.count_transactions() + self.overflow_table.count_rows() as usize
    }
}
