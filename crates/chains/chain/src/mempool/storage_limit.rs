//! Bounds the disk that clients' transactions take. Rule L14.
//!
//! An acknowledged transaction never expires, and a ready one becomes blocked for good if a conflicting
//! one takes its funds. So each sender has an allowance, which halves as the overflow table grows. Only
//! ready transactions can grow the table to where the allowance for ready ones starts to fall.

use super::sender_queue::compute_weight;
use crate::{TransactionBody, ledger::Account};

/// The allowance for a kind of transaction. The unit of rows is [`StorageUsage::memory_row_count`].
struct Schedule {
    /// The rows from which the allowance falls.
    start: u64,
    halvings_per_unit: u64,
}

/// With the default limit, an allowance is 0 after at most 30 halvings. Blocked transactions thus reach
/// less than 2 units, and memory holds less than one more.
const BLOCKED_SCHEDULE: Schedule = Schedule { start: 0, halvings_per_unit: 16 };
const READY_SCHEDULE: Schedule = Schedule { start: 3, halvings_per_unit: 6 };

/// Blocked transactions leave one part in this many of their allowance to those that fill their gap.
const GAP_RESERVE_DIVISOR: u64 = 24;

pub(super) struct StorageUsage {
    /// An upper bound on the transactions in memory.
    pub memory_row_count: u64,
    /// The rows of the overflow table that hold clients' transactions.
    pub row_count: u64,
    /// The sender's transactions in those rows and in memory.
    pub sender_count: u64,
}

impl StorageUsage {
    /// Returns whether a client's `body`, whose sender has `account` in the latest state, may be stored.
    pub fn has_capacity(&self, body: &TransactionBody, account: Account, is_ready: bool) -> bool {
        // Such a transaction takes effect or fails, because only its own nonce can take its funds.
        let is_next = body.nonce == account.nonce && body.action.get_debit() <= account.balance;
        let schedule = if is_ready { READY_SCHEDULE } else { BLOCKED_SCHEDULE };
        let allowance = self.compute_allowance(schedule, account);
        let reserve = if is_ready { 0 } else { allowance / GAP_RESERVE_DIVISOR };
        !body.action.uses_nonce()
            || body.nonce < account.nonce
            || is_next
            || self.sender_count < allowance - reserve
    }

    fn compute_allowance(&self, schedule: Schedule, account: Account) -> u64 {
        let unit = self.memory_row_count.max(1);
        // It exceeds the transfers that memory holds, so one sender can fill that.
        let max_allowance = unit - unit / 4;
        let excess_count = self.row_count.saturating_sub(schedule.start * unit);
        let halving_count = (excess_count * schedule.halvings_per_unit / unit).min(63);
        max_allowance.min((max_allowance * compute_weight(account)) >> halving_count)
    }
}
