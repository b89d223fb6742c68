//! Batches: the unit in which transactions travel between nodes (rule S3).
//!
//! A batch has no author and no meaning in consensus. Each transaction remembers a batch that holds it, so the
//! mempool needs no knowledge of batches, and a miner can still name those of its block.

mod encoding;
mod layout;

use std::{
    fmt,
    sync::{Arc, Mutex, Weak},
};

use borsh::{BorshDeserialize, BorshSerialize};
pub use encoding::EncodedTransactions;
pub use layout::{BatchedBody, BodyLayout};

use crate::{Transaction, TransactionError, mempool::MAX_PENDING_TRANSACTION_BYTES};

/// Upper bound on the transactions of a batch.
pub const MAX_BATCH_LENGTH: usize = 1024;

/// The first 8 bytes, big-endian, of the hash of a batch's encoding.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct BatchReference {
    pub id: BatchId,
    /// The number of its transactions.
    pub length: u16,
}

/// 1 to [`MAX_BATCH_LENGTH`] transactions that are valid in every state (rule L4).
#[derive(Debug)]
pub struct TransactionBatch {
    id: BatchId,
    encoding: EncodedTransactions,
    transactions: Vec<Transaction>,
}

/// The newest batch that holds a transaction, and its index there. It does not keep the batch alive.
#[derive(Default)]
pub(crate) struct BatchHint(Mutex<(Weak<TransactionBatch>, u16)>);

impl BatchHint {
    fn access_value<T>(&self, access: impl FnOnce(&mut (Weak<TransactionBatch>, u16)) -> T) -> T {
        access(&mut self.0.lock().expect("no access of a hint panics"))
    }
}

/// A hint is no part of a transaction's value.
impl PartialEq for BatchHint {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for BatchHint {}

impl fmt::Debug for BatchHint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BatchHint")
    }
}

fn needs_pairing(transaction: &Transaction) -> bool {
    transaction.get_body().action.needs_pairing()
}

/// Divides `transactions` into the contents of batches, in their order. One that needs a pairing is a batch by
/// itself, so that the cost of a batch is known before it is decoded.
pub fn split_into_batches(transactions: &[Transaction]) -> impl Iterator<Item = &[Transaction]> {
    let groups = transactions.chunk_by(|left, right| !needs_pairing(left) && !needs_pairing(right));
    groups.flat_map(|group| group.chunks(MAX_BATCH_LENGTH))
}

/// Checks that `transactions` may form a batch.
pub(crate) fn check_batch_limits(transactions: &[Transaction]) -> Result<(), TransactionError> {
    let length = transactions.len();
    let reason = if !(1..=MAX_BATCH_LENGTH).contains(&length) {
        format!("a batch has {length} transactions, expected 1 to {MAX_BATCH_LENGTH}")
    } else if length > 1 && transactions.iter().any(needs_pairing) {
        format!("a batch of {length} transactions has one with a BLS signature")
    } else if let Some(it) =
        transactions.iter().find(|it| it.get_byte_count() > MAX_PENDING_TRANSACTION_BYTES)
    {
        format!(
            "a transaction in a batch has {} bytes; the limit is {MAX_PENDING_TRANSACTION_BYTES}",
            it.get_byte_count()
        )
    } else {
        return Ok(());
    };
    Err(TransactionError::Invalid(reason))
}

impl TransactionBatch {
    /// `transactions` are valid, within the limits of a batch, and the content of `encoding`, which has `id`.
    pub(crate) fn new(
        id: BatchId,
        encoding: EncodedTransactions,
        transactions: Vec<Transaction>,
    ) -> Arc<Self> {
        let batch = Arc::new(Self { id, encoding, transactions });
        for (transaction, index) in batch.transactions.iter().zip(0..) {
            transaction
                .get_batch_hint()
                .access_value(|hint| *hint = (Arc::downgrade(&batch), index));
        }
        batch
    }

    /// Returns new batches with `transactions` in their order. Each must have been in this node's mempool.
    pub fn pack_transactions(transactions: &[Transaction]) -> Vec<Arc<Self>> {
        let create_batch = |transactions: &[Transaction]| {
            let encoding = EncodedTransactions::new(transactions);
            Self::new(encoding.compute_batch_id(), encoding, transactions.to_vec())
        };
        split_into_batches(transactions).map(create_batch).collect()
    }

    pub fn get_reference(&self) -> BatchReference {
        BatchReference { id: self.id, length: self.transactions.len() as u16 }
    }

    pub fn needs_pairing(&self) -> bool {
        needs_pairing(&self.transactions[0])
    }

    pub fn get_encoding(&self) -> &EncodedTransactions {
        &self.encoding
    }

    pub fn get_transactions(&self) -> &[Transaction] {
        &self.transactions
    }
}
