//! The descendants of one pivot block, with the tracked transactions that each consumes.

use std::{collections::HashMap, time::Duration};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    ChildBlock, Consumption, InclusionChain,
    thresholds::Thresholds,
    tracker::{Entry, Position, Tracker},
};

/// Upper bound on the pivot blocks of a tree, and on its side blocks.
pub(super) const MAX_BLOCKS: usize = 8192;
/// Building a tree executes no further block once it has executed this many transactions.
const MAX_EXECUTION_COST: usize = 1 << 14;
/// The same once this many resources are cached: 20 MiB, plus one block's.
const MAX_CACHED_RESOURCES: usize = 1 << 19;

/// The tracked resources that each side block of the last tree consumes.
pub(super) type ConsumptionCache = HashMap<Hash, Consumption>;

pub(super) struct TreeNode<'a> {
    pub block: ChildBlock,
    /// Less than the node's own index, except in the root.
    pub parent_index: usize,
    /// The number of late transactions with which the block is full.
    pub capacity: usize,
    entries: Vec<&'a Entry>,
}

/// Node 0 is the root. The nodes up to `tip_index` are the pivot chain.
pub(super) struct BlockTree<'a> {
    pub nodes: Vec<TreeNode<'a>>,
    pub root_height: u64,
    pub tip_index: usize,
    /// The greatest lateness that the root has not consumed.
    pub max_lateness: Duration,
    pub is_fallback: bool,
    excluded_entries: Vec<&'a Entry>,
}

impl<'a> BlockTree<'a> {
    /// Returns the pivot chain from the newest block, at `base_height` or above, whose pivot time
    /// exceeds, by `max_displaced_time`, every lateness that it has not consumed, and every one that
    /// allows a restoration.
    pub fn from_pivot_chain(
        chain: &dyn InclusionChain,
        tracker: &'a Tracker,
        (base_hash, base_height): (Hash, u64),
        thresholds: &Thresholds,
        max_displaced_time: Duration,
    ) -> StoreResult<Self> {
        let (mut excluded_entries, mut consumed_entries) =
            (Vec::new(), HashMap::<_, Vec<_>>::new());
        // A fork that repeats the displaced transactions must not bury the chain that it displaced.
        let mut restorable_lateness = Duration::ZERO;
        for entry in tracker.iter_active() {
            if !thresholds.tolerates_first_reorg && thresholds.allows_restoration(entry) {
                restorable_lateness = restorable_lateness.max(entry.lateness.duration);
            }
            match entry.position {
                Position::Consumed(block) => consumed_entries.entry(block.height).or_default(),
                _ => &mut excluded_entries,
            }
            .push(entry);
        }
        let pivot_chain = chain.get_pivot_chain();
        let (mut nodes, mut root_height) = (Vec::new(), pivot_chain.get_height_range().1);
        let create_node = |hash, pivot_time, entries| TreeNode {
            block: ChildBlock { hash, age: pivot_time, pivot_time },
            parent_index: 0,
            capacity: usize::MAX,
            entries,
        };
        let mut max_lateness = find_max_lateness(&excluded_entries);
        let root = loop {
            if root_height <= base_height {
                break create_node(base_hash, Duration::MAX, Vec::new());
            }
            let (block, pivot_time) = pivot_chain.get_timed_block(root_height)?;
            if pivot_time > max_displaced_time + max_lateness.max(restorable_lateness)
                || nodes.len() + 1 == MAX_BLOCKS
            {
                break create_node(block.hash, pivot_time, Vec::new());
            }
            let entries = consumed_entries.remove(&root_height).unwrap_or_default();
            max_lateness = max_lateness.max(find_max_lateness(&entries));
            nodes.push(create_node(block.hash, pivot_time, entries));
            root_height -= 1;
        };
        nodes.push(root);
        nodes.reverse();
        for (index, node) in nodes.iter_mut().enumerate() {
            node.parent_index = index.saturating_sub(1);
        }
        Ok(Self {
            tip_index: nodes.len() - 1,
            nodes,
            root_height,
            max_lateness,
            is_fallback: false,
            excluded_entries,
        })
    }

    /// Returns whether a side block can be better than the tip.
    pub fn needs_side_blocks(&self, thresholds: &Thresholds) -> bool {
        let mut consumed = self.nodes.iter().flat_map(|node| &node.entries);
        !self.excluded_entries.is_empty()
            || consumed.any(|entry| thresholds.allows_restoration(entry))
    }

    /// Adds the side branches, from the tip down. A block beyond the limit on execution is left out
    /// with its descendants, and a later call continues there. Returns the number of executed transactions.
    ///
    /// An earlier pivot block is never left out, and has at least the entries that were seen in it. So no
    /// cost of execution keeps a displaced chain from being restored.
    pub fn add_side_blocks(
        &mut self,
        chain: &mut dyn InclusionChain,
        tracker: &'a Tracker,
        cache: &mut ConsumptionCache,
    ) -> StoreResult<usize> {
        let mut previous_cache = std::mem::take(cache);
        let (mut cost, mut resource_count, mut free_count) = (0, 0, MAX_BLOCKS);
        let mut stack = Vec::from_iter((0..=self.tip_index).map(|index| (index, None)));
        let mut displaced_entries = HashMap::<_, Vec<_>>::new();
        for entry in tracker.iter_active() {
            if let Some((hash, _)) = entry.displaced_block {
                displaced_entries.entry(hash).or_default().push(entry);
            }
        }
        while let Some((mut index, side_block)) = stack.pop() {
            if let Some(block @ ChildBlock { hash, .. }) = side_block {
                let mut consumption = previous_cache.remove(&hash);
                if consumption.is_none()
                    && cost < MAX_EXECUTION_COST
                    && resource_count < MAX_CACHED_RESOURCES
                {
                    let consumption = consumption.insert(chain.execute_side_block(&hash)?);
                    consumption.resources.retain(|resource| tracker.contains(resource));
                    consumption.resources.shrink_to_fit();
                    cost += consumption.cost;
                }
                if consumption.is_none() && block.pivot_time.is_zero() {
                    continue;
                }
                let (mut entries, mut capacity) = (Vec::new(), usize::MAX);
                if let Some(consumption) = consumption {
                    entries.extend(
                        consumption.resources.iter().filter_map(|it| tracker.get_active(it)),
                    );
                    capacity = consumption.capacity;
                    resource_count += consumption.resources.len();
                    cache.insert(hash, consumption);
                }
                if entries.is_empty() {
                    entries = displaced_entries.remove(&hash).unwrap_or_default();
                }
                self.nodes.push(TreeNode { block, parent_index: index, capacity, entries });
                index = self.nodes.len() - 1;
            }
            let pivot_child = (index < self.tip_index).then(|| self.nodes[index + 1].block.hash);
            let mut children = chain.list_children(&self.nodes[index].block.hash, free_count)?;
            children.retain(|child| Some(child.hash) != pivot_child);
            free_count -= children.len();
            stack.extend(children.into_iter().rev().map(|child| (index, Some(child))));
        }
        Ok(cost)
    }

    /// Rule I8. From now on, compares each block with the others and not with the tracked transactions,
    /// so that some block is always the best.
    pub fn apply_fallback(&mut self) {
        self.max_lateness = self.compute_lateness_maxima().into_iter().max().unwrap_or_default();
        self.is_fallback = true;
    }

    /// Returns the number of blocks and of their entries.
    pub fn count_items(&self) -> usize {
        self.nodes.iter().map(|node| 1 + node.entries.len()).sum::<usize>()
            + self.excluded_entries.len()
    }

    /// Returns, for each node, the greatest lateness that it or an ancestor consumes.
    pub fn compute_lateness_maxima(&self) -> Vec<Duration> {
        let mut maxima: Vec<Duration> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            let inherited = maxima.get(node.parent_index).copied().unwrap_or_default();
            maxima.push(inherited.max(find_max_lateness(&node.entries)));
        }
        maxima
    }

    /// Returns, for each node, the sum of `weigh` over what it and its ancestors consume.
    pub fn compute_coverage(&self, weigh: impl Fn(&Entry) -> u64) -> Coverage {
        let sum_entries = |entries: &[&Entry]| entries.iter().map(|it| weigh(it)).sum::<u64>();
        let mut by_node: Vec<u64> = Vec::with_capacity(self.nodes.len());
        for node in &self.nodes {
            by_node.push(by_node.get(node.parent_index).unwrap_or(&0) + sum_entries(&node.entries));
        }
        let total = match self.is_fallback {
            true => by_node.iter().copied().max().unwrap_or(0),
            false => by_node[self.tip_index] + sum_entries(&self.excluded_entries),
        };
        Coverage { total, by_node }
    }

    /// Returns, for each node, the greatest `coverage` among it and its descendants.
    pub fn compute_subtree_maxima(&self, coverage: &Coverage) -> Vec<u64> {
        let mut maxima = coverage.by_node.clone();
        for (index, node) in self.nodes.iter().enumerate().rev() {
            maxima[node.parent_index] = maxima[node.parent_index].max(maxima[index]);
        }
        maxima
    }

    /// Returns the oldest ancestor of the side block at `index` that is off the pivot chain.
    pub fn find_side_root(&self, mut index: usize) -> &TreeNode<'a> {
        while self.nodes[index].parent_index > self.tip_index {
            index = self.nodes[index].parent_index;
        }
        &self.nodes[index]
    }

    /// Returns the pivot time of the pivot block that is a sibling of `side_root`.
    pub fn get_displaced_time(&self, side_root: &TreeNode) -> Duration {
        let sibling = self.nodes[..=self.tip_index].get(side_root.parent_index + 1);
        sibling.map_or(Duration::ZERO, |node| node.block.pivot_time)
    }
}

fn find_max_lateness(entries: &[&Entry]) -> Duration {
    entries.iter().map(|entry| entry.lateness.duration).max().unwrap_or_default()
}

pub(super) struct Coverage {
    pub by_node: Vec<u64>,
    /// The sum over all tracked transactions that the root has not consumed. In the fallback, the greatest of `by_node`.
    pub total: u64,
}
