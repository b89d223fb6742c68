//! Records when this node learned of each unfinalized block, so that the finality lag includes the time
//! for which it lacked the block (rule R4).

use std::{collections::BTreeMap, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_finality::pivot_time::PivotChain;
use pawl_store::StoreResult;

/// Per [`HeaderSource`]: 500 KiB. Beyond it, the highest header is forgotten.
const MAX_HEADERS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HeaderSource {
    /// The header has valid work, or came from a trusted link.
    Credible,
    /// Anyone could have fabricated it, so it counts only once its block is stored.
    Unverified,
}

#[derive(Default)]
pub struct HeaderTimes {
    /// The parent and the first arrival, by height and hash. One table per [`HeaderSource`], so that
    /// fabricated headers displace no credible one.
    tables: [BTreeMap<(u64, Hash), (Hash, Duration)>; 2],
}

impl HeaderTimes {
    /// Records that a peer has named `block`, a child of `parent_hash`.
    pub fn record_header(
        &mut self,
        now: Duration,
        chain: &impl PivotChain,
        source: HeaderSource,
        (block, parent_hash): (BlockId, Hash),
    ) {
        let (table, (checkpoint_height, _)) =
            (&mut self.tables[source as usize], chain.get_height_range());
        table.entry((block.height, block.hash)).or_insert((parent_hash, now));
        while let Some(entry) = table.first_entry().filter(|it| it.key().0 <= checkpoint_height) {
            entry.remove();
        }
        if table.len() > MAX_HEADERS {
            table.pop_last();
        }
    }

    /// Returns the time from which the block after `checkpoint` would have waited for the confirmation delay,
    /// had this node stored each block when a peer named it. Above the tip, it follows the oldest children.
    pub fn find_first_time(
        &self,
        chain: &impl PivotChain,
        checkpoint: BlockId,
    ) -> StoreResult<Option<Duration>> {
        let (mut hash, mut times) = (checkpoint.hash, Vec::new());
        for height in checkpoint.height + 1..=checkpoint.height + chain.get_min_confirmation_count()
        {
            if height <= chain.get_height_range().1 {
                hash = chain.get_timed_block(height)?.0.hash;
            } else if let Some(child) = self.find_oldest_child(height, hash) {
                hash = child;
            } else {
                return Ok(None);
            }
            times.push(self.tables.iter().filter_map(|it| Some(it.get(&(height, hash))?.1)).min());
        }
        let (Some(&Some(first_time)), Some(&Some(last_time))) = (times.first(), times.last())
        else {
            return Ok(None);
        };
        Ok(Some(first_time.max(last_time.saturating_sub(chain.get_confirmation_delay()))))
    }

    fn find_oldest_child(&self, height: u64, parent_hash: Hash) -> Option<Hash> {
        let table = &self.tables[HeaderSource::Credible as usize];
        let headers = table.range((height, Hash::ZERO)..(height + 1, Hash::ZERO));
        let children = headers.filter(|(_, (hash, _))| *hash == parent_hash);
        children.min_by_key(|(_, (_, time))| *time).map(|((_, hash), _)| *hash)
    }
}
