//! The received parts of blocks that do not fit one frame (rule B14).
//!
//! Nothing authenticates a part, so their total is bounded. Cancelling a fetch takes that total in
//! other parts, all from fetches that started later: silent links and honest copies cancel none.

use std::{cmp::Reverse, collections::BTreeSet, sync::Arc, time::Duration};

use pawl_certificate::{Hash, hash_value};
use pawl_peers::ConnectionId;

use super::message::MAX_PART_BYTES;
use crate::RawBlock;

/// Upper bound on the distinct parts of all fetches: 128 MB.
const MAX_PART_COUNT: usize = 32;

/// The leading parts of one block, each of [`MAX_PART_BYTES`].
#[derive(Default)]
pub(super) struct BlockParts(Vec<(Hash, Arc<Vec<u8>>)>);

impl BlockParts {
    pub fn count_bytes(&self) -> usize {
        self.0.len() * MAX_PART_BYTES
    }

    /// Appends `bytes`, or the copy of them that one of `others` holds.
    pub fn push_part<'a>(&mut self, bytes: Vec<u8>, others: impl Iterator<Item = &'a Self>) {
        let hash = hash_value("pawl/block-part", &bytes);
        let held = others.flat_map(|it| &it.0).find(|part| part.0 == hash);
        let copy = held.or(self.0.iter().find(|part| part.0 == hash)).cloned();
        self.0.push(copy.unwrap_or_else(|| (hash, Arc::new(bytes))));
    }

    pub fn complete_block(self, last_part: &[u8]) -> RawBlock {
        let parts = self.0.iter().map(|(_, bytes)| bytes.as_slice());
        RawBlock(Vec::from_iter(parts.chain([last_part])).concat().into())
    }
}

/// Whether the link of a fetch is trusted (rule S21), and when the fetch started.
pub(super) type FetchRank = (bool, Duration);

/// Returns the `fetches` of the least rank that exceed [`MAX_PART_COUNT`].
pub(super) fn list_excess_fetches<'a>(
    fetches: impl Iterator<Item = (ConnectionId, FetchRank, &'a BlockParts)>,
) -> Vec<ConnectionId> {
    let mut fetches = Vec::from_iter(fetches);
    fetches.sort_by_key(|(_, rank, _)| Reverse(*rank));
    let mut kept_hashes = BTreeSet::new();
    fetches.retain(|(_, _, parts)| {
        let hashes = parts.0.iter().map(|(hash, _)| *hash);
        let added = BTreeSet::from_iter(hashes.filter(|hash| !kept_hashes.contains(hash)));
        let is_excess = kept_hashes.len() + added.len() > MAX_PART_COUNT;
        kept_hashes.extend(added.into_iter().filter(|_| !is_excess));
        is_excess
    });
    fetches.into_iter().map(|(connection, ..)| connection).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns fetches of four parts each. Those with equal entries of `block_indexes` have equal parts.
    fn create_fetches(block_indexes: impl Iterator<Item = u8>) -> Vec<BlockParts> {
        let mut fetches = Vec::new();
        for block_index in block_indexes {
            let mut parts = BlockParts::default();
            (0..4).for_each(|index| parts.push_part(vec![block_index, index], fetches.iter()));
            fetches.push(parts);
        }
        fetches
    }

    /// The index of a fetch is its connection id and its start time. Only link 0 is trusted.
    fn list_excess_indexes(fetches: &[BlockParts]) -> Vec<u64> {
        let fetches = (0..).zip(fetches);
        let fetches = fetches
            .map(|(index, it)| (ConnectionId(index), (index == 0, Duration::from_secs(index)), it));
        list_excess_fetches(fetches).into_iter().map(|connection| connection.0).collect()
    }

    #[test]
    fn only_the_oldest_untrusted_fetches_beyond_the_limit_are_cancelled() {
        assert_eq!(list_excess_indexes(&create_fetches(0..8)), [0; 0]);
        assert_eq!(list_excess_indexes(&create_fetches(0..10)), [2, 1]);
    }

    #[test]
    fn fetches_of_one_block_share_their_parts_and_cancel_none() {
        let mut fetches = create_fetches([7; 300].into_iter());
        assert_eq!(list_excess_indexes(&fetches), [0; 0]);
        assert_eq!(Arc::strong_count(&fetches[0].0[3].1), 300);
        assert_eq!(*fetches.remove(9).complete_block(&[9]).0, [7, 0, 7, 1, 7, 2, 7, 3, 9]);
    }
}
