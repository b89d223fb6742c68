//! Reads a stored body one transaction at a time. Decoded whole, a full body takes 3.5 MiB.

use borsh::BorshDeserialize;
use pawl_certificate::Hash;
use pawl_store::{StoreError, StoreResult};

use super::require_stored;
use crate::{Transaction, dag::Dag};

pub(super) struct StoredBody {
    bytes: Vec<u8>,
    offset: usize,
}

impl StoredBody {
    /// Returns `None` if `dag` does not have the block.
    pub fn load(dag: &Dag, hash: &Hash) -> StoreResult<Option<Self>> {
        // The transactions follow their count.
        let offset = size_of::<u32>();
        Ok(dag.get_encoded_transactions(hash)?.map(|bytes| Self { bytes, offset }))
    }
}

impl Iterator for StoredBody {
    type Item = StoreResult<Transaction>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut bytes = self.bytes.get(self.offset..).filter(|bytes| !bytes.is_empty())?;
        let result = Transaction::deserialize(&mut bytes);
        self.offset = self.bytes.len() - bytes.len();
        Some(result.map_err(|error| StoreError::corrupt("a stored block body", error)))
    }
}

pub(super) fn stream_body(dag: &Dag, hash: &Hash) -> StoreResult<StoredBody> {
    require_stored(StoredBody::load(dag, hash)?, "the body of block", hash)
}
