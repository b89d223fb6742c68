//! Finds where a node's active chain leaves the blocks of the mirror.

use std::collections::{BTreeMap, BTreeSet};

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use crate::{
    NodeRequest, NodeResponse, RawHeader,
    links::{MAX_BLOCKS, MAX_HEADERS},
    mirror::Mirror,
};

/// A search divides the remaining range into this many parts per request.
const SEARCH_FANOUT: u64 = 16;

pub(super) enum Location {
    /// The search continues with this request.
    Searching(NodeRequest),
    /// The active chain has none of the known blocks. The anchor's ancestors are being fetched.
    Waiting,
    /// `common` is the newest block of the active chain that the mirror has.
    Found { common: BlockId, is_tip: bool },
}

#[derive(Default)]
pub(super) struct Locator {
    tip: Option<BlockId>,
    /// The newest [`crate::NodeReport::BlockAnnounced`] since `tip` was requested.
    announcement: Option<Option<Hash>>,
    /// Whether the outstanding request reads the tip because the node has announced another hash.
    is_reading_announced_tip: bool,
    /// Blocks of the active chain, by height.
    samples: BTreeMap<u64, Hash>,
    /// The height of `common` in the newest [`Location::Found`].
    common_height: Option<u64>,
}

impl Locator {
    pub fn get_tip(&self) -> Option<BlockId> {
        self.tip
    }

    /// Returns the height of the newest block that the active chain is known to share with the mirror.
    pub fn get_common_height(&self) -> Option<u64> {
        Some(self.common_height?.min(self.tip?.height))
    }

    pub fn record_announcement(&mut self, hash: Option<Hash>) {
        self.announcement = Some(hash);
    }

    /// Returns whether the node has announced a hash other than that of `tip`, and has yet to return its tip.
    pub fn is_tip_stale(&self) -> bool {
        self.is_reading_announced_tip
            || self.announcement.flatten().zip(self.tip).is_some_and(|(hash, tip)| hash != tip.hash)
    }

    /// Returns a request for the tip after an announcement, unless that names the known tip.
    pub fn request_stale_tip(&mut self) -> Option<NodeRequest> {
        self.is_reading_announced_tip = self.is_tip_stale();
        let hash = self.announcement.take()?;
        self.tip.is_none_or(|tip| hash != Some(tip.hash)).then_some(NodeRequest::GetTip)
    }

    /// Starts the search again, because the active chain has changed during it.
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    /// Takes what `response` tells of the active chain. Returns whether the tip has changed.
    pub fn add_response(&mut self, request: &NodeRequest, response: &NodeResponse) -> bool {
        self.is_reading_announced_tip = false;
        let old_tip = self.tip;
        match (request, response) {
            (
                _,
                NodeResponse::Tip(tip)
                | NodeResponse::Submitted { tip, .. }
                | NodeResponse::Imported { tip, .. },
            ) if old_tip != Some(*tip) => {
                (self.tip, self.samples) = (Some(*tip), [(tip.height, tip.hash)].into());
            }
            (NodeRequest::GetHeaders(heights), NodeResponse::Headers(headers)) => {
                let mut samples =
                    heights.iter().zip(headers.iter().chain(std::iter::repeat(&None)));
                if !samples
                    .all(|(height, header)| header.is_some_and(|it| self.add_header(*height, &it)))
                {
                    self.reset();
                }
            }
            _ => {}
        }
        self.tip != old_tip
    }

    /// Returns whether `header` agrees with the earlier samples.
    fn add_header(&mut self, height: u64, header: &RawHeader) -> bool {
        let parent = height.checked_sub(1).map(|height| (height, header.get_parent_hash()));
        let mut samples = parent.into_iter().chain([(height, header.compute_hash())]);
        samples.all(|(height, hash)| *self.samples.entry(height).or_insert(hash) == hash)
    }

    pub fn find_location(&mut self, mirror: &mut Mirror) -> StoreResult<Location> {
        let Some(tip) = self.tip else { return Ok(Location::Searching(NodeRequest::GetTip)) };
        let (mut common, mut unknown_height) = (None, None);
        let (min_height, own_height) =
            (mirror.final_chain.get_min_height(), mirror.tree.get_tip().height);
        for (&height, &hash) in self.samples.iter().rev() {
            if mirror.contains_block(BlockId { height, hash })? {
                common = Some(BlockId { height, hash });
                break;
            }
            if height < min_height {
                break;
            }
            unknown_height = Some(height);
        }
        let first_height = common.map_or(min_height, |common| common.height + 1);
        let Some(end_height) = unknown_height.filter(|height| *height > first_height) else {
            let Some(common) = common else {
                let height = min_height.saturating_sub(MAX_HEADERS as u64);
                mirror.final_chain.request_ancestors(if tip.height < min_height {
                    tip.height + 1
                } else {
                    height
                });
                return Ok(Location::Waiting);
            };
            self.samples = self.samples.split_off(&common.height);
            self.common_height = Some(common.height);
            return Ok(Location::Found { common, is_tip: common == tip });
        };
        // Usually the tip is a child of a known block, which its own header shows.
        let mut heights = BTreeSet::from([end_height]);
        if self.samples.len() > 1 {
            let step = (end_height - first_height).div_ceil(SEARCH_FANOUT);
            heights.extend((first_height..end_height).step_by(step as usize));
            let near_heights = [1, 2, 4, 8]
                .map(|distance| (own_height + 2).min(end_height).saturating_sub(distance));
            heights.extend(near_heights.into_iter().filter(|height| *height >= first_height));
        }
        Ok(Location::Searching(NodeRequest::GetHeaders(heights.into_iter().collect())))
    }

    /// Returns the known blocks of the active chain that directly follow `common`, oldest first.
    pub fn iter_successors(&self, common: BlockId) -> impl Iterator<Item = Hash> {
        (common.height + 1..).map_while(|height| self.samples.get(&height).copied())
    }

    /// Returns the request that reads up to `limit` blocks after `common`, or that finds their hashes.
    pub fn request_successors(&self, common: BlockId, limit: usize) -> NodeRequest {
        let end_height = self.tip.map_or(0, |tip| tip.height + 1);
        let hashes = Vec::from_iter(self.iter_successors(common).take(limit));
        let next_height = common.height + 1 + hashes.len() as u64;
        match hashes.len() == limit || next_height >= end_height {
            true => NodeRequest::GetBlocks(hashes),
            false => NodeRequest::GetHeaders((next_height..end_height).take(MAX_BLOCKS).collect()),
        }
    }
}
