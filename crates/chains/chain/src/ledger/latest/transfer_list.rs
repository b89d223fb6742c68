//! What the receipts of a block have beyond its other effects, so that a checkpoint reads no body.

use pawl_certificate::{Amount, Receipt};

use super::BlockEffects;
use crate::{Action, Transaction, ledger::execution::Changes};

#[derive(Clone)]
struct Transfer {
    amount: Amount,
    /// Into [`BlockEffects::accounts`].
    sender_index: u16,
    recipient_index: u16,
    memo_length: u16,
}

/// One entry for each of [`BlockEffects::transaction_hashes`].
#[derive(Clone)]
pub(in crate::ledger) struct TransferList {
    transfers: Box<[Transfer]>,
    memos: Box<str>,
}

impl TransferList {
    /// `transactions` have caused `changes`. Returns `None` unless all are transfers.
    pub fn new(transactions: &[&Transaction], changes: &Changes) -> Option<Self> {
        let (mut transfers, mut memos) = (Vec::with_capacity(transactions.len()), String::new());
        let find_index = |address| changes.accounts.find_index(&address)?.try_into().ok();
        for transaction in transactions {
            let Action::Transfer { amount, memo, .. } = &transaction.get_body().action else {
                return None;
            };
            memos.push_str(memo);
            transfers.push(Transfer {
                amount: *amount,
                sender_index: find_index(transaction.get_sender())?,
                recipient_index: find_index(transaction.get_recipient()?)?,
                memo_length: memo.len().try_into().ok()?,
            });
        }
        Some(Self { transfers: transfers.into(), memos: memos.into() })
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.transfers) + self.memos.len()
    }

    /// Yields the receipts of the block with `effects`, of which this list is a part.
    pub fn iter_receipts(&self, effects: &BlockEffects) -> impl Iterator<Item = Receipt> {
        let get_address = |index: u16| effects.accounts[usize::from(index)].0.address;
        let mut remaining_memos = &*self.memos;
        self.transfers.iter().zip(&effects.transaction_hashes).map(move |(transfer, hash)| {
            let memo;
            (memo, remaining_memos) = remaining_memos.split_at(transfer.memo_length.into());
            Receipt {
                transaction_hash: *hash,
                sender: get_address(transfer.sender_index),
                recipient: get_address(transfer.recipient_index),
                amount: transfer.amount,
                memo: memo.into(),
                output_index: None,
                block: None,
            }
        })
    }
}
