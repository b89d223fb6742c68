//! Queries of transactions, which read the mempool and the ledger.

use pawl_certificate::{Address, Hash};
use pawl_store::StoreResult;

use super::{
    Mempool, TransactionIndex, TransactionState, pool::can_resume_stake, sender_queue::Entry,
};
use crate::{
    Transaction,
    ledger::{FinalPosition, Ledger, StateView, execution::Executor},
};

/// A search for a gap steps by this fraction of the distance that it has covered, and at least by 1.
const GAP_SEARCH_DIVISOR: u64 = 32;

/// Returns a nonce from `first_nonce` for which `is_used` fails, in a logarithmic number of calls. It
/// is the first such nonce if that is among the next 64, or if the used ones are consecutive.
fn find_unused_nonce(
    first_nonce: u64,
    is_used: impl Fn(u64) -> StoreResult<bool>,
) -> StoreResult<u64> {
    let (mut present, mut absent) = (first_nonce, first_nonce);
    while absent < u64::MAX && is_used(absent)? {
        let step = ((absent - first_nonce) / GAP_SEARCH_DIVISOR).max(1);
        (present, absent) = (absent, absent.saturating_add(step));
    }
    while absent - present > 1 {
        let middle = present.midpoint(absent);
        match is_used(middle)? {
            true => present = middle,
            false => absent = middle,
        }
    }
    Ok(absent)
}

impl Mempool {
    /// Returns the first nonce after the account's mined and consecutively pending transactions. If
    /// the next pending one is a stake transaction that cannot take effect, even after the pending
    /// transfers to the account, returns its nonce, so that a new transaction replaces it.
    pub fn get_next_nonce(&self, ledger: &Ledger, address: &Address) -> StoreResult<u64> {
        let nonce = ledger.get_account(address, StateView::Latest)?.nonce;
        let queue = self.pool.get_pending().get_queue(&(*address).into());
        if let Some(Entry { transaction, .. }) = queue.and_then(|queue| queue.get_entry(nonce))
            && !transaction.get_body().action.is_transfer()
            && !self.is_funding_pending(ledger, transaction)?
            && self.pool.is_sender_blocked(ledger, address)?
        {
            return Ok(nonce);
        }
        find_unused_nonce(queue.map_or(nonce, |queue| queue.find_gap(nonce)), |nonce| {
            Ok(queue.is_some_and(|queue| queue.get_entry(nonce).is_some())
                || self.pool.get_overflow_table().contains_nonce(address, nonce)?)
        })
    }

    /// Returns whether pending transfers to the sender of `transaction` will let it take effect.
    fn is_funding_pending(&self, ledger: &Ledger, transaction: &Transaction) -> StoreResult<bool> {
        let body = transaction.get_body();
        let Some(credit) = self.pool.get_pending().get_total_credit(&body.sender) else {
            return Ok(false);
        };
        let balance = ledger.get_account(&body.sender, StateView::Latest)?.balance;
        Ok(u128::from(body.action.get_debit().0) <= u128::from(balance.0) + credit
            && Executor::new(ledger).compute_stake(body).is_ok())
    }

    /// Returns the transaction with `hash` if it waits in the overflow table.
    pub fn load_overflow_transaction(&self, hash: &Hash) -> StoreResult<Option<Transaction>> {
        let Some((sender, nonce)) = self.pool.load_displacement(hash)? else { return Ok(None) };
        self.pool.get_overflow_table().load_transaction(&sender, nonce, hash)
    }

    /// Returns a handle that stays valid until [`Self::reload_tables`].
    pub fn get_index(&self) -> TransactionIndex {
        let pending = self.pool.get_pending().get_transactions().clone();
        TransactionIndex { pending, verifying: self.submissions.verifying.clone() }
    }

    /// Rule L17.
    pub fn get_transaction_state(
        &self,
        ledger: &Ledger,
        hash: &Hash,
    ) -> StoreResult<Option<TransactionState>> {
        if let Some(position) = ledger.get_final_reader().get_position(hash)? {
            let FinalPosition { checkpoint_height, receipt_index } = position;
            return Ok(Some(TransactionState::Final { checkpoint_height, receipt_index }));
        }
        if let Some(block_hash) = ledger.get_mining_block(hash)? {
            return Ok(Some(TransactionState::Mined { block_hash }));
        }
        if self.pool.get_pending().get_transactions().lock().find_by_hash(hash).is_some() {
            return Ok(Some(TransactionState::Pending));
        }
        let Some((sender, nonce)) = self.pool.load_displacement(hash)? else {
            let has_failed = if let Some(key) = self.pool.load_accused_key(hash)? {
                // Evidence against a released stake takes effect if the key is locked again.
                ledger.get_stake(&key, StateView::Final)?.is_some_and(|stake| stake.is_forfeited)
            } else if let Some((key, suspended_term)) = self.pool.load_resumption(hash)? {
                !can_resume_stake(ledger, &key, suspended_term)?
            } else {
                return Ok(None);
            };
            return Ok(Some(if has_failed {
                TransactionState::Failed
            } else {
                TransactionState::Pending
            }));
        };
        Ok(Some(match nonce < ledger.get_account(&sender, StateView::Final)?.nonce {
            true => TransactionState::Failed,
            false => TransactionState::Pending,
        }))
    }

    /// Returns the number of transactions that have entered the mempool since the start, other
    /// than those that a reorg has returned.
    pub fn count_insertions(&self) -> u64 {
        self.pool.get_pending().get_next_sequence() - self.recovered_count
            + self.earlier_insertion_count
    }

    /// Returns the number of transactions that have taken effect in the latest state since the start.
    pub fn count_executions(&self) -> u64 {
        self.effective_count
    }

    /// Returns the number of pending transactions that a block can take now.
    pub fn count_ready_transactions(&self) -> usize {
        self.pool.get_pending().count_ready_transactions()
    }

    /// Returns the number of transactions in the mempool and its overflow table.
    pub fn count_pending_transactions(&self) -> usize {
        self.pool.get_pending().count_transactions()
            + self.pool.get_overflow_table().count_rows() as usize
    }
}
