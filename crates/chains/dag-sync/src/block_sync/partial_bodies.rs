//! Bodies that are known by short ids, and are completed from the mempool and one peer (rule S4).

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use pawl_certificate::Hash;
use pawl_chain::Transaction;
use pawl_gadget::HEDGE_DELAY;

use crate::{Mirror, Request};

pub(super) struct PartialBodies {
    /// The hash of each block, and the length of its body.
    blocks: Vec<(Hash, usize)>,
    /// The concatenated bodies.
    slots: Vec<Option<Transaction>>,
    /// The index and the short id of each empty slot.
    missing: Vec<(u32, u64)>,
    /// Until this time, a transaction that has just been requested elsewhere is not requested.
    pub hedge_at: Duration,
    /// The short ids of the last request, in its order.
    requested_ids: Vec<u64>,
}

impl PartialBodies {
    pub fn new<'a>(now: Duration, bodies: impl IntoIterator<Item = (Hash, &'a Vec<u64>)>) -> Self {
        let (mut blocks, mut missing) = (Vec::new(), Vec::new());
        for (hash, short_ids) in bodies {
            blocks.push((hash, short_ids.len()));
            missing.extend((missing.len() as u32..).zip(short_ids.iter().copied()));
        }
        let slots = vec![None; missing.len()];
        Self { blocks, slots, missing, hedge_at: now + HEDGE_DELAY, requested_ids: Vec::new() }
    }

    fn fill_slots(&mut self, mut find_transaction: impl FnMut(u64) -> Option<Transaction>) {
        self.missing.retain(|&(index, short_id)| {
            self.slots[index as usize] = find_transaction(short_id);
            self.slots[index as usize].is_none()
        });
    }

    /// Takes the transactions that this node holds. Returns whether the bodies are complete.
    pub fn fill_from_mempool(&mut self, mirror: &Mirror) -> bool {
        let short_ids = Vec::from_iter(self.missing.iter().map(|(_, short_id)| *short_id));
        let mut found = mirror.mempool.iter_by_short_ids(&mirror.dag, &short_ids);
        self.fill_slots(|_| found.next().flatten());
        self.missing.is_empty()
    }

    /// Returns whether `received` has the length of the request.
    pub fn fill_from_response(&mut self, received: Vec<Transaction>) -> bool {
        let is_complete = received.len() == self.requested_ids.len();
        let by_short_id: HashMap<_, _> = self.requested_ids.drain(..).zip(received).collect();
        self.fill_slots(|short_id| by_short_id.get(&short_id).cloned());
        is_complete
    }

    /// Returns whether another peer still owes a missing transaction.
    pub fn is_waiting(&self, now: Duration, mirror: &Mirror) -> bool {
        self.missing.iter().rev().any(|&(_, short_id)| {
            mirror.requests.is_outstanding(now, short_id, HEDGE_DELAY)
                && mirror.mempool.find_by_short_id(&mirror.dag, short_id).is_none()
        })
    }

    /// Returns the request for the missing transactions, or `None` if other peers owe all of them.
    pub fn create_request(&mut self, now: Duration, mirror: &mut Mirror) -> Option<Request> {
        let (mut indexes, mut distinct_ids) = (Vec::new(), HashSet::new());
        for &(index, short_id) in &self.missing {
            let is_awaited =
                now < self.hedge_at && mirror.requests.is_outstanding(now, short_id, HEDGE_DELAY);
            if !is_awaited && distinct_ids.insert(short_id) {
                mirror.requests.record_request(now, short_id);
                self.requested_ids.push(short_id);
                indexes.push(index);
            }
        }
        let hashes = self.blocks.iter().map(|(hash, _)| *hash).collect();
        (!indexes.is_empty()).then_some(Request::BlockTransactions { hashes, indexes })
    }

    pub fn cancel_request(&self, mirror: &mut Mirror) {
        self.requested_ids.iter().for_each(|short_id| mirror.requests.cancel_request(*short_id));
    }

    /// # Panics
    /// If a transaction is missing.
    pub fn into_bodies(self) -> Vec<Vec<Transaction>> {
        let mut transactions = self.slots.into_iter().map(|it| it.expect("no slot is empty"));
        self.blocks
            .iter()
            .map(|(_, length)| transactions.by_ref().take(*length).collect())
            .collect()
    }
}
