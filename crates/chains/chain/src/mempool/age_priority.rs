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
/// A generation of [`DisplacedSequences`] ends at this many entries, 4 MiB, or after this time.
const MAX_GENERATION_LENGTH: usize = 1 << 17;
const GENERATION_DURATION: Duration = Duration::from_secs(3600);

/// Returns the sender's next transaction, if it is a funded transfer.
fn get_next_transfer(queue: &SenderQueue) -> Option<&Entry> {
    queue.get_entry(queue.account.nonce).filter(|entry| {
        let action = &entry.transaction.get_body().action;
        action.is_transfer() && action.get_debit() <= queue.account.balance
    })
}

/// The order of the transactions in one body.
#[derive(Clone, Copy)]
pub(super) struct AgePriority {
    /// A sender's next transfer has priority if its sequence number is below this.
    end_sequence: u64,
}

impl AgePriority {
    /// Takes the oldest transfers below `overdue_sequence`, for a body of `capacity` transactions.
    pub fn new(pending: &PendingSet, capacity: usize, overdue_sequence: u64) -> Self {
        let count = capacity.div_ceil(AGE_SHARE_DIVISOR);
        if pending.count_transactions() <= count {
            return Self { end_sequence: 0 };
        }
        let is_overdue = |queue: &&SenderQueue| {
            queue.get_entry(queue.account.nonce).is_some_and(|it| it.sequence < overdue_sequence)
        };
        let queues = pending.iter_queues().map(|(_, queue)| queue).filter(is_overdue);
        let mut sequences =
            Vec::from_iter(queues.filter_map(get_next_transfer).map(|entry| entry.sequence));
        let end_sequence = match sequences.len() > count {
            true => *sequences.select_nth_unstable(count).1,
            false => overdue_sequence,
        };
        Self { end_sequence }
    }

    /// Returns 0 if `entry` of `queue` has priority, and otherwise its rank (rule L14).
    pub fn compute_rank(&self, queue: &SenderQueue, entry: &Entry) -> u64 {
        let has_priority = entry.sequence < self.end_sequence
            && get_next_transfer(queue).is_some_and(|next| next.nonce == entry.nonce);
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
