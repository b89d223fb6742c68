//! Bounds what one checkpoint makes final. Rule W8.

use std::collections::HashSet;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Dag, record::Index};

/// From version 3 on, the bodies hold up to this many times the limit, if the excess is repeats.
const MAX_REPEAT_FACTOR: usize = 16;

/// The distinct transactions of one sequence of blocks after the checkpoint. A signer checks the same
/// sequence several times per height.
#[derive(Default)]
pub(super) struct DistinctCounter {
    blocks: Vec<Index>,
    /// The length of `hashes` after each of `blocks`.
    counts: Vec<usize>,
    hashes: HashSet<Hash>,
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
                && self.count_distinct_transactions(blocks)? <= limit))
    }

    /// `blocks` is not empty.
    fn count_distinct_transactions(&self, blocks: &[Index]) -> StoreResult<usize> {
        let counter = &mut *self.distinct_counter.borrow_mut();
        if blocks.iter().zip(&counter.blocks).any(|(block, counted)| block != counted) {
            *counter = DistinctCounter::default();
        }
        for &index in blocks.iter().skip(counter.blocks.len()) {
            let length = self.get_record(index)?.transaction_count;
            if length > 0 {
                let body = self.bodies.load_body(index, length)?;
                counter.hashes.extend(body.iter().map(|transaction| transaction.get_hash()));
            }
            counter.blocks.push(index);
            counter.counts.push(counter.hashes.len());
        }
        Ok(counter.counts[blocks.len() - 1])
    }
}
