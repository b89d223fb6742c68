//! A set of blocks with their past, within the limits of an honest miner's epoch.

use std::collections::BTreeSet;

use pawl_store::StoreResult;

use super::{Dag, record::Index};

/// Number of blocks that may exceed the limits before [`PastSet::fill`] ends.
const MAX_OVERSIZED_BLOCKS: usize = 8;
/// The references leave each body a quota (rule L18) of at least this fraction of the epoch's limit.
const MIN_QUOTA_DIVISOR: usize = 8;

/// What one block and its past add to a [`PastSet`].
pub struct Addition {
    pub blocks: BTreeSet<Index>,
    /// Number of `blocks` that were dead on arrival.
    dead_arrival_count: usize,
    /// The transactions of `blocks`, up to the least quota per body.
    transaction_count: usize,
    /// The parents and references of `blocks`.
    dependencies: Vec<Index>,
}

pub struct PastSet<'a> {
    dag: &'a Dag,
    members: BTreeSet<Index>,
    dead_arrival_count: usize,
    transaction_count: usize,
}

impl<'a> PastSet<'a> {
    /// Returns the epoch of a child of the tip that has no references, without that child.
    pub fn new(dag: &'a Dag) -> Self {
        Self { dag, members: BTreeSet::new(), dead_arrival_count: 0, transaction_count: 0 }
    }

    /// Returns what the block `index` and its past add to the set, or `None` if that does not fit.
    pub fn collect_addition(&self, index: Index) -> StoreResult<Option<Addition>> {
        let (mut dead_arrival_count, mut transaction_count, mut dependencies) = (0, 0, Vec::new());
        let max_transaction_count = self.dag.parameters.limits.max_epoch_transactions as usize;
        let min_quota = max_transaction_count / MIN_QUOTA_DIVISOR;
        let limit = self.dag.get_max_epoch_blocks() - 1 - self.members.len();
        let window_start = self.dag.compute_window_start(self.dag.state.tip.height + 1);
        let mut is_stale = false;
        let blocks = self.dag.collect_past(&[index], limit, |block| {
            is_stale |= block.pivot_merger.is_some_and(|merger| merger.height < window_start);
            let is_excluded = block.pivot_merger.is_some() || self.members.contains(&block.index);
            if !is_excluded {
                dead_arrival_count += usize::from(block.epoch.is_none());
                transaction_count += min_quota.min(block.transaction_count as usize);
                dependencies.extend(block.iter_dependencies());
            }
            Ok(is_excluded)
        })?;
        // Rule W11. A full epoch would keep other honest blocks from referencing this one.
        let is_flood =
            self.dead_arrival_count + dead_arrival_count > self.dag.get_max_epoch_blocks() / 4;
        // A small flood of better transactions would fill a reduced quota.
        let is_quota_reduced =
            self.transaction_count + transaction_count + min_quota > max_transaction_count;
        Ok(blocks.filter(|_| !is_flood && !is_quota_reduced && !is_stale).map(|blocks| Addition {
            blocks,
            transaction_count,
            dead_arrival_count,
            dependencies,
        }))
    }

    pub fn add_blocks(&mut self, addition: Addition) {
        self.members.extend(addition.blocks);
        self.dead_arrival_count += addition.dead_arrival_count;
        self.transaction_count += addition.transaction_count;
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
            for dependency in &addition.dependencies {
                tips.remove(dependency);
            }
            tips.extend(addition.blocks.get(&index));
            self.add_blocks(addition);
        }
        Ok(tips)
    }
}
