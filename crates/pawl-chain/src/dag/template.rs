//! The choice of a new block's parent and references.

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap},
};

use pawl_certificate::{Hash, MAX_REFERENCES};
use pawl_store::StoreResult;

use super::{BlockTemplate, Dag, record::Index};

/// Number of most recent arrivals among which leaves are searched.
const RECENT_BLOCKS: u64 = 1024;

/// Number of reference candidates from each of the three sources.
const CANDIDATE_COUNT: usize = 2 * MAX_REFERENCES;

/// Number of blocks that may exceed the epoch before the search of the backlog ends.
const MAX_OVERSIZED_BLOCKS: usize = 8;

impl Dag {
    /// Returns the pivot tip and references to the other live tips.
    /// A backlog that exceeds one epoch is merged oldest first.
    pub fn create_template(&self) -> StoreResult<BlockTemplate> {
        // Rule W11.
        let mut merged = BTreeSet::new();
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
            let past = self.collect_unmerged_past(index, &merged)?;
            let Some(past) = past.filter(|past| !past.is_empty()) else { continue };
            let priority = (past.len(), Reverse(index));
            if queue.peek().is_some_and(|next| *next > priority) {
                queue.push(priority);
            } else {
                merged.extend(past);
                references.push(index);
            }
        }
        let mut references = self.collect_hashes(references)?;
        references.sort_unstable();
        Ok(BlockTemplate { parent: self.state.tip, references })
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

    /// Returns what a reference to `index` adds to an epoch that holds `merged`, if that fits.
    fn collect_unmerged_past(
        &self,
        index: Index,
        merged: &BTreeSet<Index>,
    ) -> StoreResult<Option<BTreeSet<Index>>> {
        let limit = self.get_max_epoch_blocks() - 1 - merged.len();
        let past = self.collect_past(&[index], limit, |block| {
            Ok(block.pivot_merger.is_some() || merged.contains(&block.index))
        })?;
        let Some(past) = past else { return Ok(None) };
        // Rule I7. A full epoch would keep other honest blocks from referencing this one.
        let dead_count = self.count_dead_arrivals(&past)?;
        let is_flood = dead_count > 0
            && dead_count + self.count_dead_arrivals(merged)? > self.get_max_epoch_blocks() / 4;
        Ok((!is_flood).then_some(past))
    }

    /// Counts the `blocks` that were dead on arrival.
    fn count_dead_arrivals(&self, blocks: &BTreeSet<Index>) -> StoreResult<usize> {
        blocks.iter().map(|&index| Ok(usize::from(self.get_record(index)?.epoch.is_none()))).sum()
    }

    /// Fills an epoch with the oldest live blocks and their past, and returns
    /// those of them that no other depends on, oldest first.
    fn find_backlog_tips(&self) -> StoreResult<Vec<Index>> {
        let mut merged = BTreeSet::new();
        let mut tips = BTreeSet::new();
        let mut oversized_count = 0;
        for index in self.scan_unmerged(0, 4 * self.get_max_epoch_blocks())? {
            if merged.contains(&index) || !self.is_live(&self.get_record(index)?)? {
                continue;
            }
            let Some(past) = self.collect_unmerged_past(index, &merged)? else {
                oversized_count += 1;
                if oversized_count == MAX_OVERSIZED_BLOCKS {
                    break;
                }
                continue;
            };
            for &member in &past {
                for dependency in self.get_record(member)?.iter_dependencies() {
                    tips.remove(&dependency);
                }
            }
            merged.extend(past);
            tips.insert(index);
        }
        Ok(tips.into_iter().collect())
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
