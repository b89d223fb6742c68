//! The transactions that peers have recently delivered on request, which the mempool may have refused.

use std::{mem, time::Duration};

use pawl_chain::{HashedShortId, ShortIdMap, Transaction};
use pawl_gadget::REQUEST_TIMEOUT;

/// An entry is kept for one or two generations.
const GENERATION_TIME: Duration = Duration::from_secs(2);
/// Per generation. Beyond the first, gossip may be requested from several peers, and beyond the second, bodies
/// are fetched whole.
const MAX_GOSSIP_ENTRIES: usize = 7 << 16;
const MAX_BLOCK_ENTRIES: usize = 1 << 16;

/// Each pair has the current generation first.
#[derive(Default)]
pub(crate) struct ReceivedTransactions {
    gossip_ids: [ShortIdMap<()>; 2],
    gossip_started_at: Duration,
    /// Those that were requested for a block. They are not verified.
    block_transactions: [ShortIdMap<Option<Transaction>>; 2],
    blocks_started_at: Duration,
}

impl ReceivedTransactions {
    /// A transaction that needs a pairing is not recorded, since its verification may be skipped.
    pub fn record_gossip(&mut self, transactions: &[Transaction]) {
        let ids = &mut self.gossip_ids[0];
        let recorded = transactions.iter().filter(|it| !it.get_body().action.needs_pairing());
        let recorded = recorded.take(MAX_GOSSIP_ENTRIES.saturating_sub(ids.count_values()));
        let short_ids = Vec::from_iter(recorded.map(HashedShortId::from));
        ids.prefetch_slots(&short_ids);
        short_ids.into_iter().for_each(|short_id| ids.insert(short_id, ()));
    }

    /// Removes those of a few hundred `short_ids` that have arrived as gossip.
    pub fn retain_unreceived(&self, short_ids: &mut Vec<HashedShortId>) {
        for gossip_ids in &self.gossip_ids {
            gossip_ids.prefetch_slots(short_ids);
            short_ids.retain(|short_id| gossip_ids.get(*short_id).is_none());
        }
    }

    pub fn add_block_transactions(&mut self, transactions: Vec<Transaction>) {
        let map = &mut self.block_transactions[0];
        for transaction in
            transactions.into_iter().take(MAX_BLOCK_ENTRIES.saturating_sub(map.count_values()))
        {
            map.insert((&transaction).into(), Some(transaction));
        }
    }

    pub fn find_block_transaction(&self, short_id: HashedShortId) -> Option<&Transaction> {
        self.block_transactions.iter().find_map(|it| it.get(short_id)?.as_ref())
    }

    /// `is_rebuilding` is whether a body waits for further transactions. Its earlier ones then stay while they
    /// fit, however slow the responses are, since it would otherwise be fetched again whole.
    pub fn remove_expired(&mut self, now: Duration, is_rebuilding: bool) {
        if now >= self.gossip_started_at + GENERATION_TIME {
            let gossip_ids = ShortIdMap::with_capacity(self.gossip_ids[0].count_values());
            self.gossip_ids[1] = mem::replace(&mut self.gossip_ids[0], gossip_ids);
            self.gossip_started_at = now;
        }
        let is_kept =
            is_rebuilding && self.block_transactions[0].count_values() < MAX_BLOCK_ENTRIES / 4;
        if now >= self.blocks_started_at + if is_kept { REQUEST_TIMEOUT } else { GENERATION_TIME } {
            self.block_transactions[1] = mem::take(&mut self.block_transactions[0]);
            self.blocks_started_at = now;
        }
    }
}
