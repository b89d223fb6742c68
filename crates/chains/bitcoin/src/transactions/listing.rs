//! Reads the cache of the enforcing node's mempool, for display.

use pawl_certificate::Hash;

use super::Transactions;
use crate::RawTransaction;

/// It can have a replaced, evicted or mined transaction until the node's next listing (rule O5).
#[derive(Clone, Copy)]
pub struct MempoolView<'a>(&'a Transactions);

impl Transactions {
    /// Returns `None` until the mempool has been listed in this session.
    pub fn get_mempool_view(&self) -> Option<MempoolView<'_>> {
        self.mempool.is_listed().then_some(MempoolView(self))
    }
}

impl<'a> MempoolView<'a> {
    pub fn iter_hashes(self, skipped_count: usize) -> impl Iterator<Item = Hash> {
        self.0.mempool.hashes.get_range(skipped_count..).into_iter().flatten().copied()
    }

    pub fn contains(self, hash: &Hash) -> bool {
        self.0.mempool.hashes.contains(hash)
    }

    /// Only the newest transactions have a copy.
    pub fn get_copy(self, hash: &Hash) -> Option<&'a RawTransaction> {
        self.0.mempool.get_recent_copy(hash)
    }
}
