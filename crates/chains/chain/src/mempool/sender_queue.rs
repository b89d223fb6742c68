//! The pending transactions of one account, and their rank among those of other accounts.

use std::{cell::Cell, cmp::Ordering};

use super::{client_queue::WaitingTransaction, gap_buffer::GapBuffer};
use crate::{Transaction, TransactionBody, ledger::Account};

/// A rank is a fixed-point number with this denominator.
const RANK_SCALE: u64 = 1 << 24;

/// Returns the weight of a sender, from 1 to 4,096. It grows with the balance, so that many cheap
/// accounts do not outrank a funded one, but slowly, so that a rich account does not outrank all others.
pub(super) fn compute_weight(account: Account) -> u64 {
    u64::from(account.balance.0.max(1).ilog2() + 1).pow(2)
}

/// Returns the rank of a sender's transaction with `nonce`. A lower rank is mined first and evicted
/// last. Rule L14.
pub(super) fn compute_rank(account: Account, nonce: u64) -> u64 {
    let depth = nonce.saturating_sub(account.nonce).saturating_add(1);
    depth.saturating_mul(RANK_SCALE) / compute_weight(account)
}

/// Returns whether `body` is a transfer that takes effect if it is executed on `account`.
pub(super) fn is_next_transfer(account: Account, body: &TransactionBody) -> bool {
    body.nonce == account.nonce
        && body.action.is_transfer()
        && body.action.get_debit() <= account.balance
}

/// Returns the first index at which `is_before` fails, which it does from there to `last_index`. The number of
/// calls is logarithmic in the distance from `start`.
fn find_partition(start: usize, last_index: usize, is_before: impl Fn(usize) -> bool) -> usize {
    // The result is within `low..=high`.
    let (mut low, mut high, mut step) = (0, last_index, 1);
    if is_before(start) {
        low = start + 1;
        while start + step < high && is_before(start + step) {
            (low, step) = (start + step + 1, 2 * step);
        }
        high = high.min(start + step);
    } else {
        high = start;
        while step <= start && !is_before(start - step) {
            (high, step) = (start - step, 2 * step);
        }
        low = low.max((start + 1).saturating_sub(step));
    }
    while low < high {
        let middle = low.midpoint(high);
        if is_before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

pub(super) struct Entry {
    pub transaction: Transaction,
    /// That of `transaction`, so that a search follows no pointer.
    pub nonce: u64,
    /// Order of arrival.
    pub sequence: u64,
    /// 32 bits last 68 years, and keep an entry at 32 bytes.
    arrival_height: u32,
    /// Whether the queue of client transactions has it.
    pub is_stored: bool,
    /// Whether an eviction moves it to the store, because no peer would relay it again.
    pub is_retained: bool,
    /// Whether a stored block has named it, or a transaction that conflicts with it.
    pub is_mined: bool,
}

impl Entry {
    pub fn new(waiting: WaitingTransaction, sequence: u64, is_retained: bool) -> Self {
        Self {
            nonce: waiting.transaction.get_body().nonce,
            transaction: waiting.transaction,
            sequence,
            arrival_height: waiting.arrival_height.try_into().unwrap_or(u32::MAX),
            is_stored: false,
            is_retained,
            is_mined: false,
        }
    }

    /// Returns whether it was unmarked.
    pub fn mark_stored(&mut self) -> bool {
        (self.is_retained, self.arrival_height) = (true, super::expiry::CLIENT_ARRIVAL_HEIGHT);
        !std::mem::replace(&mut self.is_stored, true)
    }

    pub fn to_waiting(&self) -> WaitingTransaction {
        let arrival_height = self.arrival_height.into();
        WaitingTransaction { transaction: self.transaction.clone(), arrival_height }
    }
}

pub(super) struct SenderQueue {
    /// In ascending order of nonce.
    entries: GapBuffer<Entry>,
    /// The result of the last search among gaps. The nonces of a batch are close to each other.
    search_start: Cell<usize>,
    /// The account in the latest state.
    pub account: Account,
    /// The first nonce from that of `account` that no entry has.
    pub next_nonce: u64,
    /// The nonce of `account` when the queue was created.
    pub first_nonce: u64,
    pub total_debit: u128,
    /// The number of entries that lock or unlock stake.
    pub stake_count: usize,
    pub mined_count: usize,
    /// The nonce of the sender's last transfer that has won a reservation, or `u64::MAX`.
    pub reserved_nonce: u64,
}

impl SenderQueue {
    pub fn new(account: Account) -> Self {
        Self {
            entries: GapBuffer::new(),
            search_start: Cell::new(0),
            account,
            next_nonce: account.nonce,
            first_nonce: account.nonce,
            total_debit: 0,
            stake_count: 0,
            mined_count: 0,
            reserved_nonce: u64::MAX,
        }
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub fn get_last_entry(&self) -> Option<&Entry> {
        self.entries.get(self.entries.len().checked_sub(1)?)
    }

    /// Returns the sender's next transaction, if it is a funded transfer.
    pub fn get_next_transfer(&self) -> Option<&Entry> {
        self.entries.get(0).filter(|it| is_next_transfer(self.account, it.transaction.get_body()))
    }

    /// Returns whether the sender's next transfer has a reservation, and so is never evicted.
    pub fn has_reservation(&self) -> bool {
        self.reserved_nonce == self.account.nonce && self.get_next_transfer().is_some()
    }

    fn get_nonce_at(&self, index: usize) -> u64 {
        self.entries.get(index).expect("index is below the length").nonce
    }

    fn find_index(&self, nonce: u64) -> Result<usize, usize> {
        let Some(first) = self.entries.get(0) else { return Err(0) };
        // Nonces are usually consecutive, which makes the offset the index.
        let offset = nonce.checked_sub(first.nonce).ok_or(0_usize)?;
        let index = offset.min(self.entries.len() as u64 - 1) as usize;
        match self.get_nonce_at(index).cmp(&nonce) {
            Ordering::Equal => Ok(index),
            Ordering::Less => Err(index + 1),
            Ordering::Greater => {
                let is_lower = |index| self.get_nonce_at(index) < nonce;
                let index = find_partition(self.search_start.get().min(index), index, is_lower);
                self.search_start.set(index);
                if self.get_nonce_at(index) == nonce { Ok(index) } else { Err(index) }
            }
        }
    }

    pub fn get_entry(&self, nonce: u64) -> Option<&Entry> {
        self.entries.get(self.find_index(nonce).ok()?)
    }

    pub fn get_entry_mut(&mut self, nonce: u64) -> Option<&mut Entry> {
        self.entries.get_mut(self.find_index(nonce).ok()?)
    }

    /// Marks the entry with the nonce of `mined`, unless only that entry can take effect. Returns
    /// whether the mark is new.
    pub fn mark_mined(&mut self, mined: &Transaction) -> bool {
        let (account, body) = (self.account, mined.get_body());
        let Some(entry) = self.get_entry_mut(body.nonce) else { return false };
        let max_debit = match body.nonce == account.nonce {
            true => account.balance,
            false => entry.transaction.get_body().action.get_debit(),
        };
        let is_equivalent = entry.transaction.is_same(mined)
            || body.action.is_transfer() && body.action.get_debit() <= max_debit;
        let is_new = is_equivalent && !std::mem::replace(&mut entry.is_mined, true);
        self.mined_count += usize::from(is_new);
        is_new
    }

    /// Returns the first nonce from `nonce` that no entry has.
    pub fn find_gap(&self, nonce: u64) -> u64 {
        let Ok(start) = self.find_index(nonce) else { return nonce };
        // Nonces are distinct, so the entries up to an index are consecutive if its own nonce fits.
        let is_consecutive =
            |index| index <= start || self.get_nonce_at(index) - nonce == (index - start) as u64;
        let last_index = self.entries.len() - 1;
        let end = match is_consecutive(last_index) {
            true => last_index + 1,
            false => find_partition(start, last_index, is_consecutive),
        };
        self.get_nonce_at(end - 1).saturating_add(1)
    }

    /// Returns a lower bound on the leading entries that are certain to take effect.
    pub fn count_ready_entries(&self) -> usize {
        let consecutive_count = (self.next_nonce - self.account.nonce) as usize;
        match self.stake_count {
            _ if self.total_debit > self.account.balance.0.into() => 0,
            0 => consecutive_count,
            _ => consecutive_count.min(1),
        }
    }

    /// Yields the ready entries (rule L14), of which [`Self::count_ready_entries`] can omit some.
    pub fn iter_ready_entries(&self) -> impl Iterator<Item = &Entry> {
        let (mut balance, mut follows_stake) = (self.account.balance.0, false);
        let entries = self.entries.iter().take_while(|entry| entry.nonce < self.next_nonce);
        entries.map_while(move |entry| {
            let action = &entry.transaction.get_body().action;
            balance = balance.checked_sub(action.get_debit().0)?;
            (!std::mem::replace(&mut follows_stake, !action.is_transfer())).then_some(entry)
        })
    }

    /// Returns whether `body` is certain to take effect after the entries below its nonce.
    pub fn is_ready_with(&self, body: &TransactionBody) -> bool {
        let debit = if body.nonce < self.next_nonce { 0 } else { body.action.get_debit().0 };
        body.nonce <= self.next_nonce
            && self.stake_count == 0
            && body.action.is_transfer()
            && self.total_debit + u128::from(debit) <= self.account.balance.0.into()
    }

    /// If there are any, the last entry is one of them.
    pub fn count_blocked_entries(&self) -> usize {
        self.entries.len().saturating_sub(self.count_ready_entries())
    }

    /// Adds an entry with a nonce that no other has.
    pub fn insert_entry(&mut self, entry: Entry) {
        let action = &entry.transaction.get_body().action;
        self.total_debit += u128::from(action.get_debit().0);
        self.stake_count += usize::from(!action.is_transfer());
        let index = self.find_index(entry.nonce).expect_err("the nonce is unused");
        let closes_gap = entry.nonce == self.next_nonce;
        self.entries.insert(index, entry);
        if closes_gap {
            self.next_nonce = self.find_gap(self.next_nonce);
        }
    }

    pub fn remove_entry(&mut self, nonce: u64) -> Option<Entry> {
        let entry = self.entries.remove(self.find_index(nonce).ok()?);
        self.subtract_entry(&entry);
        if nonce >= self.account.nonce {
            self.next_nonce = self.next_nonce.min(nonce);
        }
        Some(entry)
    }

    fn subtract_entry(&mut self, entry: &Entry) {
        let action = &entry.transaction.get_body().action;
        self.total_debit -= u128::from(action.get_debit().0);
        self.mined_count -= usize::from(entry.is_mined);
        self.stake_count -= usize::from(!action.is_transfer());
    }

    /// Records the account in the latest state, and removes the entries whose nonces it has used.
    pub fn set_account(&mut self, account: Account, removed: &mut Vec<Transaction>) {
        self.account = account;
        self.next_nonce = self.find_gap(account.nonce);
        let used_count = self.entries.partition_point(|entry| entry.nonce < account.nonce);
        let mut entries = std::mem::replace(&mut self.entries, GapBuffer::new());
        entries.remove_prefix(used_count, |entry| {
            self.subtract_entry(&entry);
            removed.push(entry.transaction);
        });
        self.entries = entries;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_is_found_from_every_start() {
        for (last_index, start, expected) in (0..20_usize).flat_map(|last| {
            (0..=last).flat_map(move |start| (0..=last).map(move |it| (last, start, it)))
        }) {
            let is_before = |index| {
                assert!(index <= last_index);
                index < expected
            };
            assert_eq!(find_partition(start, last_index, is_before), expected);
        }
    }
}
