//! Chooses the pending transactions that are relayed again. Rule S3.

use std::mem;

use super::{
    pending_set::PendingSet,
    sender_queue::{Entry, compute_rank},
};
use crate::Transaction;

#[derive(Default)]
pub(super) struct RebroadcastCursor {
    /// The mempool's next sequence number at the last `collect_stale_transactions`.
    stale_sequence: u64,
    /// The sequence number at which the rotation over blocked transactions continues.
    blocked_sequence: u64,
}

impl RebroadcastCursor {
    pub fn collect_stale_transactions(
        &mut self,
        pending: &PendingSet,
        limit: usize,
    ) -> Vec<Transaction> {
        let end_sequence = mem::replace(&mut self.stale_sequence, pending.get_next_sequence());
        self.collect_transactions(pending, end_sequence, limit)
    }

    /// Returns up to `limit` transactions below `end_sequence`: the ready ones by rank and age, then
    /// the blocked ones in rotation. Without the latter, the nonces of a sender that are spread over
    /// several nodes would each move only after the previous one has been mined.
    pub fn collect_transactions(
        &mut self,
        pending: &PendingSet,
        end_sequence: u64,
        limit: usize,
    ) -> Vec<Transaction> {
        // Whether it is blocked, its rank, and its position among equals.
        let nonceless = pending.iter_nonceless().filter(|entry| entry.sequence < end_sequence);
        let mut entries: Vec<((bool, u64, u64), &Entry)> =
            nonceless.map(|entry| ((false, 0, entry.sequence), entry)).collect();
        for (_, queue) in pending.iter_queues() {
            let ready_count = queue.count_ready_entries();
            let stale = queue.iter_entries().enumerate().filter(|it| it.1.sequence < end_sequence);
            entries.extend(stale.map(|(index, entry)| {
                let key = match index < ready_count {
                    // No flood of a better rank keeps these from the draws of other nodes (rule L14).
                    true if index == 0 && (entry.is_stored || queue.has_reservation()) => {
                        (false, 0, entry.sequence)
                    }
                    true => (false, compute_rank(queue.account, entry.nonce), entry.sequence),
                    false => (true, 0, entry.sequence.wrapping_sub(self.blocked_sequence)),
                };
                (key, entry)
            }));
        }
        if entries.len() > limit {
            entries.select_nth_unstable_by_key(limit, |(key, _)| *key);
            entries.truncate(limit);
        }
        entries.sort_unstable_by_key(|(key, _)| *key);
        if let Some(((true, ..), last)) = entries.last() {
            self.blocked_sequence = last.sequence + 1;
        }
        entries.into_iter().map(|(_, entry)| entry.transaction.clone()).collect()
    }
}
