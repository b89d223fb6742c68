//! A set of blocks with their past, within the limits of an honest miner's epoch.

use std::collections::BTreeSet;

use pawl_store::StoreResult;

use super::{
    Dag,
    record::{Index, Record},
};

/// Number of blocks that may exceed the limits before [`PastSet::fill`] ends.
const MAX_OVERSIZED_BLOCKS: usize = 8;

pub struct PastSet<'a> {
    dag: &'a Dag,
    max_block_count: usize,
    /// The blocks that do not count. It holds for their past too.
    is_excluded: fn(&Record) -> bool,
    members: BTreeSet<Index>,
}

impl<'a> PastSet<'a> {
    pub fn new(dag: &'a Dag, max_block_count: usize, is_excluded: fn(&Record) -> bool) -> Self {
        Self { dag, max_block_count, is_excluded, members: BTreeSet::new() }
    }

    /// Returns what the block `index` and its past add to the set, if that fits.
    pub fn collect_addition(&self, index: Index) -> StoreResult<Option<BTreeSet<Index>>> {
        let limit = self.max_block_count - self.members.len();
        let addition = self.dag.collect_past(&[index], limit, |block| {
            Ok((self.is_excluded)(block) || self.members.contains(&block.index))
        })?;
        let Some(addition) = addition else { return Ok(None) };
        // Rule I7. A full epoch would keep other honest blocks from referencing this one.
        let dead_count = self.count_dead_arrivals(&addition)?;
        let is_flood = dead_count > 0
            && dead_count + self.count_dead_arrivals(&self.members)?
                > self.dag.get_max_epoch_blocks() / 4;
        Ok((!is_flood).then_some(addition))
    }

    /// Adds a result of [`Self::collect_addition`].
    pub fn add_blocks(&mut self, addition: BTreeSet<Index>) {
        self.members.extend(addition);
    }

    /// Adds each of `candidates` that fits, in order, and returns the added blocks that no other
    /// added block depends on.
    pub fn fill(
        mut self,
        candidates: impl Iterator<Item = StoreResult<Index>>,
    ) -> StoreResult<BTreeSet<Index>> {
        let mut tips = BTreeSet::new();
        let mut oversized_count = 0;
        for index in candidates {
            let index = index?;
            let Some(addition) = self.collect_addition(index)? else {
                oversized_count += 1;
                if oversized_count == MAX_OVERSIZED_BLOCKS {
                    break;
                }
                continue;
            };
            for &member in &addition {
                for dependency in self.dag.get_record(member)?.iter_dependencies() {
                    tips.remove(&dependency);
                }
            }
            tips.extend(addition.get(&index));
            self.add_blocks(addition);
        }
        Ok(tips)
    }

    /// Counts the `blocks` that were dead on arrival.
    fn count_dead_arrivals(&self, blocks: &BTreeSet<Index>) -> StoreResult<usize> {
        let is_dead_arrival = |index| Ok(self.dag.get_record(index)?.epoch.is_none());
        blocks.iter().map(|&index| is_dead_arrival(index).map(usize::from)).sum()
    }
}
