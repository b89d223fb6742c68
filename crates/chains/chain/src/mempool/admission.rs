//! Which transactions from clients and peers enter the mempool. Rule L14.

use std::collections::HashMap;

use pawl_certificate::{Address, Amount};
use pawl_store::StoreResult;

use super::{
    eviction::Priority,
    pending_set::PendingSet,
    sender_queue::{SenderQueue, compute_rank, is_next_transfer},
};
use crate::{
    Action, Transaction, TransactionBody, TransactionError,
    key_hash::HashedAddress,
    ledger::{
        Account, Ledger,
        execution::{Executor, SkipReason, State},
    },
};

/// What the earlier transactions of a submission do for an account, if their signatures are valid.
/// It can only make a check pass, so a forged transaction causes no refusal of another.
#[derive(Clone, Copy, Default)]
pub(super) struct Projection {
    next_nonce: u64,
    credit: u128,
}

impl Projection {
    /// Returns this projection with more credit than any sender can spend.
    pub fn assume_funds(self) -> Self {
        Self { credit: u128::MAX / 2, ..self }
    }
}

#[derive(Default)]
pub(super) struct Projections(HashMap<Address, Projection>);

impl Projections {
    pub fn get_projection(&self, address: &Address) -> Projection {
        self.0.get(address).copied().unwrap_or_default()
    }

    /// Adds a transaction whose sender has `account` in the latest state.
    pub fn add_transaction(
        &mut self,
        pending: &PendingSet,
        transaction: &Transaction,
        account: Account,
    ) {
        let (body, queue) = (transaction.get_body(), pending.get_queue(&transaction.get_sender()));
        let find_gap = |nonce| queue.map_or(nonce, |queue| queue.find_gap(nonce));
        let next_nonce = &mut self.0.entry(body.sender).or_default().next_nonce;
        if body.action.uses_nonce() && body.nonce == find_gap(account.nonce).max(*next_nonce) {
            *next_nonce = find_gap(body.nonce + 1);
        }
        if let Action::Transfer { recipient, amount, .. } = &body.action {
            self.0.entry(*recipient).or_default().credit += u128::from(amount.0);
        }
    }
}

/// How a transaction that passes the checks enters the mempool.
pub(super) struct Placement {
    pub account: Account,
    pub priority: Priority,
    /// The pending transaction that it replaces.
    pub replaced: Option<Transaction>,
}

pub(super) enum Decision {
    Admit(Placement),
    /// As [`super::Admission::Known`].
    Known,
    Refuse(TransactionError),
}

fn refuse(reason: impl ToString) -> StoreResult<Decision> {
    Ok(Decision::Refuse(TransactionError::Inapplicable(reason.to_string())))
}

/// The sender of a transaction, in the latest state and in the mempool.
pub(super) struct Sender<'a> {
    pub account: Account,
    queue: Option<&'a SenderQueue>,
}

impl<'a> Sender<'a> {
    /// `known_account` is that of the latest state, if the caller has it.
    pub fn load(
        pending: &'a PendingSet,
        ledger: &Ledger,
        address: &HashedAddress,
        known_account: Option<Account>,
    ) -> StoreResult<Self> {
        let queue = pending.get_queue(address);
        let account = match queue.map(|queue| queue.account).or(known_account) {
            Some(account) => account,
            None => State::get_account(ledger, address)?,
        };
        Ok(Self { account, queue })
    }

    /// Returns the pending transactions, if `body` follows all of them. A transaction that closes a
    /// gap is not charged for its successors.
    fn get_predecessors(&self, body: &TransactionBody) -> Option<&SenderQueue> {
        self.queue.filter(|queue| queue.get_last_entry().is_none_or(|last| last.nonce < body.nonce))
    }

    /// Returns the priority of `body` if the nonces below `assumed_nonce` are pending.
    pub fn compute_priority(
        &self,
        ledger: &Ledger,
        body: &TransactionBody,
        assumed_nonce: u64,
        is_retained: bool,
    ) -> Priority {
        let Self { account, queue } = *self;
        let next_nonce = queue.map_or(account.nonce, |queue| queue.next_nonce).max(assumed_nonce);
        let predecessors = self.get_predecessors(body);
        let (earlier_debit, stake_count) =
            predecessors.map_or((0, 0), |queue| (queue.total_debit, queue.stake_count));
        let debit = earlier_debit + u128::from(body.action.get_debit().0);
        let uses_nonce = body.action.uses_nonce();
        let follows_gap = uses_nonce && body.nonce > next_nonce;
        // Below a pending nonce, any other stake transaction may be a predecessor.
        let may_follow_stake = body.action.needs_pairing()
            && body.nonce > account.nonce
            && queue.is_some_and(|queue| queue.stake_count > 0);
        let is_next = !follows_gap
            && debit <= account.balance.0.into()
            && stake_count == 0
            && !may_follow_stake;
        Priority {
            rank: if uses_nonce { compute_rank(account, body.nonce) } else { 0 },
            is_ready: (is_next || !uses_nonce) && Executor::new(ledger).compute_stake(body).is_ok(),
            is_next_transfer: is_next_transfer(account, body),
            needs_pairing: body.action.needs_pairing(),
            is_retained,
        }
    }
}

/// Makes the checks that read the latest state and the pending transactions.
pub(super) fn check_admission(
    pending: &PendingSet,
    ledger: &Ledger,
    transaction: &Transaction,
    is_retained: bool,
    projection: Projection,
    known_account: Option<Account>,
) -> StoreResult<Decision> {
    let (hash, body) = (transaction.get_hash(), transaction.get_body());
    let sender = Sender::load(pending, ledger, &transaction.get_sender(), known_account)?;
    let account = sender.account;
    let outcome = if body.action.uses_nonce() && body.nonce < account.nonce {
        Err(SkipReason::WrongNonce { actual: body.nonce, expected: account.nonce })
    } else {
        Executor::new(ledger).compute_stake(body)
    };
    if let Err(reason) = outcome {
        // A peer gets no answer, so its late copy is worth no read of the store.
        let is_known =
            !is_retained || pending.contains(transaction) || ledger.has_taken_effect(&hash)?;
        return if is_known { Ok(Decision::Known) } else { refuse(reason) };
    }
    let conflicting = match body.action.uses_nonce() {
        true => sender.queue.and_then(|it| it.get_entry(body.nonce)).map(|it| &it.transaction),
        false => pending.get_conflicting(transaction),
    };
    if let Some(other) = conflicting {
        if other.get_hash() == hash {
            return Ok(Decision::Known);
        }
        if !body.action.uses_nonce() {
            return refuse("a transaction with the same effect is pending");
        }
        // Only a transaction that is next and cannot take effect may be replaced.
        if body.nonce != account.nonce || ledger.can_take_effect(other)? {
            return refuse(format!("transaction {} conflicts and is pending", other.get_hash()));
        }
    }
    let amount = body.action.get_debit();
    let earlier_debit = sender.get_predecessors(body).map_or(0, |queue| queue.total_debit);
    let mut funds = u128::from(account.balance.0);
    if funds <= earlier_debit + u128::from(amount.0) {
        // Pending transfers to the sender count, so a payment may follow its funding at once.
        funds += pending.get_total_credit(&body.sender).unwrap_or(0) + projection.credit;
    }
    let available = funds.saturating_sub(earlier_debit);
    if u128::from(amount.0) > available {
        let balance = Amount(available as u64);
        return refuse(SkipReason::InsufficientBalance { amount, balance });
    }
    // A key that never had funds could otherwise send without limit, since transfers have no fee.
    let is_cancellation = account.nonce > 0
        && matches!(body.action, Action::Transfer { recipient, .. } if recipient == body.sender);
    if funds == 0 && body.action.is_transfer() && !is_cancellation {
        return refuse("the sender's balance is 0");
    }
    let priority = sender.compute_priority(ledger, body, projection.next_nonce, is_retained);
    match conflicting {
        Some(other) if !ledger.can_take_effect(transaction)? => {
            refuse(format!("transaction {} has the same nonce", other.get_hash()))
        }
        None if !pending.has_capacity(transaction, priority) => {
            Ok(Decision::Refuse(TransactionError::MempoolFull))
        }
        _ => Ok(Decision::Admit(Placement { account, priority, replaced: conflicting.cloned() })),
    }
}
