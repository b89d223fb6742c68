//! Hides the uncertified blocks of a final-only node that had other peers (rule B11).
//!
//! `reconsiderblock` also restores a block's descendants. So a hidden block that becomes final stays
//! hidden until the checkpoint has reached the height of its last descendant.

use std::collections::BTreeMap;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;
use tracing::error;

use super::Step;
use crate::{Branch, NodeRequest, mirror::Mirror};

#[derive(Default, PartialEq)]
enum ListingState {
    #[default]
    Outdated,
    Requested,
    Current,
}

#[derive(Default)]
pub(super) struct HiddenBlocks {
    /// Whether the inactive branches that descend from the node's tip are listed.
    listing_state: ListingState,
    /// Those branches, until a final block conflicts with the root. The submission of a block whose
    /// body was missing also activates each descendant whose body the node has.
    initial_branches: Vec<Branch>,
    /// For each root above the checkpoint, the greatest height at which the node is known to have had a block
    /// of its branch.
    branch_heights: BTreeMap<BlockId, u64>,
    /// The same for all branches whose root is final.
    final_branch_height: u64,
    /// A final block that the node has marked invalid, and whether its descendants have been listed.
    marked_block: Option<(BlockId, bool)>,
}

impl HiddenBlocks {
    /// Returns whether a node whose `tip` is final can no longer show a block that is not.
    pub fn is_resolved(&self, tip: BlockId) -> bool {
        self.listing_state == ListingState::Current
            && tip.height >= self.get_max_height()
            && self.marked_block.is_none()
            && self.initial_branches.iter().all(|branch| {
                // A branch with another block at the height of `tip` conflicts with a final block.
                tip.height >= branch.tip.height
                    || branch.get_hash(tip.height).is_some_and(|hash| hash != tip.hash)
            })
    }

    /// Returns the greatest height of an uncertified block that can return to the node's active chain.
    fn get_max_height(&self) -> u64 {
        self.branch_heights.values().copied().fold(self.final_branch_height, u64::max)
    }

    /// Returns whether `height` is a new maximum for the branch of `root`.
    fn record_height(&mut self, root: BlockId, height: u64) -> bool {
        let max_height = self.branch_heights.entry(root).or_default();
        std::mem::replace(max_height, height.max(*max_height)) < height
    }

    /// A branch that conflicts with a final block never returns.
    pub fn remove_conflicting_branches(&mut self, mirror: &Mirror) -> StoreResult<()> {
        let is_decided =
            |root: &BlockId, _: &mut _| root.height <= mirror.tree.get_checkpoint().height;
        for (root, height) in self.branch_heights.extract_if(.., is_decided) {
            if mirror.contains_block(root)? {
                self.final_branch_height = self.final_branch_height.max(height);
            }
        }
        for index in (0..self.initial_branches.len()).rev() {
            let root = self.initial_branches[index].root;
            if root.height <= mirror.tree.get_checkpoint().height && !mirror.contains_block(root)? {
                self.initial_branches.swap_remove(index);
            }
        }
        Ok(())
    }

    /// Has the branches listed again: an invalidation has moved the tip, or a peer may have added some.
    pub fn reset_listing(&mut self) {
        self.listing_state = ListingState::Outdated;
    }

    pub fn has_marked_block(&self) -> bool {
        self.marked_block.is_some()
    }

    pub fn record_marked_block(&mut self, block: BlockId) {
        self.marked_block = Some((block, false));
    }

    pub fn add_branches(&mut self, mirror: &Mirror, branches: &[Branch]) -> StoreResult<()> {
        if self.listing_state == ListingState::Requested {
            self.listing_state = ListingState::Current;
            self.initial_branches = branches.to_vec();
            for branch in branches {
                self.record_height(branch.root, branch.root.height);
            }
            self.remove_conflicting_branches(mirror)?;
        }
        let Some((block, _)) = self.marked_block else { return Ok(()) };
        let heights = branches.iter().filter(|it| it.root == block).map(|it| it.tip.height);
        self.final_branch_height = heights.fold(self.final_branch_height, u64::max);
        self.marked_block = Some((block, true));
        Ok(())
    }

    /// `first_hash` is the node's active block above the checkpoint, if it has one.
    pub fn select_request(
        &mut self,
        Step { context, mirror, certified, .. }: &Step,
        tip: BlockId,
        first_hash: Option<Hash>,
    ) -> Option<NodeRequest> {
        let list_branches = |height| NodeRequest::ListBranches {
            min_tip_height: height,
            root_heights: height..u64::MAX,
        };
        if self.listing_state != ListingState::Current {
            self.listing_state = ListingState::Requested;
            return Some(list_branches(tip.height + 1));
        }
        let finalized_height = mirror.tree.get_checkpoint().height;
        if let Some(hash) = first_hash.filter(|_| certified.admits_uncertified(context)) {
            if self.record_height(BlockId { height: finalized_height + 1, hash }, tip.height) {
                error!(
                    tip_height = tip.height,
                    finalized_height,
                    "the final-only node has blocks that are not final; \
                     credit nothing from its wallet until pawl_getWorkChain shows is_final_only_ready"
                );
            }
            // Without a lease, these may be final blocks whose certificates this node has lost.
            let has_lease = context.peers.get_leases().is_valid(context.lease_time);
            return has_lease.then_some(NodeRequest::InvalidateBlock(hash));
        }
        let max_height = self.get_max_height();
        match self.marked_block? {
            (block, false) => Some(list_branches(block.height)),
            (block, true) => (self.marked_block.take_if(|_| finalized_height >= max_height))
                .map(|_| NodeRequest::ReconsiderBlock(block.hash)),
        }
    }
}
