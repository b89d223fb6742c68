//! Checks the credits of background transfers as they arrive, so that they need no history events.
//!
//! A sender's transfers take effect in the order of their nonces, which is that of the trace. So each
//! receipt must equal its sender's next transfer, and no other host needs to report what it has sent.

use std::{collections::BTreeMap, iter};

use foldhash::HashMap;
use pawl_certificate::{Address, Receipt};
use pawl_chain::GenesisAccount;

use crate::{trace::Transfer, wallet::get_test_address};

/// Follows the last transfer of a sender.
const NO_INDEX: u32 = u32::MAX;

/// The resolution of the times and waits of background transfers.
pub const COUNT_INTERVAL_US: u64 = 100_000;

/// Numbers of transfers, by the start of an interval of [`COUNT_INTERVAL_US`].
#[derive(Default)]
pub struct IntervalCounts(pub BTreeMap<u64, u32>);

impl IntervalCounts {
    pub fn add_count(&mut self, time_us: u64, count: u32) {
        *self.0.entry(time_us - time_us % COUNT_INTERVAL_US).or_default() += count;
    }
}

pub struct CreditChecker<'a> {
    trace: &'a [Transfer],
    /// A prefix of the test accounts.
    known_accounts: &'a [GenesisAccount],
    /// The trace index of each sender's first transfer that is not credited.
    next_indexes: HashMap<Address, u32>,
    /// For each transfer, the trace index of the same sender's next one.
    successors: Vec<u32>,
}

impl<'a> CreditChecker<'a> {
    pub fn new(trace: &'a [Transfer], known_accounts: &'a [GenesisAccount]) -> Self {
        let sender_count = trace.iter().map(|it| it.sender_index as usize + 1).max().unwrap_or(0);
        let mut first_indexes = vec![NO_INDEX; sender_count];
        let mut successors = vec![NO_INDEX; trace.len()];
        for (index, transfer) in trace.iter().enumerate().rev() {
            let first_index = &mut first_indexes[transfer.sender_index as usize];
            successors[index] = std::mem::replace(first_index, index as u32);
        }
        let senders = iter::zip(0.., first_indexes).filter(|(_, index)| *index != NO_INDEX);
        let next_indexes = senders
            .map(|(sender, index)| (get_test_address(known_accounts, sender), index))
            .collect();
        Self { trace, known_accounts, next_indexes, successors }
    }

    /// Returns the transfer that the next final `receipt` credits, or `None` if the trace does not
    /// have its sender. Fails unless it is that sender's next transfer.
    pub fn check_receipt(&mut self, receipt: &Receipt) -> Result<Option<&'a Transfer>, String> {
        let Some(index) = self.next_indexes.get_mut(&receipt.sender) else { return Ok(None) };
        let transfer = self.trace.get(*index as usize).filter(|transfer| {
            transfer.amount == receipt.amount.0
                && get_test_address(self.known_accounts, transfer.recipient_index)
                    == receipt.recipient
        });
        let transfer = transfer.ok_or_else(|| {
            let Receipt { transaction_hash, sender, .. } = receipt;
            format!("receipt {transaction_hash} is not the next transfer of its sender {sender}")
        })?;
        *index = self.successors[*index as usize];
        Ok(Some(transfer))
    }
}

#[cfg(test)]
mod tests {
    use pawl_certificate::{Amount, Hash};

    use super::*;

    fn create_transfer(sender_index: u64, recipient_index: u64, amount: u64) -> Transfer {
        let (at_ms, is_deposit, entry_node_index) = Default::default();
        Transfer { at_ms, sender_index, recipient_index, amount, is_deposit, entry_node_index }
    }

    fn create_receipt(transfer: Transfer) -> Receipt {
        Receipt {
            transaction_hash: Hash::ZERO,
            sender: get_test_address(&[], transfer.sender_index),
            recipient: get_test_address(&[], transfer.recipient_index),
            amount: Amount(transfer.amount),
            memo: String::new(),
            output_index: None,
            block: None,
        }
    }

    #[test]
    fn repeated_skipped_and_altered_credits_fail() {
        let trace = [(0, 9, 1), (2, 9, 2), (0, 9, 3)].map(|it| create_transfer(it.0, it.1, it.2));
        let check = |transfers: &[Transfer]| {
            let mut checker = CreditChecker::new(&trace, &[]);
            let check_transfer =
                |it: &Transfer| checker.check_receipt(&create_receipt(*it)).map(|it| it.copied());
            transfers.iter().map(check_transfer).collect::<Result<Vec<_>, _>>()
        };
        let [first, other, second] = trace;
        assert_eq!(check(&[other, first, second]), Ok([other, first, second].map(Some).into()));
        assert_eq!(check(&[create_transfer(1, 9, 1)]), Ok(vec![None]));
        let altered = [create_transfer(0, 8, 1), create_transfer(0, 9, 2)];
        for transfers in
            [&[first, first][..], &[other, other], &[second], &altered[..1], &altered[1..]]
        {
            assert!(check(transfers).is_err(), "{transfers:?}");
        }
    }
}
