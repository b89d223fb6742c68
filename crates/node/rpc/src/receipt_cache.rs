//! Verified receipt lists with their Merkle trees. A large list is read in many pages and proofs,
//! each of which would otherwise decode and hash all of it.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use pawl_certificate::{Checkpoint, Receipt, merkle::MerkleTree};
use pawl_store::{StoreError, StoreResult, Table};

/// A shorter list takes less than a millisecond to load, and is not cached.
const MIN_CACHED_RECEIPTS: u32 = 1024;
/// The largest checkpoint: 25 MiB without memos, and 42 MiB with the longest ones.
const MAX_CACHED_RECEIPTS: usize = 1 << 17;
const ENTRY_LIFETIME: Duration = Duration::from_secs(5);
const NO_PANIC: &str = "no code panics while it holds the cache";

pub(crate) struct VerifiedReceipts {
    pub receipts: Vec<Receipt>,
    pub tree: MerkleTree,
}

impl VerifiedReceipts {
    fn verify(checkpoint: &Checkpoint, receipts: Vec<Receipt>) -> StoreResult<Arc<Self>> {
        let tree = MerkleTree::new(receipts.iter().map(Receipt::compute_hash).collect());
        let (actual, expected) = (tree.get_root(), checkpoint.receipts_root);
        if actual != expected {
            let reason =
                format!("the root of {} receipts is {actual}, expected {expected}", receipts.len());
            return Err(StoreError::corrupt_row(
                Table::Receipts,
                &checkpoint.height.to_be_bytes(),
                reason,
            ));
        }
        Ok(Arc::new(Self { receipts, tree }))
    }
}

/// By checkpoint height, oldest entry first.
type Entries = VecDeque<(u64, Arc<VerifiedReceipts>)>;

#[derive(Clone, Default)]
pub(crate) struct ReceiptCache {
    entries: Arc<Mutex<Entries>>,
    /// Held while a large list loads, so that concurrent requests neither repeat nor multiply it.
    load_lock: Arc<Mutex<()>>,
}

impl ReceiptCache {
    /// Must be called within a Tokio runtime, which expires the entry.
    pub fn get_receipts(
        &self,
        checkpoint: &Checkpoint,
        load_receipts: impl FnOnce() -> StoreResult<Vec<Receipt>>,
    ) -> StoreResult<Arc<VerifiedReceipts>> {
        let height = checkpoint.height;
        if checkpoint.receipt_count < MIN_CACHED_RECEIPTS {
            return VerifiedReceipts::verify(checkpoint, load_receipts()?);
        }
        if let Some(list) = self.find_entry(height) {
            return Ok(list);
        }
        let _load_guard = self.load_lock.lock().expect(NO_PANIC);
        if let Some(list) = self.find_entry(height) {
            return Ok(list);
        }
        self.evict_entries(MAX_CACHED_RECEIPTS.saturating_sub(checkpoint.receipt_count as usize));
        let list = VerifiedReceipts::verify(checkpoint, load_receipts()?)?;
        self.lock_entries().push_back((height, list.clone()));
        let cache = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(ENTRY_LIFETIME).await;
            cache.lock_entries().retain(|entry| entry.0 != height);
        });
        Ok(list)
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect(NO_PANIC)
    }

    fn find_entry(&self, height: u64) -> Option<Arc<VerifiedReceipts>> {
        self.lock_entries().iter().find(|entry| entry.0 == height).map(|entry| entry.1.clone())
    }

    fn evict_entries(&self, max_receipt_count: usize) {
        let mut entries = self.lock_entries();
        while entries.iter().map(|entry| entry.1.receipts.len()).sum::<usize>() > max_receipt_count
        {
            entries.pop_front();
        }
    }
}
