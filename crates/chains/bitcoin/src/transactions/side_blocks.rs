//! Finds transactions in stored blocks that are not on the pivot chain. Rule B16 submits those when
//! their block dies, and a reorg can restore the block before that.

use std::collections::{BTreeMap, BTreeSet};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use crate::{BlockTransaction, RawTransaction, mirror::Mirror};

/// No further block is decoded for one slice of a status query once this many bytes have been.
const MAX_DECODED_BYTES: usize = 2 << 20;

/// The blocks that one slice of a status query has decoded.
#[derive(Default)]
pub(super) struct SideBlockReader {
    block_hashes: BTreeSet<Hash>,
    /// `None` for a coinbase or an integration transaction, which no mempool accepts.
    transactions: BTreeMap<Hash, Option<BlockTransaction>>,
    byte_count: usize,
}

impl SideBlockReader {
    pub fn is_full(&self) -> bool {
        self.byte_count >= MAX_DECODED_BYTES
    }

    /// Returns whether a side block or a dead block has the unmined transaction `hash`.
    pub fn has_transaction(&mut self, mirror: &Mirror, hash: &Hash) -> StoreResult<bool> {
        let Some(block_hash) = mirror.load_containing_hashes(hash)?.pop() else { return Ok(false) };
        // The index also lists the immature coinbase of a final block, whose body may be deleted.
        if mirror.final_chain.reader.get_by_hash(&block_hash)?.is_some() {
            return Ok(false);
        }
        if !self.is_full() && self.block_hashes.insert(block_hash) {
            for (index, it) in mirror.load_transactions(&block_hash)?.into_iter().enumerate() {
                self.byte_count += it.body.total_size();
                self.transactions.insert(it.hash, (index > 0 && !it.is_integration).then_some(it));
            }
        }
        Ok(self.transactions.get(hash).is_none_or(Option::is_some))
    }

    /// Returns a transaction that [`Self::has_transaction`] has found, unless an extension block has
    /// merged it or its block is beyond [`MAX_DECODED_BYTES`].
    pub fn get_transaction(&self, hash: &Hash) -> Option<RawTransaction> {
        self.transactions.get(hash)?.as_ref().map(|it| RawTransaction::encode(&it.body))
    }
}
