//! Measures the recent work on the side branches that contain a transaction (rule B15).

use std::{collections::BTreeMap, time::Duration};

use pawl_certificate::{BlockId, Hash};

use crate::mirror::BlockTree;

/// Support falls by one block per this many stored blocks. So it lasts only with that share of the work.
const DECAY_BLOCK_COUNT: u64 = 16;
/// Bounds the time for which a transaction is remembered.
const MAX_SUPPORT: u64 = 16;

#[derive(Clone, Copy, Default)]
pub(super) struct Support {
    /// The blocks with a lower arrival index are counted.
    next_arrival_index: u64,
    /// The number of stored blocks at which the support is zero.
    expiry_index: u64,
}

impl Support {
    /// Counts the new blocks among `containing_blocks` and their descendants.
    pub fn add_blocks(&mut self, sizes: &mut BranchSizes, containing_blocks: &[BlockId]) {
        let (first_index, next_index) =
            (self.next_arrival_index, sizes.tree.get_next_arrival_index());
        let count: u64 =
            containing_blocks.iter().map(|it| sizes.count_blocks(*it, first_index)).sum();
        let expiry_index = self.expiry_index.max(next_index) + count * DECAY_BLOCK_COUNT;
        self.expiry_index = expiry_index.min(next_index + MAX_SUPPORT * DECAY_BLOCK_COUNT);
        self.next_arrival_index = next_index;
    }

    pub fn raise_to(&mut self, tree: &BlockTree, block_count: u64) {
        let expiry_index = tree.get_next_arrival_index() + block_count * DECAY_BLOCK_COUNT;
        self.expiry_index = self.expiry_index.max(expiry_index);
    }

    pub fn count_blocks(&self, tree: &BlockTree) -> u64 {
        self.expiry_index.saturating_sub(tree.get_next_arrival_index()).div_ceil(DECAY_BLOCK_COUNT)
    }
}

/// Returns whether `block` was on the pivot chain for `race_time`, and the block that has displaced it arrived
/// that much later. Honest miners had it by then, so a conflict in their mempools does not explain that.
pub(super) fn is_overtaken(tree: &BlockTree, block: BlockId, race_time: Duration) -> bool {
    let get_age = |hash: Hash| tree.get_record(&hash).map(|record| tree.get_age(record));
    let rival_age = tree.get_pivot_hash(block.height).and_then(get_age);
    rival_age.zip(get_age(block.hash)).is_some_and(|(rival_age, age)| age >= rival_age + race_time)
        && tree.get_pivot_time(&block.hash) >= Some(race_time)
}

/// The newest arrival indexes of each side block's subtree, computed on demand for one state of the tree.
pub(super) struct BranchSizes<'a> {
    tree: &'a BlockTree,
    /// Up to [`MAX_SUPPORT`] for each side block from `min_height` on, in descending order.
    arrival_indexes: BTreeMap<Hash, Vec<u64>>,
    min_height: u64,
}

impl<'a> BranchSizes<'a> {
    pub fn new(tree: &'a BlockTree) -> Self {
        Self { tree, arrival_indexes: BTreeMap::new(), min_height: u64::MAX }
    }

    /// Counts those of `root` and its descendants that have an arrival index of at least `first_index`.
    /// Returns zero for a pivot block.
    fn count_blocks(&mut self, root: BlockId, first_index: u64) -> u64 {
        let (tree, min_height) = (self.tree, self.min_height);
        let blocks = tree.iter_blocks(root.height).take_while(|it| it.height < min_height);
        for block in Vec::from_iter(blocks.filter(|it| !tree.is_pivot(*it))).into_iter().rev() {
            let record = tree.get_record(&block.hash).expect("the block is in the tree");
            let mut indexes = self.arrival_indexes.remove(&block.hash).unwrap_or_default();
            indexes.push(record.arrival_index);
            indexes.sort_unstable_by(|left, right| right.cmp(left));
            indexes.truncate(MAX_SUPPORT as usize);
            self.arrival_indexes
                .entry(record.header.get_parent_hash())
                .or_default()
                .extend(&indexes);
            self.arrival_indexes.insert(block.hash, indexes);
        }
        self.min_height = min_height.min(root.height);
        let indexes = self.arrival_indexes.get(&root.hash).filter(|_| !tree.is_pivot(root));
        indexes.map_or(0, |it| it.iter().filter(|index| **index >= first_index).count() as u64)
    }
}
