//! Which transactions from clients and peers enter the mempool. Rule L14.

use std::{collections::HashMap, time::Duration};

use pawl_certificate::{Address, Amount, Hash};
use pawl_store::{Batch, StoreResult};

use super::{
    Account, Admission, Ledger, Origin,
    eviction::Priority,
    execution::{Executor, SkipReason, State},
    sender_queue::{SenderQueue, compute_rank},
    transaction_queue::WaitingTransaction,
    verification::check_format,
};
use crate::{Action, Transaction, TransactionBody, TransactionError};

/// Upper bound on the transactions that cost pairings in one submission.
const MAX_SUBMITTED_PAIRING_TRANSACTIONS: usize = 64;
/// Upper bound on the mined transactions that clients add to the client queue between two checkpoints.
const MAX_STORED_MINED_HASHES: usize = 4096;

type AdmissionResult = Result<Admission, TransactionError>;

fn refuse<T>(reason: impl ToString) -> StoreResult<Result<T, TransactionError>> {
    Ok(Err(TransactionError::Inapplicable(reason.to_string())))
}

/// What the earlier transactions of a submission do for an account, if their signatures are valid.
#[derive(Clone, Copy, Default)]
struct Prospect {
    next_nonce: u64,
    credit: u128,
}

/// How a transaction that passes the checks enters the mempool.
struct Placement {
    account: Account,
    priority: Priority,
    /// The pending transaction that it replaces.
    rival: Option<Transaction>,
}

impl Ledger {
    /// Returns an upper estimate of the time that [`Self::submit_transactions`] takes.
    pub fn estimate_admission_cost(&self, transactions: &[Transaction]) -> Duration {
        let is_unknown = |it: &&Transaction| self.mempool.get_verified(&it.get_hash()).is_none();
        let get_cost = |it: &Transaction| match it.get_body().action.needs_pairing() {
            true => Duration::from_millis(2),
            false => Duration::from_micros(20),
        };
        transactions.iter().filter(is_unknown).map(get_cost).sum()
    }

    /// Verifies the admissible transactions, in one batch, and admits them. One result per transaction.
    pub fn submit_transactions(
        &mut self,
        transactions: &[Transaction],
        origin: Origin,
    ) -> StoreResult<Vec<AdmissionResult>> {
        let mut results = Vec::with_capacity(transactions.len());
        let (mut indexes, mut unknown) = (Vec::new(), Vec::new());
        let (mut batch, mut pairing_count, mut prospects) = (Batch::default(), 0, HashMap::new());
        // A peer can repeat a refused transaction without limit, so signatures come after these checks.
        for (index, transaction) in transactions.iter().enumerate() {
            let body = transaction.get_body();
            let prospect = prospects.get(&body.sender).copied().unwrap_or_default();
            let outcome = self.check_admission(transaction, origin, prospect)?;
            pairing_count +=
                usize::from(matches!(outcome, Ok(Some(_))) && body.action.needs_pairing());
            results.push(match outcome {
                Ok(Some(_))
                    if body.action.needs_pairing()
                        && pairing_count > MAX_SUBMITTED_PAIRING_TRANSACTIONS =>
                {
                    Err(TransactionError::MempoolFull)
                }
                Ok(Some(placement)) => {
                    if index + 1 < transactions.len() {
                        self.update_prospects(body, placement.priority, &mut prospects);
                    }
                    indexes.push(index);
                    unknown.push(transaction);
                    Ok(Admission::Added)
                }
                Ok(None) => {
                    self.store_client_transaction(transaction, origin, &mut batch)?;
                    Ok(Admission::Known)
                }
                Err(error) => Err(error),
            });
        }

        // An invalid transaction closes a peer's link, so nothing that follows it is verified.
        let is_peer_at_fault = |error: Option<&TransactionError>| {
            origin == Origin::Peer && matches!(error, Some(TransactionError::Invalid(_)))
        };
        let mut verdicts = Vec::with_capacity(unknown.len());
        for verdict in self.verify_signatures(&unknown) {
            verdicts.push(verdict);
            if verdicts.last().is_some_and(|verdict| is_peer_at_fault(verdict.as_ref().err())) {
                break;
            }
        }
        let mut indexes = indexes.into_iter();
        for (verdict, index) in verdicts.into_iter().zip(&mut indexes) {
            results[index] = match verdict {
                Ok(()) => self.admit_transaction(&transactions[index], origin, &mut batch)?,
                Err(error) => Err(error),
            };
            if is_peer_at_fault(results[index].as_ref().err()) {
                break;
            }
        }
        for index in indexes {
            results[index] = refuse("it follows an invalid transaction from the same peer")?;
        }
        self.write_batch(batch)?;
        Ok(results)
    }

    fn update_prospects(
        &self,
        body: &TransactionBody,
        priority: Priority,
        prospects: &mut HashMap<Address, Prospect>,
    ) {
        if body.action.uses_nonce() && !priority.follows_gap {
            let (queue, nonce) = (self.mempool.get_queue(&body.sender), body.nonce + 1);
            let next_nonce = &mut prospects.entry(body.sender).or_default().next_nonce;
            *next_nonce = queue.map_or(nonce, |queue| queue.find_gap(nonce)).max(*next_nonce);
        }
        if let Action::Transfer { recipient, amount, .. } = &body.action {
            prospects.entry(*recipient).or_default().credit += u128::from(amount.0);
        }
    }

    /// Makes every check except those of signatures. Returns `None` for a known transaction.
    fn check_admission(
        &self,
        transaction: &Transaction,
        origin: Origin,
        prospect: Prospect,
    ) -> StoreResult<Result<Option<Placement>, TransactionError>> {
        let (hash, body) = (transaction.get_hash(), transaction.get_body());
        if self.mempool.get_pending(&hash).is_some() {
            return Ok(Ok(None));
        }
        if let Err(error) = check_format(transaction) {
            return Ok(Err(error));
        }
        let view = self.get_latest_view();
        let account = view.get_account(&body.sender)?;
        let (actual, expected) = (body.nonce, account.nonce);
        let outcome = if body.action.uses_nonce() && actual < expected {
            Err(SkipReason::WrongNonce { actual, expected })
        } else {
            Executor::new(&view).compute_stake(body)
        };
        if let Err(reason) = outcome {
            if origin == Origin::Client
                && self.stored_mined_hashes.len() >= MAX_STORED_MINED_HASHES
                && !self.stored_mined_hashes.contains(&hash)
                && self.latest_state.get_mining_block(&hash)?.is_some()
            {
                return Ok(Err(TransactionError::MempoolFull));
            }
            return if self.has_taken_effect(&hash)? { Ok(Ok(None)) } else { refuse(reason) };
        }
        let rival = self.mempool.get_rival(body).cloned();
        if let Some(rival) = &rival {
            if !body.action.uses_nonce() {
                return refuse("a transaction with the same effect is pending");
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
        let credit = self.mempool.get_total_credit(&body.sender).unwrap_or(0) + prospect.credit;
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
        let is_retained = origin == Origin::Client;
        let priority = self.compute_priority(body, account, prospect.next_nonce, is_retained);
        match &rival {
            Some(rival) if !self.can_take_effect(transaction)? => {
                refuse(format!("transaction {} has the same nonce", rival.get_hash()))
            }
            None if !self.mempool.has_capacity(priority) => Ok(Err(TransactionError::MempoolFull)),
            _ => Ok(Ok(Some(Placement { account, priority, rival }))),
        }
    }

    /// Admits a transaction whose sender's signature is valid.
    fn admit_transaction(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        batch: &mut Batch,
    ) -> StoreResult<AdmissionResult> {
        let placement = match self.check_admission(transaction, origin, Prospect::default())? {
            Ok(Some(placement)) => placement,
            Ok(None) => return Ok(Ok(Admission::Known)),
            Err(error) => return Ok(Err(error)),
        };
        if let Err(error) = self.verify_proofs(transaction) {
            return Ok(Err(error));
        }
        if let Some(rival) = placement.rival {
            self.mempool.remove(&rival);
            self.record_displacement(&rival, batch);
        }
        self.insert_pending(
            self.start_waiting(transaction),
            placement.account,
            placement.priority,
        )?;
        self.store_client_transaction(transaction, origin, batch)?;
        Ok(Ok(Admission::Added))
    }

    /// Adds a client's pending or mined transaction to the client queue, unless that is known to have
    /// it. A mined one needs it too, because its block can be discarded (rule L15).
    fn store_client_transaction(
        &mut self,
        transaction: &Transaction,
        origin: Origin,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let hash = transaction.get_hash();

        if origin == Origin::Client
            && (self.mempool.mark_stored(transaction)
                || (self.latest_state.get_mining_block(&hash)?.is_some()
                    && self.stored_mined_hashes.insert(hash)))
        {
            self.client_queue.push_back(&self.start_waiting(transaction), batch);
        }
        Ok(())
    }

    /// Returns the sender's pending transactions, if `body` follows all of them. A transaction that
    /// closes a gap is not charged for its successors.
    fn get_predecessors(&self, body: &TransactionBody) -> Option<&SenderQueue> {
        let queue = self.mempool.get_queue(&body.sender);
        queue.filter(|queue| queue.get_last_entry().is_none_or(|last| last.nonce < body.nonce))
    }

    /// Returns the priority of `body` if the sender's nonces below `assumed_nonce` are pending.
    pub(super) fn compute_priority(
        &self,
        body: &TransactionBody,
        account: Account,
        assumed_nonce: u64,
        is_retained: bool,
    ) -> Priority {
        let queue = self.mempool.get_queue(&body.sender);
        let next_nonce = queue.map_or(account.nonce, |queue| queue.next_nonce).max(assumed_nonce);
        let predecessors = self.get_predecessors(body);
        let (earlier_debit, stake_count) =
            predecessors.map_or((0, 0), |queue| (queue.total_debit, queue.stake_count));
        let debit = earlier_debit + u128::from(body.action.get_debit().0);
        let uses_nonce = body.action.uses_nonce();
        let follows_gap = uses_nonce && body.nonce > next_nonce;
        let is_next = !follows_gap && debit <= account.balance.0.into() && stake_count == 0;
        Priority {
            rank: if uses_nonce { compute_rank(account, body.nonce) } else { 0 },
            is_ready: (is_next || !uses_nonce)
                && Executor::new(&self.get_latest_view()).compute_stake(body).is_ok(),
            follows_gap,
            needs_pairing: body.action.needs_pairing(),
            is_retained,
        }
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
