//! Marks the node's inactive branches that conflict with the checkpoint, before an active block is
//! invalidated. The node could otherwise switch to one of them (rule B5).

use std::collections::BTreeSet;

use pawl_certificate::BlockId;
use pawl_store::StoreResult;

use crate::{Branch, NodeRequest, mirror::Mirror};

/// A branch whose tip is further below the checkpoint cannot outweigh it.
const HEIGHT_MARGIN: u64 = 2016;

#[derive(Default)]
pub(super) struct Sweeper {
    /// The checkpoint height and the height of the newest final block on the active chain, as of the
    /// newest request. The node lists branches by where they leave that chain.
    requested_heights: Option<(u64, u64)>,
    /// Every dead branch whose first block is at most at this height is marked.
    swept_height: Option<u64>,
}

impl Sweeper {
    /// Returns the request that must precede an invalidation, if any. `active` is a block of the mirror
    /// that is on the active chain, and the newest such block if it is below the checkpoint.
    pub fn request_branches(&mut self, mirror: &Mirror, active: BlockId) -> Option<NodeRequest> {
        let height = mirror.tree.get_checkpoint().height;
        let heights = (height, active.height.min(height));
        let min_tip_height = height.saturating_sub(HEIGHT_MARGIN);
        let root_heights = self.swept_height.map_or(0, |it| it + 1)..height + 1;
        (self.requested_heights.replace(heights) != Some(heights))
            .then_some(NodeRequest::ListBranches { min_tip_height, root_heights })
    }

    /// A branch whose tip is invalid is no exception, since its other blocks may be valid.
    pub fn list_invalidations(
        &mut self,
        mirror: &Mirror,
        branches: &[Branch],
    ) -> StoreResult<Vec<NodeRequest>> {
        let Some((height, active_height)) = self.requested_heights else { return Ok(Vec::new()) };
        let mut requests = Vec::new();
        for root in BTreeSet::from_iter(branches.iter().map(|branch| branch.root)) {
            if mirror.get_chain_hash(root.height)?.is_some_and(|hash| hash != root.hash) {
                requests.push(NodeRequest::InvalidateBlock(root.hash));
            }
        }
        self.swept_height = self.swept_height.max((active_height == height).then_some(height));
        Ok(requests)
    }
}
