//! Finds the signed block of a recovery on a side branch of the enforcing node (rule B18).
//!
//! The mirror otherwise reads only the active chain, and the block may be on no other node.

use std::time::Duration;

use pawl_certificate::Hash;

use super::Step;
use crate::{NodeRequest, RawBlock};

/// The time between two searches.
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SignedBlockSearch {
    /// The signed block and its ancestors, newest first. The last one is being read, or is read next.
    hashes: Vec<Hash>,
    is_reading: bool,
    retry_at: Duration,
}

impl SignedBlockSearch {
    /// Returns whether the outstanding request is that of [`Self::select_request`].
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    pub fn select_request(&mut self, step: &Step) -> Option<NodeRequest> {
        let block = step.certified.get_missing_signed_block(&step.mirror.tree)?;
        if self.hashes.is_empty() && step.context.now >= self.retry_at {
            self.hashes.push(block.hash);
        }
        let hash = *self.hashes.last()?;
        self.is_reading = true;
        Some(NodeRequest::GetBlocks(vec![hash]))
    }

    /// Takes the node's copy of the requested block. Once the search has reached the mirror, returns the
    /// blocks that the mirror lacks, oldest first.
    pub fn add_block(&mut self, step: &Step, block: Option<RawBlock>) -> Vec<Hash> {
        let (tree, mut hashes) = (&step.mirror.tree, std::mem::take(&mut self.hashes));
        (self.is_reading, self.retry_at) = (false, step.context.now + RETRY_DELAY);
        let header = block.and_then(|it| it.get_header());
        let header = header.filter(|it| hashes.last() == Some(&it.compute_hash()));
        let (Some(header), Some(signed)) = (header, step.certified.get_missing_signed_block(tree))
        else {
            return Vec::new();
        };
        if tree.find_parent(&header.get_parent_hash()).is_some() {
            hashes.reverse();
            return hashes;
        }
        if (hashes.len() as u64) < signed.height - tree.get_base().height {
            hashes.push(header.get_parent_hash());
            self.hashes = hashes;
        }
        Vec::new()
    }
}
