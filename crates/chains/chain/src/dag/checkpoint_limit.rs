//! Bounds what one checkpoint makes final. Rule W8.

use std::collections::{BTreeMap, HashSet};

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Dag, record::Index};

/// From version 3 on, the bodies hold up to this many times the limit, if the excess is repeats.
const MAX_REPEAT_FACTOR: usize = 16;

/// A total over each prefix of one sequence of blocks after the checkpoint. A signer checks the same
/// sequence several times per height.
#[derive(Default)]
struct PrefixTotals<T> {
    /// Each block, with the total up to it.
    totals: Vec<(Index, usize)>,
    state: T,
}

impl<T: Default> PrefixTotals<T> {
    /// `blocks` is not empty. `add_block` returns the new total.
    fn compute_total(
        &mut self,
        blocks: &[Index],
        mut add_block: impl FnMut(&mut T, Index) -> StoreResult<usize>,
    ) -> StoreResult<usize> {
        if blocks.iter().zip(&self.totals).any(|(block, (counted, _))| block != counted) {
            *self = Self::default();
        }
        for &index in blocks.iter().skip(self.totals.len()) {
            self.totals.push((index, add_block(&mut self.state, index)?));
        }
        Ok(self.totals[blocks.len() - 1].1)
    }
}

#[derive(Default)]
pub(super) struct DistinctCounter {
    /// The length of the part of each stored segment that the bodies use.
    segments: PrefixTotals<BTreeMap<Index, usize>>,
    hashes: PrefixTotals<HashSet<Hash>>,
}

impl Dag {
    /// Returns the newest ancestor of the live block `hash`, or the block itself, that adds at most
    /// `max_epoch_blocks` blocks to the final ledger and, unless they are one epoch, at most
    /// `max_checkpoint_transactions` transactions. `None` unless `hash` is live or the checkpoint.
    pub fn limit_checkpoint(&self, hash: &Hash) -> StoreResult<Option<BlockId>> {
        let Some(block) = self.find_extendable_record(hash)? else { return Ok(None) };
        let (mut blocks, mut transaction_count) = (Vec::new(), 0);
        let mut newest = None;
        for height in self.state.checkpoint.height + 1..=block.header.height {
            let ancestor = self.find_ancestor(block.clone(), height)?;
            for index in ancestor.iter_epoch() {
                blocks.push(index);
                transaction_count += self.get_record(index)?.transaction_count as usize;
            }
            if blocks.len() > self.get_max_epoch_blocks()
                || (newest.is_some() && !self.is_within_limit(&blocks, transaction_count)?)
            {
                break;
            }
            newest = Some(ancestor.get_id());
        }
        Ok(newest.or(Some(self.state.checkpoint)))
    }

    /// The bodies of `blocks` hold `transaction_count` transactions. It reads none within the limit.
    fn is_within_limit(&self, blocks: &[Index], transaction_count: usize) -> StoreResult<bool> {
        let limit = self.parameters.limits.max_checkpoint_transactions as usize;
        // Only the parameters of version 3 and later have a `reference_depth`.
        let counts_distinct = self.parameters.reference_depth > 0;
        Ok(transaction_count <= limit
            || (counts_distinct
                && transaction_count <= MAX_REPEAT_FACTOR * limit
                && (self.count_stored_transactions(blocks)? <= limit
                    || self.count_distinct_transactions(blocks)? <= limit)))
    }

    /// Returns an upper bound on the distinct transactions of `blocks`, and reads no body.
    fn count_stored_transactions(&self, blocks: &[Index]) -> StoreResult<usize> {
        self.distinct_counter.borrow_mut().segments.compute_total(blocks, |lengths, index| {
            let body_length = self.get_record(index)?.transaction_count;
            for (segment, length) in self.bodies.list_used_segments(index, body_length)? {
                lengths.entry(segment).and_modify(|it| *it = length.max(*it)).or_insert(length);
            }
            Ok(lengths.values().sum())
        })
    }

    fn count_distinct_transactions(&self, blocks: &[Index]) -> StoreResult<usize> {
        self.distinct_counter.borrow_mut().hashes.compute_total(blocks, |hashes, index| {
            let length = self.get_record(index)?.transaction_count;
            if length > 0 {
                let body = self.bodies.load_body(index, length)?;
                hashes.extend(body.iter().map(|transaction| transaction.get_hash()));
            }
            Ok(hashes.len())
        })
    }
}
