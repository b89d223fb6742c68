//! The choice of a new block's parent and references.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
};

use pawl_certificate::{Hash, MAX_REFERENCES};
use pawl_store::StoreResult;

use super::{BlockTemplate, Dag, past_set::PastSet, record::Index};
use crate::ledger::require_stored;

/// A side block that is further below the tip is not new, so a small miner cannot save up many. The block
/// of a miner with a round trip of 60 s is about 100 below.
const MAX_NEW_BLOCK_DEPTH: u64 = 128;
/// Upper bound on the new side blocks and their ancestors that one search visits.
const MAX_NEW_BRANCH_BLOCKS: usize = 256;
/// Number of most recent arrivals among which leaves are searched.
const RECENT_BLOCKS: u64 = 1024;

/// Number of reference candidates from each of the three sources.
const CANDIDATE_COUNT: usize = 2 * MAX_REFERENCES;

impl Dag {
    /// Returns the pivot tip and references to the other live tips.
    /// A backlog that exceeds one epoch is merged oldest first.
    pub fn create_template(&self) -> StoreResult<BlockTemplate> {
        // Rule W11.
        let mut epoch = PastSet::new(self);
        let mut references = Vec::new();
        let mut candidates = self.find_backlog_tips()?;
        if candidates.len() > 2 * CANDIDATE_COUNT {
            candidates.drain(CANDIDATE_COUNT..candidates.len() - CANDIDATE_COUNT);
        }
        candidates.extend(self.find_recent_leaves(CANDIDATE_COUNT)?);
        candidates.sort_unstable();
        candidates.dedup();

        // Greedy by the number of added blocks. That number only falls, so the queue holds upper
        // bounds, and a candidate is taken when its exact number still leads.
        let mut queue: BinaryHeap<_> =
            candidates.into_iter().map(|index| (usize::MAX, Reverse(index))).collect();
        while references.len() < MAX_REFERENCES
            && let Some((_, Reverse(index))) = queue.pop()
        {
            let past = epoch.collect_addition(index)?;
            let Some(past) = past.filter(|past| !past.blocks.is_empty()) else { continue };
            let priority = (past.blocks.len(), Reverse(index));
            if queue.peek().is_some_and(|next| *next > priority) {
                queue.push(priority);
            } else {
                epoch.add_blocks(past);
                references.push(index);
            }
        }
        let mut references = self.collect_hashes(references)?;
        references.sort_unstable();
        Ok(BlockTemplate { parent: self.state.tip, references })
    }

    /// Returns references to as many standalone blocks as fit, or `None` unless a recent block is
    /// unreferenceable. Rule W11.
    pub fn select_standalone_references(&self) -> StoreResult<Option<Vec<Hash>>> {
        let Some(indexes) = self.find_standalone_blocks()? else { return Ok(None) };
        let oldest = indexes.into_iter().take(MAX_REFERENCES).map(Ok);
        let mut references = self.collect_hashes(PastSet::new(self).fill(oldest)?)?;
        references.sort_unstable();
        Ok(Some(references))
    }

    /// Returns the *standalone* blocks among the last live arrivals, which add only themselves to an epoch.
    /// Returns `None` unless one of those arrivals is *unreferenceable*: its past exceeds the limits of rule W11.
    fn find_standalone_blocks(&self) -> StoreResult<Option<BTreeSet<Index>>> {
        let (mut indexes, mut has_unreferenceable) = (BTreeSet::new(), false);
        for index in self.arrivals.iter_newest_indexes().take(u64::BITS as usize) {
            if let Some(block) = self.records.get(index)?
                && block.pivot_merger.is_none()
                && self.is_live(&block)?
            {
                match PastSet::new(self).collect_addition(index)? {
                    Some(past) => indexes.extend((past.blocks.len() == 1).then_some(index)),
                    None => has_unreferenceable = true,
                }
            }
        }
        Ok(has_unreferenceable.then_some(indexes))
    }

    /// Returns, in ledger order (rule W5), the blocks that precede a block on `template` in its epoch.
    pub(crate) fn list_merged_blocks(&self, template: &BlockTemplate) -> StoreResult<Vec<Hash>> {
        let load_record = |hash: &Hash| require_stored(self.find_record(hash)?, "block", *hash);
        let references = template.references.iter().map(|hash| Ok(load_record(hash)?.index));
        let references = references.collect::<StoreResult<Vec<_>>>()?;
        let epoch = self.compute_epoch(load_record(&template.parent.hash)?, &references)?;
        self.collect_hashes(epoch.map(|(members, _)| members).unwrap_or_default())
    }

    /// Returns, newest first, the *new* side blocks and their unmerged ancestors. A new one is among the last
    /// live arrivals, and descends from the pivot block at `base_height`. Bit `n` of a block's mask is set
    /// if it is, or is an ancestor of, the new block after which `n` live ones have arrived. All bits
    /// are set for a result of [`Self::find_standalone_blocks`].
    pub(crate) fn list_new_side_blocks(&self, base_height: u64) -> StoreResult<Vec<(Hash, u64)>> {
        let (base_hash, mut masks) = (self.get_pivot_hash(base_height)?, BTreeMap::new());
        let standalone = self.find_standalone_blocks()?.unwrap_or_default();
        for (later_count, index) in (0..u64::BITS).zip(self.arrivals.iter_newest_indexes()) {
            if let Some(block) = self.records.get(index)?
                && block.header.height + MAX_NEW_BLOCK_DEPTH >= self.state.tip.height
                && block.pivot_merger.is_none()
                && self.is_live(&block)?
                && self.get_ancestor(&block.hash, base_height)? == base_hash
            {
                let mask = if standalone.contains(&index) { u64::MAX } else { 1 << later_count };
                masks.insert(index, mask);
            }
        }
        let mut blocks = Vec::new();
        for _ in 0..MAX_NEW_BRANCH_BLOCKS {
            let Some((index, mask)) = masks.pop_last() else { break };
            let block = self.get_record(index)?;
            if self.get_record(block.parent)?.pivot_merger.is_none() {
                *masks.entry(block.parent).or_default() |= mask;
            }
            if block.transaction_count > 0 {
                blocks.push((block.hash, mask));
            }
        }
        Ok(blocks)
    }

    /// Returns up to `limit` recent live blocks that no live block depends on directly, and the
    /// live tip, newest first.
    pub fn get_leaves(&self, limit: usize) -> StoreResult<Vec<Hash>> {
        let mut leaves = self.find_recent_leaves(limit)?;
        if self.state.tip != self.state.checkpoint {
            leaves.push(self.get_pivot_record(self.state.tip.height)?.index);
        }
        leaves.sort_unstable();
        self.collect_hashes(leaves.into_iter().rev().take(limit))
    }

    /// Fills an epoch with the oldest live blocks and their past, and returns
    /// those of them that no other depends on, oldest first.
    fn find_backlog_tips(&self) -> StoreResult<Vec<Index>> {
        let select_live = |index| Ok(self.is_live(&self.get_record(index)?)?.then_some(index));
        let unmerged = self.scan_unmerged(0, 4 * self.get_max_epoch_blocks())?;
        let live_blocks = unmerged.into_iter().map(select_live).filter_map(Result::transpose);
        Ok(Vec::from_iter(PastSet::new(self).fill(live_blocks)?))
    }

    /// Returns up to `limit` recent live leaves besides the tip, newest first.
    fn find_recent_leaves(&self, limit: usize) -> StoreResult<Vec<Index>> {
        let start = self.state.next_index.saturating_sub(RECENT_BLOCKS);
        let mut leaves = Vec::new();
        let mut dependencies = BTreeSet::new();
        for index in self.scan_unmerged(start, RECENT_BLOCKS as usize)?.into_iter().rev() {
            if leaves.len() == limit {
                break;
            }
            let block = self.get_record(index)?;
            if self.is_live(&block)? {
                leaves.extend((!dependencies.contains(&index)).then_some(index));
                dependencies.extend(block.iter_dependencies());
            }
        }
        Ok(leaves)
    }
}
