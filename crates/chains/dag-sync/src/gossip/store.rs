//! The verified batches that this node has recently used, from which it serves peers and rebuilds bodies.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use pawl_chain::batch::{BatchId, TransactionBatch};

use crate::fetch::Need;

/// A batch is kept for this long after its last use.
pub(crate) const BATCH_RETENTION: Duration = Duration::from_secs(30);
/// The default limit: about 290,000 transfers. That is twice the mempool, whose transactions it shares.
pub(super) const BATCH_STORE_BYTES: usize = 128 << 20;
/// The memory of a decoded transaction, and that of a batch apart from its content.
const TRANSACTION_BYTES: usize = 300;
const BATCH_BYTES: usize = 250;
/// The ids of this many evicted batches are kept, so that a late announcement causes no second download.
const MAX_EVICTED_IDS: usize = 1 << 16;
/// A batch that is announced again after this long holds transactions that a peer's rebroadcast has found pending.
const READMISSION_DELAY: Duration = Duration::from_millis(2500);
/// The delay for one that the mempool has added whole, and so lacks only after an eviction.
const ADDED_READMISSION_DELAY: Duration = Duration::from_secs(15);

enum Slot {
    Verifying,
    Held { batch: Arc<TransactionBatch>, used_at: Duration, readmission_at: Duration },
    Evicted,
}

/// No behavior depends on the order of `slots`.
#[derive(Default)]
pub(crate) struct BatchStore {
    slots: HashMap<BatchId, Slot>,
    /// Each held batch once, with its `used_at` at the time that it was queued.
    held_order: VecDeque<(Duration, BatchId)>,
    evicted_order: VecDeque<(Duration, BatchId)>,
    byte_count: usize,
}

fn count_memory_bytes(batch: &TransactionBatch) -> usize {
    BATCH_BYTES
        + batch.get_encoding().get_byte_count()
        + TRANSACTION_BYTES * batch.get_transactions().len()
}

impl BatchStore {
    pub fn find_batch(&self, id: BatchId) -> Option<&Arc<TransactionBatch>> {
        if let Some(Slot::Held { batch, .. }) = self.slots.get(&id) { Some(batch) } else { None }
    }

    /// Returns whether the batch `id` should be fetched for `need`.
    pub fn is_missing(&self, id: BatchId, need: Need) -> bool {
        self.slots.get(&id).is_none_or(|slot| matches!(slot, Slot::Evicted) && need != Need::Gossip)
    }

    /// Makes other copies of the missing batch `id` unnecessary until its verdict.
    pub(super) fn start_verification(&mut self, id: BatchId) {
        self.slots.insert(id, Slot::Verifying);
    }

    pub(super) fn remove_invalid(&mut self, id: BatchId) {
        if matches!(self.slots.get(&id), Some(Slot::Verifying)) {
            self.slots.remove(&id);
        }
    }

    /// Adds `batch`, or records its use.
    pub fn insert_batch(&mut self, now: Duration, batch: &Arc<TransactionBatch>) {
        let id = batch.get_reference().id;
        if let Some(Slot::Held { used_at, .. }) = self.slots.get_mut(&id) {
            *used_at = now;
        } else {
            self.slots.insert(
                id,
                Slot::Held {
                    batch: batch.clone(),
                    used_at: now,
                    readmission_at: now + READMISSION_DELAY,
                },
            );
            self.held_order.push_back((now, id));
            self.byte_count += count_memory_bytes(batch);
        }
    }

    /// Records that the mempool has added each transaction of the batch `id`.
    pub(super) fn postpone_readmission(&mut self, now: Duration, id: BatchId) {
        if let Some(Slot::Held { readmission_at, .. }) = self.slots.get_mut(&id) {
            *readmission_at = now + ADDED_READMISSION_DELAY;
        }
    }

    /// Returns the batch `id` if it is time to offer it to the mempool again, which may have refused or evicted some of it.
    pub(super) fn take_readmission(
        &mut self,
        now: Duration,
        id: BatchId,
    ) -> Option<Arc<TransactionBatch>> {
        let Some(Slot::Held { batch, used_at, readmission_at }) = self.slots.get_mut(&id) else {
            return None;
        };
        (now >= *readmission_at).then(|| {
            (*used_at, *readmission_at) = (now, now + READMISSION_DELAY);
            batch.clone()
        })
    }

    /// Removes and returns the least recently used batches that have expired or exceed `byte_limit`.
    pub(super) fn evict_batches(
        &mut self,
        now: Duration,
        byte_limit: usize,
    ) -> Vec<Arc<TransactionBatch>> {
        let mut evicted = Vec::new();
        while let Some((queued_at, id)) = self
            .held_order
            .pop_front_if(|it| it.0 + BATCH_RETENTION < now || self.byte_count > byte_limit)
        {
            let Some(Slot::Held { batch, used_at, .. }) = self.slots.get(&id) else {
                unreachable!("it is held")
            };
            if *used_at > queued_at {
                self.held_order.push_back((*used_at, id));
                continue;
            }
            self.byte_count -= count_memory_bytes(batch);
            evicted.push(batch.clone());
            if queued_at + BATCH_RETENTION < now {
                self.slots.remove(&id);
            } else {
                self.slots.insert(id, Slot::Evicted);
                self.evicted_order.push_back((queued_at, id));
            }
        }
        while let Some(&(used_at, id)) = self.evicted_order.front()
            && (used_at + BATCH_RETENTION < now || self.evicted_order.len() > MAX_EVICTED_IDS)
        {
            self.evicted_order.pop_front();
            if matches!(self.slots.get(&id), Some(Slot::Evicted)) {
                self.slots.remove(&id);
            }
        }
        if self.slots.capacity() > 8 * self.slots.len().max(128) {
            self.slots.shrink_to_fit();
            self.held_order.shrink_to_fit();
            self.evicted_order.shrink_to_fit();
        }
        evicted
    }
}
