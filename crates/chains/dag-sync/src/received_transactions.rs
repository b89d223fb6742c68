//! The transactions that peers have recently delivered on request, which the mempool may have refused.

use std::{mem, time::Duration};

use pawl_chain::{HashedShortId, ShortIdMap, Transaction};

/// An entry is kept for one or two generations.
const GENERATION_TIME: Duration = Duration::from_secs(2);
/// Per generation. Beyond the first, gossip may be requested from several peers, and beyond the second, bodies
/// are fetched whole.
const MAX_GOSSIP_ENTRIES: usize = 7 << 16;
const MAX_BLOCK_ENTRIES: usize = 1 << 16;

#[derive(Default)]
struct Generation {
    gossip_ids: ShortIdMap<()>,
    /// Those that were requested for a block. They are not verified.
    block_transactions: ShortIdMap<Option<Transaction>>,
}

#[derive(Default)]
pub(crate) struct ReceivedTransactions {
    /// The current one first.
    generations: [Generation; 2],
    generation_started_at: Duration,
}

impl ReceivedTransactions {
    /// A transaction that needs a pairing is not recorded, since its verification may be skipped.
    pub fn record_gossip(&mut self, transactions: &[Transaction]) {
        let ids = &mut self.generations[0].gossip_ids;
        let recorded = transactions.iter().filter(|it| !it.get_body().action.needs_pairing());
        let recorded = recorded.take(MAX_GOSSIP_ENTRIES.saturating_sub(ids.count_values()));
        let short_ids = Vec::from_iter(recorded.map(HashedShortId::from));
        ids.prefetch_slots(&short_ids);
        short_ids.into_iter().for_each(|short_id| ids.insert(short_id, ()));
    }

    /// Removes those of a few hundred `short_ids` that have arrived as gossip.
    pub fn retain_unreceived(&self, short_ids: &mut Vec<HashedShortId>) {
        for Generation { gossip_ids, .. } in &self.generations {
            gossip_ids.prefetch_slots(short_ids);
            short_ids.retain(|short_id| gossip_ids.get(*short_id).is_none());
        }
    }

    pub fn add_block_transactions(&mut self, transactions: Vec<Transaction>) {
        let map = &mut self.generations[0].block_transactions;
        for transaction in
            transactions.into_iter().take(MAX_BLOCK_ENTRIES.saturating_sub(map.count_values()))
        {
            map.insert((&transaction).into(), Some(transaction));
        }
    }

    pub fn find_block_transaction(&self, short_id: HashedShortId) -> Option<&Transaction> {
        self.generations.iter().find_map(|it| it.block_transactions.get(short_id)?.as_ref())
    }

    pub fn remove_expired(&mut self, now: Duration) {
        if now >= self.generation_started_at + GENERATION_TIME {
            let gossip_ids =
                ShortIdMap::with_capacity(self.generations[0].gossip_ids.count_values());
            self.generations[1] = mem::replace(
                &mut self.generations[0],
                Generation { gossip_ids, ..Generation::default() },
            );
            self.generation_started_at = now;
        }
    }
}
