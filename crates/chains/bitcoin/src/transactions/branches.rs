//! Finds and reads the blocks that a node has off the pivot chain, and that the mirror lacks (rule O2).

use std::collections::BTreeSet;

use pawl_certificate::{BlockId, Hash};
use pawl_store::{Batch, StoreResult, Table};

use crate::{Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, mirror::Mirror, nodes::Sessions};

/// The tips are listed again after this many final blocks, for the branches that pawl never saw active.
const LISTING_INTERVAL_BLOCKS: u64 = 64;
/// A branch keeps one old cursor per this many blocks, from which a branch that forks off it is read.
const CURSOR_INTERVAL_BLOCKS: u64 = 128;
const MAX_ANCESTORS_PER_REQUEST: usize = 256;

/// A block off the pivot chain.
pub(super) struct DisplacedBlock {
    pub id: BlockId,
    /// Its branch has the final chain's blocks up to this height.
    pub fork_height: u64,
    pub body: RawBlock,
}

/// Returns the `fork_height` of the newest block of a branch that has been read.
fn load_fork_height(mirror: &Mirror, hash: &Hash) -> StoreResult<Option<u64>> {
    mirror.store.load(Table::DisplacedBlocks, &hash.0)
}

impl DisplacedBlock {
    fn get_parent_hash(&self) -> Hash {
        self.body.get_header().map(|header| header.get_parent_hash()).unwrap_or_default()
    }

    /// Moves the stored cursor of its branch past the block. Follows the entry of its transactions.
    pub fn mark_read(&self, mirror: &Mirror) -> StoreResult<()> {
        let mut batch = Batch::default();
        if !self.id.height.is_multiple_of(CURSOR_INTERVAL_BLOCKS) {
            batch.delete(Table::DisplacedBlocks, &self.get_parent_hash().0);
        }
        batch.put(Table::DisplacedBlocks, &self.id.hash.0, &self.fork_height);
        mirror.store.write(batch)
    }
}

/// The state of one session.
pub(super) struct BranchReader {
    role: NodeRole,
    /// The finalized height at the last listing of the tips, or `None` if that is outdated.
    listed_height: Option<u64>,
    /// Whether the outstanding listing replaces an outdated one.
    is_listing_outdated: bool,
    tips: BTreeSet<BlockId>,
    refused_tip: Option<BlockId>,
    /// The unread blocks of the current branch, newest first.
    path: Vec<BlockId>,
    /// `None` while `path` is being extended to the newest ancestor that is known or has been read.
    fork_height: Option<u64>,
}

impl BranchReader {
    pub fn new(role: NodeRole) -> Self {
        let (tips, path) = Default::default();
        let (listed_height, refused_tip, fork_height) = (None, None, None);
        Self {
            role,
            listed_height,
            is_listing_outdated: false,
            tips,
            refused_tip,
            path,
            fork_height,
        }
    }

    /// The node can have mined on a branch just before its invalidation.
    pub fn request_listing(&mut self) {
        self.listed_height = None;
    }

    /// Takes the tip of an active chain that forks below the base. A listing omits it.
    pub fn set_refused_tip(&mut self, tip: Option<BlockId>) {
        if std::mem::replace(&mut self.refused_tip, tip) != tip {
            self.tips.extend(tip);
        }
    }

    /// Returns whether the node may have a displaced block that has yet to be read.
    pub fn is_reading(&self) -> bool {
        self.listed_height.is_none()
            || self.is_listing_outdated
            || !self.tips.is_empty()
            || !self.path.is_empty()
    }

    /// Returns the blocks of a response, oldest first.
    pub fn take_blocks(
        &mut self,
        sessions: &mut Sessions,
        mirror: &Mirror,
    ) -> StoreResult<Vec<DisplacedBlock>> {
        let mut blocks = Vec::new();
        match sessions.take_response(self.role, Lane::Branches).map(|(_, response)| response) {
            Some(NodeResponse::Tips(tips)) => {
                self.is_listing_outdated = false;
                self.tips.extend(tips);
            }
            Some(NodeResponse::Hashes(hashes)) if hashes.is_empty() => self.path.clear(),
            Some(NodeResponse::Hashes(hashes)) => {
                for hash in hashes {
                    let child = self.path.last().filter(|_| self.fork_height.is_none());
                    let Some(child) = child else { break };
                    self.extend_path(mirror, BlockId { height: child.height - 1, hash })?;
                }
            }
            Some(NodeResponse::Blocks(bodies)) => {
                for body in bodies {
                    let (id, fork_height) = (self.path.pop(), self.fork_height);
                    let body = body.filter(|it| it.compute_hash() == id.map(|id| id.hash));
                    let Some(((id, fork_height), body)) = id.zip(fork_height).zip(body) else {
                        // The node has only the header. A later listing finds the branch again.
                        self.path.clear();
                        break;
                    };
                    blocks.push(DisplacedBlock { id, fork_height, body });
                }
            }
            _ => {}
        }
        Ok(blocks)
    }

    /// Appends `block` to the path, or ends the path if it needs no reading.
    fn extend_path(&mut self, mirror: &Mirror, block: BlockId) -> StoreResult<()> {
        let is_known =
            block.height <= mirror.final_chain.anchor.height || mirror.contains_block(block)?;
        self.fork_height = match is_known {
            true => Some(block.height.min(mirror.tree.get_checkpoint().height)),
            false => load_fork_height(mirror, &block.hash)?,
        };
        self.path.extend(self.fork_height.is_none().then_some(block));
        Ok(())
    }

    /// Branches that end more than `max_depth` below the checkpoint are not read.
    pub fn send_request(
        &mut self,
        sessions: &mut Sessions,
        mirror: &Mirror,
        max_depth: u64,
    ) -> StoreResult<()> {
        if !sessions.is_idle(self.role, Lane::Branches) {
            return Ok(());
        }
        while self.path.is_empty()
            && let Some(tip) = self.tips.pop_last()
        {
            self.extend_path(mirror, tip)?;
        }
        let height = mirror.tree.get_checkpoint().height;
        let request = match (self.path.last(), self.fork_height) {
            (Some(oldest), None) => NodeRequest::GetAncestors {
                hash: oldest.hash,
                count: self.path.len().min(MAX_ANCESTORS_PER_REQUEST),
            },
            (Some(_), Some(_)) => {
                let blocks = self.path.iter().rev().take(sessions.get_block_batch_size(self.role));
                NodeRequest::GetBlocks(blocks.map(|block| block.hash).collect())
            }
            _ if self.listed_height.is_some_and(|it| height < it + LISTING_INTERVAL_BLOCKS) => {
                return Ok(());
            }
            _ => {
                self.is_listing_outdated = self.listed_height.replace(height).is_none();
                NodeRequest::ListTips { min_height: height.saturating_sub(max_depth) }
            }
        };
        sessions.send_request(self.role, Lane::Branches, request);
        Ok(())
    }
}
