//! Transactions as bytes, which a node forwards without any work per transaction.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{encode, hash_value};

use super::{BatchId, BatchReference, needs_pairing};
use crate::{Transaction, transaction_map::get_short_id};

/// No transaction is shorter.
const MIN_TRANSACTION_BYTES: usize = 100;

/// The Borsh encoding of a batch or a body, not necessarily valid. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize)]
pub struct EncodedTransactions(Arc<Vec<u8>>);

impl EncodedTransactions {
    pub fn new(transactions: &[Transaction]) -> Self {
        Self(Arc::new(encode(transactions)))
    }

    pub fn decode(&self) -> io::Result<Vec<Transaction>> {
        borsh::from_slice(&self.0)
    }

    pub fn get_byte_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the number of transactions that the encoding states.
    pub fn get_length(&self) -> usize {
        self.0.first_chunk().map_or(0, |prefix| u32::from_le_bytes(*prefix) as usize)
    }

    /// Returns whether this is one transaction that needs a pairing.
    pub fn needs_pairing(&self) -> bool {
        self.get_length() == 1 && self.decode().is_ok_and(|it| it.iter().any(needs_pairing))
    }

    pub fn compute_batch_id(&self) -> BatchId {
        BatchId(get_short_id(&hash_value("pawl/batch", &self.0[..])))
    }

    pub fn compute_reference(&self) -> BatchReference {
        BatchReference { id: self.compute_batch_id(), length: self.get_length() as u16 }
    }
}

/// Refuses a stated length that the size cannot hold, so that either bounds the cost of the other.
impl BorshDeserialize for EncodedTransactions {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let encoding = Self(Arc::new(Vec::deserialize_reader(reader)?));
        let (length, byte_count) = (encoding.get_length(), encoding.get_byte_count());
        if byte_count < size_of::<u32>() || length > byte_count / MIN_TRANSACTION_BYTES {
            return Err(io::Error::other(format!(
                "{byte_count} bytes cannot hold a list of {length} transactions"
            )));
        }
        Ok(encoding)
    }
}
