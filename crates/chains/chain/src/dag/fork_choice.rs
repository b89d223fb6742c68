//! Incremental GHOST from the checkpoint or the required block.
//!
//! A new block can change only the decision at the point where its branch leaves the pivot chain.
//! So weights are maintained only there: in the record of each side root (a child of a pivot block
//! that is not one itself), and summed per height in `SideWeights`. The weights inside a side
//! branch are computed when the pivot chain moves into it.

use std::{cmp::Reverse, sync::Arc};

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::{
    Dag,
    record::{Index, Record},
};

/// Rule W9. Interval after a deep reorg, per block of the two subtrees, before the next one.
const REORG_INTERVAL_NS_PER_BLOCK: u64 = 1_000_000;

/// Rule W7. The greater rank wins: the heavier subtree, then the smaller hash.
type Rank = (u64, Reverse<Hash>);

impl Dag {
    /// Returns the number of live blocks in the subtree of a live block, itself included. Costs
    /// time linear in that number for a block off the pivot chain.
    pub fn get_subtree_weight(&self, hash: &Hash) -> StoreResult<Option<u64>> {
        let Some(root) = self.find_live_record(hash)? else { return Ok(None) };
        if root.is_pivot() {
            return Ok(Some(self.compute_rank(&root)?.0));
        }
        let mut weight = 1;
        let mut stack = Vec::from_iter(root.first_child);
        while let Some(index) = stack.pop() {
            let block = self.get_record(index)?;
            stack.extend(block.next_sibling.into_iter().chain(block.first_child));
            weight += 1;
        }
        Ok(Some(weight))
    }

    /// Returns the rank of a pivot block or a side root.
    fn compute_rank(&self, block: &Record) -> StoreResult<Rank> {
        let height = block.header.height;
        let weight = match block.is_pivot() {
            true => self.state.tip.height - height + 1 + self.side_weights.sum_from(height)?,
            false => block.weight,
        };
        Ok((weight, Reverse(block.hash)))
    }

    /// Updates fork choice for the new live block `index`. Returns the reorg depth.
    pub(super) fn add_live_block(&mut self, index: Index) -> StoreResult<u64> {
        let block = self.get_record(index)?;
        let is_required = self.state.required_block == Some(block.hash);
        let mut challenger = None;
        if block.header.parent_hash == self.state.tip.hash {
            self.push_pivot_block(&block, false)?;
        } else {
            self.set_unmerged(index, true);
            let side_root = self.find_side_root(block)?.get_link();
            self.get_record_mut(side_root.index)?.weight += 1;
            let fork_height = side_root.height - 1;
            self.side_weights.set(fork_height, self.side_weights.get(fork_height)? + 1)?;
            challenger = Some(side_root).filter(|_| fork_height >= self.state.forced_height);
        }
        if is_required {
            let checkpoint = self.get_pivot_record(self.state.checkpoint.height)?;
            return self.recompute_fork(checkpoint, self.state.required_block);
        }
        if self.is_deferred_reorg_due() {
            return self.refresh_fork_choice();
        }
        let Some(challenger) = challenger else { return Ok(0) };
        let challenger_rank = self.compute_rank(&*self.get_record(challenger.index)?)?;
        let incumbent_rank = self.compute_rank(&*self.get_pivot_record(challenger.height)?)?;
        if challenger_rank < incumbent_rank
            || self.defer_reorg(challenger_rank.0 + incumbent_rank.0)
        {
            return Ok(0);
        }
        self.move_pivot_chain(challenger.index)
    }

    /// Rule W9. Returns whether a reorg between subtrees of `block_count` blocks has to wait.
    fn defer_reorg(&mut self, block_count: u64) -> bool {
        if block_count <= self.limits.immediate_reorg_blocks {
            return false;
        }
        if self.state.clock < self.next_deep_reorg {
            self.state.is_fork_choice_stale = true;
            return true;
        }
        self.next_deep_reorg = self.state.clock + block_count * REORG_INTERVAL_NS_PER_BLOCK;
        false
    }

    fn is_deferred_reorg_due(&self) -> bool {
        self.state.is_fork_choice_stale && self.state.clock >= self.next_deep_reorg
    }

    /// Recomputes fork choice from the current checkpoint and requirement.
    pub(super) fn refresh_fork_choice(&mut self) -> StoreResult<u64> {
        let checkpoint = self.get_pivot_record(self.state.checkpoint.height)?;
        self.choose_fork(checkpoint, self.state.required_block)
    }

    /// Rules W7 and I5. Updates the pivot chain for the checkpoint `root`, which is live or the
    /// current one, and `required_block`. Returns the reorg depth.
    pub(super) fn choose_fork(
        &mut self,
        root: Arc<Record>,
        required_block: Option<Hash>,
    ) -> StoreResult<u64> {
        let is_unchanged = root.is_pivot() && required_block == self.state.required_block;
        if is_unchanged && !self.is_deferred_reorg_due() {
            return Ok(0);
        }
        self.recompute_fork(root, required_block)
    }

    fn recompute_fork(
        &mut self,
        root: Arc<Record>,
        required_block: Option<Hash>,
    ) -> StoreResult<u64> {
        let old_tip = self.get_pivot_record(self.state.tip.height)?;
        let root_height = root.header.height;
        if self.state.is_fork_choice_stale {
            if self.is_deferred_reorg_due() {
                self.defer_reorg(self.state.unfinalized_count); // Starts the next interval.
            }
            self.state.forced_height = self.state.tip.height;
        }
        self.move_pivot_chain(root.index)?;
        let mut checked_height = root_height;
        if let Some(hash) = required_block
            && let Some(required) = self.find_live_record(&hash)?
            && required.header.height > root_height
            && self.find_ancestor(required.clone(), root_height)?.index == root.index
        {
            self.move_pivot_chain(required.index)?;
            checked_height = required.header.height;
        }
        for height in checked_height..=self.state.forced_height.min(self.state.tip.height) {
            if self.side_weights.get(height)? == 0 {
                continue;
            }
            let best_child = self.select_child(&*self.get_pivot_record(height)?)?;
            if let Some(child) = best_child.filter(|child| !child.is_pivot()) {
                self.move_pivot_chain(child.index)?;
                break;
            }
        }
        self.state.forced_height = checked_height;
        self.state.is_fork_choice_stale = false;
        let old_tip = self.get_record(old_tip.index)?;
        if old_tip.is_pivot() {
            return Ok(0);
        }
        Ok(old_tip.header.height + 1 - self.find_side_root(old_tip)?.header.height)
    }

    /// Returns the child of the pivot block `parent` with the greatest rank.
    fn select_child(&self, parent: &Record) -> StoreResult<Option<Arc<Record>>> {
        let mut best: Option<(Rank, Arc<Record>)> = None;
        let mut next = parent.first_child;
        while let Some(index) = next {
            let child = self.get_record(index)?;
            next = child.next_sibling;
            let rank = self.compute_rank(&child)?;
            if best.as_ref().is_none_or(|(best_rank, _)| rank > *best_rank) {
                best = Some((rank, child));
            }
        }
        Ok(best.map(|(_, child)| child))
    }

    /// Routes the pivot chain through the live block `target`, then by GHOST. Returns the number of
    /// blocks that left it.
    fn move_pivot_chain(&mut self, target: Index) -> StoreResult<u64> {
        let target = self.get_record(target)?;
        if target.is_pivot() {
            return Ok(0);
        }
        let side_root = self.find_side_root(target.clone())?.get_link();
        self.compute_subtree_weights(side_root.index)?;
        let target = self.get_record(target.index)?; // Its weight may have changed.
        let reorg_depth = self.state.tip.height + 1 - side_root.height;
        for _ in 0..reorg_depth {
            self.pop_pivot_block()?;
            self.spill_changes()?;
        }
        loop {
            let tip = self.get_pivot_record(self.state.tip.height)?;
            let child = match tip.header.height < target.header.height {
                true => Some(self.find_ancestor(target.clone(), tip.header.height + 1)?),
                false => self.select_child(&tip)?,
            };
            let Some(child) = child else { return Ok(reorg_depth) };
            let sibling_weight = self.side_weights.get(tip.header.height)? - child.weight;
            self.side_weights.set(tip.header.height, sibling_weight)?;
            self.side_weights.set(child.header.height, child.weight - 1)?;
            self.push_pivot_block(&child, true)?;
            self.spill_changes()?;
        }
    }

    /// Sets `weight` throughout the subtree of `root`, in post-order and in constant memory.
    fn compute_subtree_weights(&mut self, root: Index) -> StoreResult<()> {
        let mut block = self.get_record(root)?;
        loop {
            while let Some(child) = block.first_child {
                block = self.get_record(child)?;
            }
            loop {
                let (mut weight, mut next) = (1, block.first_child);
                while let Some(index) = next {
                    let child = self.get_record(index)?;
                    weight += child.weight;
                    next = child.next_sibling;
                }
                if block.weight != weight {
                    self.get_record_mut(block.index)?.weight = weight;
                    self.spill_changes()?;
                }
                if block.index == root {
                    return Ok(());
                }
                if let Some(sibling) = block.next_sibling {
                    block = self.get_record(sibling)?;
                    break;
                }
                block = self.get_record(block.parent)?;
            }
        }
    }

    /// Appends a child of the tip. `is_unmerged` tells whether it is listed as unmerged.
    fn push_pivot_block(&mut self, block: &Record, is_unmerged: bool) -> StoreResult<()> {
        for index in block.iter_epoch() {
            self.get_record_mut(index)?.pivot_merger = Some(block.get_link());
            if is_unmerged || index != block.index {
                self.set_unmerged(index, false);
            }
        }
        let clock = self.state.clock;
        self.get_record_mut(block.index)?.pivot_timer.start_period(clock);
        let height = block.header.height;
        self.first_untimed_height = Some(self.first_untimed_height.unwrap_or(height).min(height));
        self.pivot_chain.put(height, block.index);
        self.state.tip = block.get_id();
        Ok(())
    }

    /// Turns the tip into a side root.
    fn pop_pivot_block(&mut self) -> StoreResult<()> {
        let height = self.state.tip.height;
        let block = self.get_pivot_record(height)?;
        let weight = 1 + self.side_weights.get(height)?;
        self.side_weights.set(height, 0)?;
        self.side_weights.set(height - 1, self.side_weights.get(height - 1)? + weight)?;
        let clock = self.state.clock;
        for index in block.iter_epoch() {
            self.get_record_mut(index)?.pivot_merger = None;
            self.set_unmerged(index, true);
        }
        let record = self.get_record_mut(block.index)?;
        record.weight = weight;
        record.pivot_timer.end_period(clock);
        self.pivot_chain.delete(height);
        self.state.tip = self.get_record(block.parent)?.get_id();
        Ok(())
    }
}
