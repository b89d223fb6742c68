//! The state transition of one transaction. The final state, the latest state, the mempool and the
//! miner all use this one definition.

use std::collections::BTreeMap;

use pawl_certificate::{Address, Amount, ProtocolVersion, PublicKey};
use pawl_store::StoreResult;

use super::{Account, Stake};
use crate::{
    Action, Parameters, Transaction, TransactionBody, address_map::AddressMap, has_small_order,
    key_hash::HashedAddress,
};

/// What execution reads.
pub(crate) trait State {
    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account>;
    /// Loads what [`Self::get_account`] reads into the CPU's cache.
    fn prefetch_accounts(&self, _: &[HashedAddress]) {}
    fn get_stake(&self, key: &PublicKey) -> Option<&Stake>;
    fn get_term(&self) -> u64;
    fn get_version(&self) -> u16;
    fn get_parameters(&self) -> &Parameters;
}

/// Why a transaction has no effect on a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum SkipReason {
    #[error("nonce is {actual}, but the sender's next nonce is {expected}")]
    WrongNonce { actual: u64, expected: u64 },
    #[error("amount {amount} exceeds the sender's available balance {balance}")]
    InsufficientBalance { amount: Amount, balance: Amount },
    #[error("amount {amount} is below minimum_stake {minimum}")]
    BelowMinimumStake { amount: Amount, minimum: Amount },
    #[error("sender is a point of small order, which cannot spend")]
    SmallOrderSender,
    #[error("public_key has no stake")]
    UnknownStake,
    #[error("the stake of public_key belongs to another account")]
    WrongOwner,
    #[error("the stake of public_key is already unlocked")]
    Unlocked,
    #[error("the stake of public_key is already forfeited")]
    Forfeited,
    #[error("the stake of public_key has no suspension from term {0}")]
    NotSuspended(u64),
}

/// New values of accounts and stakes.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Changes {
    /// In the order of their first change, which is the same in every process.
    pub accounts: AddressMap<Account>,
    pub stakes: BTreeMap<PublicKey, Stake>,
}

impl Changes {
    pub fn with_capacity(account_count: usize) -> Self {
        Self { accounts: AddressMap::with_capacity(account_count), stakes: BTreeMap::new() }
    }
}

/// What one transaction writes, apart from a recipient's balance.
pub(crate) struct Update {
    sender: Option<Account>,
    stake: Option<Stake>,
}

/// Applies transactions on top of a state that it does not modify.
pub(crate) struct Executor<'a> {
    base: &'a dyn State,
    changes: Changes,
}

impl<'a> Executor<'a> {
    pub fn new(base: &'a dyn State) -> Self {
        Self { base, changes: Changes::default() }
    }

    /// Continues from the result of [`Self::into_changes`].
    pub fn with_changes(base: &'a dyn State, changes: Changes) -> Self {
        Self { base, changes }
    }

    pub fn into_changes(self) -> Changes {
        self.changes
    }

    fn get_account(&self, address: &HashedAddress) -> StoreResult<Account> {
        self.changes
            .accounts
            .get(address)
            .map_or_else(|| self.base.get_account(address), |it| Ok(*it))
    }

    /// Returns why a verified transaction would be skipped, or what it writes. Rule L6.
    pub fn check(&self, transaction: &Transaction) -> StoreResult<Result<Update, SkipReason>> {
        let (body, mut sender) = (transaction.get_body(), None);
        if body.action.uses_nonce() {
            let account @ Account { balance, nonce } =
                self.get_account(&transaction.get_sender())?;
            let amount = body.action.get_debit();
            if body.nonce != nonce {
                return Ok(Err(SkipReason::WrongNonce { actual: body.nonce, expected: nonce }));
            }
            if amount > balance {
                return Ok(Err(SkipReason::InsufficientBalance { amount, balance }));
            }
            sender = Some(account.debit(amount));
        }
        Ok(self.compute_stake(body).map(|stake| Update { sender, stake }))
    }

    /// Applies a verified transaction completely or not at all, and returns whether it took effect.
    pub fn apply(&mut self, transaction: &Transaction) -> StoreResult<bool> {
        Ok(self.try_apply(transaction)?.is_ok())
    }

    /// As [`Self::apply`], but returns why the transaction was skipped.
    pub fn try_apply(&mut self, transaction: &Transaction) -> StoreResult<Result<(), SkipReason>> {
        let update = match self.check(transaction)? {
            Ok(update) => update,
            Err(reason) => return Ok(Err(reason)),
        };
        if let Some(account) = update.sender {
            self.changes.accounts.insert(transaction.get_sender(), account);
        }
        if let Some(stake) = update.stake {
            self.changes.stakes.insert(stake.public_key, stake);
        }
        if let Some(recipient) = transaction.get_recipient() {
            let amount = transaction.get_body().action.get_debit();
            let account = self.get_account(&recipient)?.credit(amount);
            self.changes.accounts.insert(recipient, account);
        }
        Ok(Ok(()))
    }

    /// Returns the stake record that `body` writes, if any. Checks all but nonce and balance.
    pub fn compute_stake(&self, body: &TransactionBody) -> Result<Option<Stake>, SkipReason> {
        if has_small_order(&body.sender)
            && body.action.uses_nonce()
            && ProtocolVersion(self.base.get_version()).has_small_order_check()
        {
            return Err(SkipReason::SmallOrderSender);
        }
        let stake = match &body.action {
            Action::Transfer { .. } => return Ok(None),
            // Rule L8.
            Action::LockStake { amount, registration } => {
                let key = registration.public_key;
                let minimum = self.base.get_parameters().minimum_stake;
                match self.get_owned_stake(&key, &body.sender) {
                    // The sum saturates only for an amount that no balance covers.
                    Ok(stake) => {
                        Stake { amount: Amount(stake.amount.0.saturating_add(amount.0)), ..stake }
                    }
                    Err(SkipReason::UnknownStake) if *amount < minimum => {
                        return Err(SkipReason::BelowMinimumStake { amount: *amount, minimum });
                    }
                    Err(SkipReason::UnknownStake) => Stake::new(key, body.sender, *amount),
                    Err(reason) => return Err(reason),
                }
            }
            // Rule L9.
            Action::UnlockStake { public_key } => {
                let stake = self.get_owned_stake(public_key, &body.sender)?;
                Stake { unlocked_term: Some(self.base.get_term()), ..stake }
            }
            // Rule L10.
            Action::ResumeStake { public_key, suspended_term, .. } => {
                let mut stake = self.get_unforfeited_stake(public_key)?;
                if stake.suspended_term != Some(*suspended_term) {
                    return Err(SkipReason::NotSuspended(*suspended_term));
                }
                stake.end_suspension();
                stake
            }
            // Rule L11.
            Action::SubmitEvidence(evidence) => {
                Stake { is_forfeited: true, ..self.get_unforfeited_stake(&evidence.public_key)? }
            }
        };
        Ok(Some(stake))
    }

    fn get_unforfeited_stake(&self, key: &PublicKey) -> Result<Stake, SkipReason> {
        match self.changes.stakes.get(key).or_else(|| self.base.get_stake(key)) {
            None => Err(SkipReason::UnknownStake),
            Some(stake) if stake.is_forfeited => Err(SkipReason::Forfeited),
            Some(stake) => Ok(stake.clone()),
        }
    }

    /// Returns the stake of `key` if `owner` may still add to it or unlock it.
    fn get_owned_stake(&self, key: &PublicKey, owner: &Address) -> Result<Stake, SkipReason> {
        match self.get_unforfeited_stake(key)? {
            stake if stake.owner != *owner => Err(SkipReason::WrongOwner),
            stake if stake.unlocked_term.is_some() => Err(SkipReason::Unlocked),
            stake => Ok(stake),
        }
    }
}

impl Account {
    /// Subtracts `amount`, which the balance covers, and uses the nonce.
    pub(super) fn debit(self, amount: Amount) -> Self {
        Self { balance: Amount(self.balance.0 - amount.0), nonce: self.nonce + 1 }
    }

    /// Cannot overflow, because the total supply fits 64 bits. Rule L1.
    pub(super) fn credit(self, amount: Amount) -> Self {
        Self { balance: Amount(self.balance.0 + amount.0), ..self }
    }
}
