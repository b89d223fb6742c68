//! Gives the oldest transfers a part of each body, whatever their rank. Rule L16.
//!
//! Only a bounded number of pending transfers are older than a given one, and a reorg does not make it
//! younger again. So no flood keeps it out of honest blocks.

use std::{collections::HashMap, mem, time::Duration};

use super::{
    pending_set::PendingSet,
    sender_queue::{Entry, SenderQueue, compute_rank},
};
use crate::Transaction;

/// The oldest transfers get one part in this many of a body.
const AGE_SHARE_DIVISOR: usize = 8;
/// The oldest ones with a reservation get another part, which sets the rate at which others win one.
const RESERVED_SHARE_DIVISOR: usize = 16;
/// A generation of [`DisplacedSequences`] ends at this many entries, 4 MiB, or after this time.
const MAX_GENERATION_LENGTH: usize = 1 << 17;
const GENERATION_DURATION: Duration = Duration::from_secs(3600);

/// The order of the transactions in one body.
#[derive(Clone, Copy, Default)]
pub(super) struct AgePriority {
    /// A sender's next transfer has priority if its sequence number is below this.
    end_sequence: u64,
    /// The same for one with a reservation (rule L14).
    reserved_end_sequence: u64,
}

/// Returns the number below which `count` of `sequences` are, or `max_sequence` if all are.
fn find_end_sequence(mut sequences: Vec<u64>, count: usize, max_sequence: u64) -> u64 {
    if sequences.len() > count { *sequences.select_nth_unstable(count).1 } else { max_sequence }
}

impl AgePriority {
    /// Takes the oldest transfers below `overdue_sequence`, for a body of `capacity` transactions.
    pub fn new(pending: &PendingSet, capacity: usize, overdue_sequence: u64) -> Self {
        let count = capacity.div_ceil(AGE_SHARE_DIVISOR);
        if pending.count_transactions() <= count {
            return Self::default();
        }
        let is_overdue = |queue: &&SenderQueue| {
            queue.get_entry(queue.account.nonce).is_some_and(|it| it.sequence < overdue_sequence)
        };
        let (mut sequences, mut reserved_sequences) = (Vec::new(), Vec::new());
        for queue in pending.iter_queues().map(|(_, queue)| queue).filter(is_overdue) {
            let sequence = queue.get_next_transfer().map(|entry| entry.sequence);
            sequences.extend(sequence);
            reserved_sequences.extend(sequence.filter(|_| queue.has_reservation()));
        }
        let reserved_count = capacity.div_ceil(RESERVED_SHARE_DIVISOR);
        Self {
            end_sequence: find_end_sequence(sequences, count, overdue_sequence),
            reserved_end_sequence: find_end_sequence(
                reserved_sequences,
                reserved_count,
                overdue_sequence,
            ),
        }
    }

    /// Returns 0 if `entry` of `queue` has priority, and otherwise its rank (rule L14).
    pub fn compute_rank(&self, queue: &SenderQueue, entry: &Entry) -> u64 {
        let is_old = entry.sequence < self.end_sequence
            || queue.has_reservation() && entry.sequence < self.reserved_end_sequence;
        let has_priority =
            is_old && queue.get_next_transfer().is_some_and(|next| next.nonce == entry.nonce);
        if has_priority { 0 } else { compute_rank(queue.account, entry.nonce) }
    }
}

/// The sequence number that each recently displaced transaction got when it first returned.
#[derive(Default)]
pub(super) struct DisplacedSequences {
    /// By the first 8 bytes of the transaction's hash.
    current: HashMap<u64, u64>,
    previous: HashMap<u64, u64>,
    generation_start: Duration,
}

impl DisplacedSequences {
    /// Frees the older generation if the current one has ended.
    pub fn advance_time(&mut self, now: Duration) {
        if self.current.len() >= MAX_GENERATION_LENGTH
            || now >= self.generation_start + GENERATION_DURATION
        {
            (self.previous, self.generation_start) = (mem::take(&mut self.current), now);
        }
    }

    /// Gives those of `body` that have returned to `pending` since `first_sequence` their earlier number.
    pub fn restore_sequences(
        &mut self,
        pending: &mut PendingSet,
        body: &[Transaction],
        first_sequence: u64,
    ) {
        if pending.get_next_sequence() == first_sequence {
            return;
        }
        for transaction in body {
            if let Some(entry) = pending.get_entry_mut(transaction)
                && entry.sequence >= first_sequence
            {
                let bytes = *transaction.get_hash().0.first_chunk().expect("a hash has 32 bytes");
                let key = u64::from_le_bytes(bytes);
                let sequence = self.previous.get(&key).copied().unwrap_or(entry.sequence);
                entry.sequence = *self.current.entry(key).or_insert(sequence);
            }
        }
    }
}
