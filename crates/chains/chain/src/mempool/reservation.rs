//! Reserves a part of a full mempool for senders' next transfers, whatever their rank. Rule L14.
//!
//! A transfer that its rank would keep out or evict takes part in a draw. The chance falls as the
//! reserved part fills, but stays above 0, so a flood cannot take every reservation by arriving first. A
//! winner stays until rule L16 mines it by age, and wins again if a reorg returns it.

use std::{collections::HashSet, mem};

use pawl_certificate::Hash;

use crate::Transaction;

/// Every transfer wins while the reservations are below one part in this many of the mempool's entries.
const FREE_SHARE_DIVISOR: u64 = 24;
/// The chance halves this often until the reservations are twice as many.
const HALVING_COUNT: u64 = 32;
/// A generation of winners ends at this length.
const MAX_GENERATION_LENGTH: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Reservations {
    /// The senders whose next transfer is pending and reserved.
    pub count: u64,
    seed: u64,
    /// The short ids of recent winners.
    winners: HashSet<u64>,
    previous_winners: HashSet<u64>,
}

fn read_prefix(bytes: &[u8; 32]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("32 bytes have a prefix of 8"))
}

impl Reservations {
    /// Starts the draw of the pivot tip `tip_hash`.
    pub fn start_draw(&mut self, tip_hash: &Hash) {
        // Multiplicative hashing needs an odd factor. The work of a block fixes the first bytes.
        let bytes = *tip_hash.0.last_chunk().expect("a hash has 32 bytes");
        self.seed = u64::from_le_bytes(bytes) | 1;
    }

    /// Returns how often the chance may halve before the sender of `transfer` loses the present draw.
    pub fn count_won_halvings(&self, transfer: &Transaction) -> u32 {
        (read_prefix(&transfer.get_body().sender.0) | 1).wrapping_mul(self.seed).leading_zeros()
    }

    /// Returns whether `transfer` wins the present draw of a mempool for `max_entry_count` transactions.
    pub fn is_winner(&self, transfer: &Transaction, max_entry_count: u64) -> bool {
        let free_count = max_entry_count.div_ceil(FREE_SHARE_DIVISOR).max(1);
        let halving_count =
            (self.count + 1).saturating_sub(free_count) * HALVING_COUNT / free_count;
        let short_id = transfer.get_short_id();
        u64::from(self.count_won_halvings(transfer)) >= halving_count
            || self.winners.contains(&short_id)
            || self.previous_winners.contains(&short_id)
    }

    pub fn record_winner(&mut self, transfer: &Transaction) {
        if self.winners.len() >= MAX_GENERATION_LENGTH {
            self.previous_winners = mem::take(&mut self.winners);
        }
        self.winners.insert(transfer.get_short_id());
    }
}
