//! Bounds the disk that clients' transactions take. Rule L14.
//!
//! An acknowledged transaction never expires, and one that is ready can become blocked for good if
//! another node admits a conflicting one. So the limit counts both kinds, at admission.

use crate::{TransactionBody, ledger::Account};

/// One sender leaves one part in this many of the shared rows to the others. The rest exceeds what
/// memory holds, so a sender alone can fill that.
const RESERVE_DIVISOR: u64 = 4;
/// Beyond the shared rows, a funded sender may use this many next nonces, and one more per used nonce,
/// up to that reserve.
const MIN_NONCE_WINDOW: u64 = 16;
/// Those windows close at this multiple of the shared rows.
const MAX_ROW_FACTOR: u64 = 8;

pub(super) struct StorageUsage {
    /// The rows that any sender may use.
    pub shared_row_limit: u64,
    /// The rows of the overflow table that hold clients' transactions.
    pub row_count: u64,
    /// The sender's transactions in those rows and in memory.
    pub sender_count: u64,
}

impl StorageUsage {
    /// Returns whether a client's `body`, whose sender has `account` in the latest state, may be stored.
    pub fn has_capacity(&self, body: &TransactionBody, account: Account) -> bool {
        // Such a transaction takes effect or fails, because only its own nonce can take its funds.
        let is_next = body.nonce == account.nonce && body.action.get_debit() <= account.balance;
        let reserve = self.shared_row_limit / RESERVE_DIVISOR;
        let window = MIN_NONCE_WINDOW + account.nonce.min(reserve);
        let is_in_window = account.balance.0 > 0 && body.nonce < account.nonce + window;
        !body.action.uses_nonce()
            || body.nonce < account.nonce
            || is_next
            || (self.row_count < self.shared_row_limit
                && self.sender_count < self.shared_row_limit - reserve)
            || (is_in_window && self.row_count < MAX_ROW_FACTOR * self.shared_row_limit)
    }
}
