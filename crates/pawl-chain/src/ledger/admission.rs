//! Which transactions from clients and peers enter the mempool. Rule L14.

use std::collections::HashMap;

use pawl_certificate::{Address, Amount, Hash};
use pawl_store::{Batch, StoreResult};

use super::{
    Account, Admission, Ledger, Origin,
    execution::{Executor, SkipReason, State},
    mempool::SenderQueue,
    transaction_queue::WaitingTransaction,
    verification::check_format,
};
use crate::{Transaction, TransactionBody, TransactionError};

/// Upper bound on the transactions that cost pairings in one submission.
const MAX_SUBMITTED_PAIRING_TRANSACTIONS: usize = 64;

type AdmissionResult = Result<Admission, TransactionError>;

fn refuse(reason: impl ToString) -> StoreResult<AdmissionResult> {
    Ok(Err(TransactionError::Inapplicable(reason.to_string())))
}

impl Ledger {
    /// Verifies the unknown transactions, in one batch, and admits them. One result per transaction.
    pub fn submit_transactions(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
    ) -> StoreResult<Vec<AdmissionResult>> {
        let mut results = Vec::with_capacity(transactions.len());
        let (mut indexes, mut unknown) = (Vec::new(), Vec::new());
        let (mut pairing_count, mut sender_counts) = (0, HashMap::new());
        for (index, transaction) in transactions.iter().enumerate() {
            let mut result = self.check_novelty(transaction)?;
            if result == Ok(Admission::Added) && transaction.get_body().action.needs_pairing() {
                pairing_count += 1;
                if pairing_count > MAX_SUBMITTED_PAIRING_TRANSACTIONS {
                    result = Err(TransactionError::MempoolFull);
                }
            }
            if result == Ok(Admission::Added)
                && self.is_too_distant(transaction, &mut sender_counts)?
            {
                result = Err(TransactionError::MempoolFull);
            }
            if result == Ok(Admission::Added) {
                indexes.push(index);
                unknown.push(transaction);
            }
            results.push(result);
        }

        let verdicts: Vec<_> = self.verify_signatures(&unknown).collect();
        let (mut batch, mut is_peer_at_fault) = (Batch::default(), false);
        for (index, verdict) in indexes.into_iter().zip(verdicts) {
            let transaction = &transactions[index];
            results[index] = match verdict {
                Ok(()) if is_peer_at_fault && transaction.get_body().action.needs_pairing() => {
                    refuse("it follows an invalid transaction from the same peer")?
                }
                Ok(()) => self.admit_transaction(transaction, &mut batch)?,
                Err(error) => Err(error),
            };
            is_peer_at_fault |= origin == Origin::Peer
                && matches!(results[index], Err(TransactionError::Invalid(_)));
        }
        if origin == Origin::Client {
            for transaction in transactions {
                if self.mempool.mark_stored(transaction) {
                    self.client_queue.push_back(&self.start_waiting(transaction), &mut batch);
                }
            }
        }
        self.write_batch(batch)?;
        Ok(results)
    }

    /// The checks that come before signatures, because they are cheaper. `Added` means that they pass.
    fn check_novelty(&self, transaction: &Transaction) -> StoreResult<AdmissionResult> {
        let (hash, body) = (transaction.get_hash(), transaction.get_body());
        if self.mempool.get_pending(&hash).is_some() {
            return Ok(Ok(Admission::Known));
        }
        if let Err(error) = check_format(transaction) {
            return Ok(Err(error));
        }
        let view = self.get_latest_view();
        let (actual, expected) = (body.nonce, view.get_account(&body.sender)?.nonce);
        let outcome = if body.action.uses_nonce() && actual < expected {
            Err(SkipReason::WrongNonce { actual, expected })
        } else {
            Executor::new(&view).compute_stake(body)
        };
        match outcome {
            Err(_) if self.has_taken_effect(&hash)? => Ok(Ok(Admission::Known)),
            Err(reason) => refuse(reason),
            Ok(_) if !body.action.uses_nonce() && self.mempool.get_rival(body).is_some() => {
                refuse("a transaction with the same effect is pending")
            }
            Ok(_) if self.mempool.is_full() => Ok(Err(TransactionError::MempoolFull)),
            Ok(_) => Ok(Ok(Admission::Added)),
        }
    }

    /// Returns whether `transaction` lacks capacity even after its sender's earlier transactions in
    /// the submission, which `sender_counts` counts. Such a retry then costs no signature check.
    fn is_too_distant(
        &self,
        transaction: &Transaction,
        sender_counts: &mut HashMap<Address, u64>,
    ) -> StoreResult<bool> {
        if !self.mempool.has_reached_limit(2) {
            return Ok(false);
        }
        let body = transaction.get_body();
        let account_nonce = self.get_latest_view().get_account(&body.sender)?.nonce;
        let earlier_count = sender_counts.entry(body.sender).or_default();
        let distance =
            self.mempool.compute_nonce_distance(body, account_nonce).saturating_sub(*earlier_count);
        let is_too_distant =
            distance > 0 && !self.mempool.has_capacity(&body.action, false, distance);
        *earlier_count += u64::from(!is_too_distant);
        Ok(is_too_distant)
    }

    fn admit_transaction(
        &mut self,
        transaction: &Transaction,
        batch: &mut Batch,
    ) -> StoreResult<AdmissionResult> {
        let body = transaction.get_body();
        let account = self.get_latest_view().get_account(&body.sender)?;
        let rival = self.mempool.get_rival(body).cloned();
        if let Some(rival) = &rival {
            if rival.get_hash() == transaction.get_hash() {
                return Ok(Ok(Admission::Known));
            }
            // Only a transaction that is next and cannot take effect may be replaced.
            if body.nonce != account.nonce || self.can_take_effect(rival)? {
                return refuse(format!(
                    "transaction {} conflicts and is pending",
                    rival.get_hash()
                ));
            }
        }
        // Pending transfers to the sender count, so a payment may follow its funding at once.
        let credit = self.mempool.get_total_credit(&body.sender).unwrap_or(0);
        let funds = u128::from(account.balance.0) + credit;
        let earlier_debit = self.get_predecessors(body).map_or(0, |queue| queue.total_debit);
        let available = funds.saturating_sub(earlier_debit);
        let amount = body.action.get_debit();
        if u128::from(amount.0) > available {
            let balance = Amount(available as u64);
            return refuse(SkipReason::InsufficientBalance { amount, balance });
        }
        if funds == 0 && body.action.is_transfer() {
            return refuse("the sender's balance is 0");
        }
        if let Some(rival) = &rival {
            if !self.can_take_effect(transaction)? {
                return refuse(format!("transaction {} has the same nonce", rival.get_hash()));
            }
        } else if !self.mempool.has_capacity(
            &body.action,
            self.is_ready(body, account),
            self.mempool.compute_nonce_distance(body, account.nonce),
        ) {
            return Ok(Err(TransactionError::MempoolFull));
        }
        // Pairings come last, because a peer can repeat a refused transaction without limit.
        if let Err(error) = self.verify_proofs(transaction) {
            return Ok(Err(error));
        }
        if let Some(rival) = rival {
            self.mempool.remove(&rival.get_hash());
            self.record_displacement(&rival, batch);
        }
        self.mempool.insert(self.start_waiting(transaction), account.nonce, false);
        Ok(Ok(Admission::Added))
    }

    /// Returns the sender's pending transactions, if `body` follows all of them. A transaction that
    /// closes a gap is not charged for its successors.
    fn get_predecessors(&self, body: &TransactionBody) -> Option<&SenderQueue> {
        let queue = self.mempool.get_queue(&body.sender);
        queue.filter(|queue| queue.entries.range(body.nonce..).next().is_none())
    }

    /// Returns whether `body` is certain to take effect after the sender's earlier transactions.
    pub(super) fn is_ready(&self, body: &TransactionBody, account: Account) -> bool {
        let next_nonce =
            self.mempool.get_queue(&body.sender).map_or(account.nonce, |queue| queue.next_nonce);
        let predecessors = self.get_predecessors(body);
        let (earlier_debit, stake_count) =
            predecessors.map_or((0, 0), |queue| (queue.total_debit, queue.stake_count));
        let debit = earlier_debit + u128::from(body.action.get_debit().0);
        let is_next =
            body.nonce == next_nonce && debit <= account.balance.0.into() && stake_count == 0;
        (is_next || !body.action.uses_nonce())
            && Executor::new(&self.get_latest_view()).compute_stake(body).is_ok()
    }

    /// Returns whether `transaction` would take effect as the next one after the latest state.
    pub(super) fn can_take_effect(&self, transaction: &Transaction) -> StoreResult<bool> {
        Ok(Executor::new(&self.get_latest_view()).check(transaction.get_body())?.is_ok())
    }

    pub(super) fn has_taken_effect(&self, hash: &Hash) -> StoreResult<bool> {
        Ok(self.latest_state.get_mining_block(hash)?.is_some()
            || self.final_state.get_position(hash)?.is_some())
    }

    pub(super) fn start_waiting(&self, transaction: &Transaction) -> WaitingTransaction {
        WaitingTransaction {
            transaction: transaction.clone(),
            arrival_height: self.get_tip_height(),
        }
    }
}
