//! Chooses the transaction that a full mempool evicts for a new one. Rule L14.

use std::collections::BTreeSet;

use pawl_certificate::Address;

use super::sender_queue::{SenderQueue, compute_rank};

/// Blocked transactions keep one part in this many against ready ones of a worse rank. Otherwise a
/// flood of ready ones would limit a sender whose nonces arrive out of order to one per relay hop.
const BLOCKED_RESERVE_DIVISOR: usize = 4;

/// The priority with which a new transaction asks for capacity.
#[derive(Clone, Copy)]
pub(super) struct Priority {
    /// 0 only for a transaction that uses no nonce.
    pub rank: u64,
    pub is_ready: bool,
    /// Whether it can win a reservation.
    pub is_next_transfer: bool,
    pub needs_pairing: bool,
    /// Whether this node would have to keep it after an eviction.
    pub is_retained: bool,
}

impl Priority {
    /// Returns the priority that evicts any transaction without a reservation.
    pub fn to_highest(self) -> Self {
        Self { rank: 0, ..self }
    }
}

/// The last transaction of a sender, unless that has a reservation.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Victim {
    pub rank: u64,
    pub sender: Address,
    pub is_blocked: bool,
}

impl Victim {
    fn new(sender: Address, queue: &SenderQueue) -> Option<Self> {
        let rank = compute_rank(queue.account, queue.get_last_entry()?.nonce);
        let is_reserved = queue.count_entries() == 1 && queue.has_reservation();
        (!is_reserved).then(|| Self { rank, sender, is_blocked: queue.count_blocked_entries() > 0 })
    }
}

#[derive(Default)]
pub(super) struct EvictionIndex {
    ready: BTreeSet<Victim>,
    blocked: BTreeSet<Victim>,
    blocked_count: usize,
}

impl EvictionIndex {
    fn get_set(&mut self, victim: &Victim) -> &mut BTreeSet<Victim> {
        if victim.is_blocked { &mut self.blocked } else { &mut self.ready }
    }

    pub fn insert_queue(&mut self, sender: Address, queue: &SenderQueue) {
        let Some(victim) = Victim::new(sender, queue) else { return };
        self.get_set(&victim).insert(victim);
        self.blocked_count += queue.count_blocked_entries();
    }

    /// `queue` must be unchanged since its insertion.
    pub fn remove_queue(&mut self, sender: Address, queue: &SenderQueue) {
        let Some(victim) = Victim::new(sender, queue) else { return };
        self.get_set(&victim).remove(&victim);
        self.blocked_count -= queue.count_blocked_entries();
    }

    /// Returns what a transaction with `priority` evicts among `transaction_count` pending ones.
    pub fn find_victim(&self, priority: Priority, transaction_count: usize) -> Option<Victim> {
        let (ready, blocked) = (self.ready.last().copied(), self.blocked.last().copied());
        if BLOCKED_RESERVE_DIVISOR * self.blocked_count > transaction_count {
            blocked.filter(|victim| priority.is_ready || priority.rank < victim.rank)
        } else {
            ready.max(blocked).filter(|victim| priority.rank < victim.rank)
        }
    }
}
