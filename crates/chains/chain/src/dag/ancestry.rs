//! Ancestors, liveness, pasts and epochs.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, BinaryHeap},
    sync::Arc,
};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    BlockStatus, Dag,
    record::{Index, Link, MAX_MERGERS, Record},
};

/// Decides which blocks are in the past of one block that is live or the checkpoint.
pub struct PastQuery<'a> {
    dag: &'a Dag,
    block: Arc<Record>,
    /// Height of the newest ancestor on the pivot chain.
    fork_height: u64,
    /// The newest ancestor whose epoch is not in `scanned_mergers`.
    next_ancestor: Arc<Record>,
    /// Filled only on demand, and only for blocks whose `mergers` are incomplete.
    scanned_mergers: BTreeMap<Index, Link>,
}

impl<'a> PastQuery<'a> {
    pub fn new(dag: &'a Dag, block: Arc<Record>) -> StoreResult<Self> {
        let fork_height = match block.is_pivot() {
            true => block.header.height,
            false => dag.find_side_root(block.clone())?.header.height - 1,
        };
        let next_ancestor = block.clone();
        Ok(Self { dag, block, fork_height, next_ancestor, scanned_mergers: BTreeMap::new() })
    }

    pub fn contains(&mut self, target: &Record) -> StoreResult<bool> {
        Ok(self.find_merger(target)?.is_some())
    }

    /// Returns the ancestor, or the block itself, whose epoch holds `target`.
    fn find_merger(&mut self, target: &Record) -> StoreResult<Option<Link>> {
        if target.pivot_merger.is_some_and(|merger| merger.height <= self.fork_height) {
            return Ok(target.pivot_merger);
        }
        if target.index > self.block.index || self.block.is_pivot() {
            return Ok(None);
        }
        let side_heights = self.fork_height + 1..=self.block.header.height;
        for &merger in target.mergers.iter().chain([&target.get_link()]) {
            if side_heights.contains(&merger.height)
                && self.dag.find_ancestor(self.block.clone(), merger.height)?.index == merger.index
            {
                return Ok(Some(merger));
            }
        }
        let Some(last_listed) = target.mergers.get(MAX_MERGERS - 1) else { return Ok(None) };
        while !self.next_ancestor.is_pivot() && self.next_ancestor.index > last_listed.index {
            for index in self.next_ancestor.epoch.iter().flatten() {
                if self.dag.get_record(*index)?.mergers.len() == MAX_MERGERS {
                    self.scanned_mergers.insert(*index, self.next_ancestor.get_link());
                }
            }
            self.next_ancestor = self.dag.get_record(self.next_ancestor.parent)?;
        }
        Ok(self.scanned_mergers.get(&target.index).copied())
    }
}

impl Dag {
    /// Returns the jump link for a child of `parent`.
    pub(super) fn compute_jump(&self, parent: &Record) -> StoreResult<Link> {
        let Some(second_jump) = self.find_dependency(parent.jump.index)?.map(|it| it.jump) else {
            return Ok(parent.get_link());
        };
        let first_distance = parent.header.height - parent.jump.height;
        let is_merged = first_distance == parent.jump.height - second_jump.height;
        Ok(if is_merged { second_jump } else { parent.get_link() })
    }

    /// Returns the ancestor of `block` at `height`, which is at most the height of `block`.
    pub(super) fn find_ancestor(
        &self,
        mut block: Arc<Record>,
        height: u64,
    ) -> StoreResult<Arc<Record>> {
        while block.header.height > height {
            if block.is_pivot() {
                return self.get_pivot_record(height);
            }
            let next = if block.jump.height >= height { block.jump.index } else { block.parent };
            block = self.get_record(next)?;
        }
        Ok(block)
    }

    /// Returns the oldest stored ancestor off the pivot chain of `block`, which is not a pivot block.
    pub(super) fn find_side_root(&self, mut block: Arc<Record>) -> StoreResult<Arc<Record>> {
        loop {
            let Some(parent) = self.find_dependency(block.parent)?.filter(|it| !it.is_pivot())
            else {
                return Ok(block);
            };
            block = self
                .find_dependency(block.jump.index)?
                .filter(|it| !it.is_pivot())
                .unwrap_or(parent);
        }
    }

    /// Rule W4. The status is derived, so that a checkpoint kills a fork without visiting it.
    pub(super) fn compute_status(&self, block: &Arc<Record>) -> StoreResult<BlockStatus> {
        if block.is_final() {
            return Ok(BlockStatus::Final);
        }
        let is_live = block.is_pivot()
            || block.epoch.is_some() && {
                let root = self.find_side_root(block.clone())?;
                root.header.height > self.state.checkpoint.height
                    && self.find_dependency(root.parent)?.is_some()
            };
        Ok(if is_live { BlockStatus::Live } else { BlockStatus::Dead })
    }

    pub(super) fn is_live(&self, block: &Arc<Record>) -> StoreResult<bool> {
        Ok(self.compute_status(block)? == BlockStatus::Live)
    }

    pub(super) fn find_live_record(&self, hash: &Hash) -> StoreResult<Option<Arc<Record>>> {
        match self.find_record(hash)? {
            Some(block) if self.is_live(&block)? => Ok(Some(block)),
            _ => Ok(None),
        }
    }

    /// Like [`Self::find_live_record`], but also accepts the checkpoint's pivot block.
    pub(super) fn find_extendable_record(&self, hash: &Hash) -> StoreResult<Option<Arc<Record>>> {
        match *hash == self.state.checkpoint.hash {
            true => self.find_record(hash),
            false => self.find_live_record(hash),
        }
    }

    /// Like [`Self::find_live_record`], but also accepts a final pivot block.
    pub(super) fn find_chain_record(&self, hash: &Hash) -> StoreResult<Option<Arc<Record>>> {
        match self.find_record(hash)? {
            Some(block) if block.is_pivot() || self.is_live(&block)? => Ok(Some(block)),
            _ => Ok(None),
        }
    }

    /// Returns `roots` and their past, without the blocks for which `is_excluded` holds, which must
    /// then hold for their past too. `None` if more than `limit` blocks remain, or one is pruned.
    pub(super) fn collect_past(
        &self,
        roots: &[Index],
        limit: usize,
        mut is_excluded: impl FnMut(&Record) -> StoreResult<bool>,
    ) -> StoreResult<Option<BTreeSet<Index>>> {
        let mut past = BTreeSet::new();
        let mut visited = BTreeSet::new();
        let mut stack = roots.to_vec();
        while let Some(index) = stack.pop() {
            if !visited.insert(index) {
                continue;
            }
            let Some(block) = self.find_dependency(index)? else { return Ok(None) };
            if is_excluded(&block)? {
                continue;
            }
            if past.len() == limit {
                return Ok(None);
            }
            past.insert(index);
            stack.extend(block.iter_dependencies());
        }
        Ok(Some(past))
    }

    /// Rules W5 and W6. Returns the epoch of a new block, without that block, and the height of the
    /// oldest epoch that it depends on. `None` if it exceeds `max_epoch_blocks` or needs a pruned block.
    pub(super) fn compute_epoch(
        &self,
        parent: Arc<Record>,
        references: &[Index],
    ) -> StoreResult<Option<(Vec<Index>, u64)>> {
        let mut oldest_height = parent.header.height;
        let mut parent_past = PastQuery::new(self, parent)?;
        let limit = self.get_max_epoch_blocks() - 1;
        let members = self.collect_past(references, limit, |block| {
            let merger = parent_past.find_merger(block)?;
            oldest_height = merger.map_or(oldest_height, |it| it.height.min(oldest_height));
            Ok(merger.is_some())
        })?;
        members.map(|members| Ok((self.sort_epoch(&members)?, oldest_height))).transpose()
    }

    /// Repeatedly emits the smallest hash among the members whose dependencies have been emitted.
    fn sort_epoch(&self, members: &BTreeSet<Index>) -> StoreResult<Vec<Index>> {
        let mut waiting = BTreeMap::new();
        let mut edges = BTreeSet::new();
        let mut ready = BinaryHeap::new();
        for &index in members {
            let block = self.get_record(index)?;
            let edge_count = edges.len();
            let dependencies = block.iter_dependencies().filter(|other| members.contains(other));
            edges.extend(dependencies.map(|dependency| (dependency, index)));
            match edges.len() - edge_count {
                0 => ready.push(Reverse((block.hash, index))),
                dependency_count => _ = waiting.insert(index, (block.hash, dependency_count)),
            }
        }
        let mut order = Vec::with_capacity(members.len());
        while let Some(Reverse((_, index))) = ready.pop() {
            order.push(index);
            for (_, dependent) in edges.range((index, 0)..=(index, Index::MAX)) {
                let (hash, dependency_count) =
                    waiting.get_mut(dependent).expect("a member with an edge is waiting");
                *dependency_count -= 1;
                if *dependency_count == 0 {
                    ready.push(Reverse((*hash, *dependent)));
                }
            }
        }
        Ok(order)
    }
}
