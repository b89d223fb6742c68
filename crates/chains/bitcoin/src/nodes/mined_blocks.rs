//! Takes the blocks that miners submit to the gateway to the enforcing and the border node (rule B22).

use std::collections::VecDeque;

use pawl_certificate::Hash;
use pawl_store::StoreResult;

use super::Step;
use crate::{Lane, NodeRequest, NodeRole, RawBlock, Source, mirror::Mirror};

/// A miner's block is relayed like one that was read from the enforcing node.
pub(crate) const MINER_SOURCE: Source = Source::Node(NodeRole::Enforcing);
/// No template is given while the queue cannot drain, so only work in progress adds to it.
const MAX_QUEUED_BLOCKS: usize = 16;

/// Identifies one call of [`crate::BitcoinBackend::submit_mined_block`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SubmissionId(u64);

/// The results of `submitblock` in BIP 22.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum MinedBlockResult {
    /// The block is on the pivot chain.
    Accepted,
    Duplicate,
    /// The node has stored the block on a side branch.
    Inconclusive,
    Rejected(String),
    /// The block was not taken, and may be submitted again.
    QueueFull,
}

struct QueuedBlock {
    id: SubmissionId,
    hash: Hash,
    parent_hash: Hash,
    block: RawBlock,
    /// Whether the candidates have received it in the enforcing node's current session.
    is_submitted: bool,
    is_sent_to_border: bool,
    rejection: Option<String>,
}

/// A block stays here until the enforcing node has answered for it, also across its sessions. The
/// candidates hold one at a time, because a rejection drops all blocks of its source.
#[derive(Default)]
pub(crate) struct MinedBlocks {
    queue: VecDeque<QueuedBlock>,
    results: VecDeque<(SubmissionId, MinedBlockResult)>,
    last_id: SubmissionId,
}

impl MinedBlocks {
    pub fn add_block(&mut self, mirror: &Mirror, block: RawBlock) -> StoreResult<SubmissionId> {
        self.last_id.0 += 1;
        let id = self.last_id;
        let Some(header) = block.get_header() else {
            self.results.push_back((id, MinedBlockResult::Rejected("bad-blk-length".into())));
            return Ok(id);
        };
        let (hash, parent_hash) = (header.compute_hash(), header.get_parent_hash());
        if mirror.get_block(&hash)?.is_some() {
            self.results.push_back((id, MinedBlockResult::Duplicate));
        } else if self.queue.len() == MAX_QUEUED_BLOCKS {
            self.results.push_back((id, MinedBlockResult::QueueFull));
        } else {
            self.queue.push_back(QueuedBlock {
                id,
                hash,
                parent_hash,
                block,
                is_submitted: false,
                is_sent_to_border: false,
                rejection: None,
            });
        }
        Ok(id)
    }

    pub fn poll_result(&mut self) -> Option<(SubmissionId, MinedBlockResult)> {
        self.results.pop_front()
    }

    /// The enforcing node's session has ended, and its answer is lost.
    pub fn reset_session(&mut self) {
        self.queue.iter_mut().for_each(|queued| queued.is_submitted = false);
    }

    pub fn record_rejection(&mut self, reason: String) {
        if let Some(queued) = self.queue.iter_mut().find(|queued| queued.is_submitted) {
            queued.rejection = Some(reason);
        }
    }

    /// Returns whether the enforcer has a new candidate.
    pub fn run_step(&mut self, step: &mut Step) -> StoreResult<bool> {
        let mut index = 0;
        while let Some(queued) = self.queue.get(index) {
            match self.find_result(step, index)? {
                Some(result) => {
                    self.results.push_back((queued.id, result));
                    self.queue.remove(index);
                }
                None => index += 1,
            }
        }
        self.send_to_border(step);
        let is_idle = step.candidates.count_blocks(MINER_SOURCE) == 0;
        let Some(first) = self.queue.front_mut().filter(|it| is_idle && !it.is_submitted) else {
            return Ok(false);
        };
        first.is_submitted = true;
        step.relay.compact.relay_block(step.context, &step.mirror.tree, &first.block, MINER_SOURCE);
        step.candidates.add_block(MINER_SOURCE, first.block.clone());
        Ok(true)
    }

    fn find_result(&self, step: &Step, index: usize) -> StoreResult<Option<MinedBlockResult>> {
        let (queued, mirror) = (&self.queue[index], &step.mirror);
        if let Some(reason) = &queued.rejection {
            return Ok(Some(MinedBlockResult::Rejected(reason.clone())));
        }
        // Another source can deliver the block first. The pivot chain follows once its submission ends.
        let is_candidate = step.candidates.contains_block(&queued.hash);
        if let Some(info) = mirror.get_block(&queued.hash)? {
            return Ok(match info.is_pivot {
                true => Some(MinedBlockResult::Accepted),
                false => (!is_candidate).then_some(MinedBlockResult::Inconclusive),
            });
        }
        let has_parent = mirror.tree.find_parent(&queued.parent_hash).is_some()
            || self.queue.range(..index).any(|earlier| earlier.hash == queued.parent_hash);
        if !has_parent {
            let is_stale = mirror.get_block(&queued.parent_hash)?.is_some();
            let reason = if is_stale { "stale-prevblk" } else { "prev-blk-not-found" };
            return Ok(Some(MinedBlockResult::Rejected(reason.into())));
        }
        // The node has answered that it has stored the block, and has not returned it.
        Ok((queued.is_submitted && !is_candidate).then_some(MinedBlockResult::Inconclusive))
    }

    /// The border node validates a block itself, so this waits neither for rule B3 nor for the enforcing node.
    fn send_to_border(&mut self, Step { sessions, .. }: &mut Step) {
        // If the border node has rejected a valid block, the feeder submits it again.
        drop(sessions.take_response(NodeRole::Border, Lane::MinedBlocks));
        if !sessions.is_idle(NodeRole::Border, Lane::MinedBlocks) {
            return;
        }
        let unsent = self.queue.iter_mut().filter(|queued| !queued.is_sent_to_border);
        let blocks = Vec::from_iter(unsent.map(|queued| {
            queued.is_sent_to_border = true;
            queued.block.clone().remove_stray_markers()
        }));
        if !blocks.is_empty() {
            let request = NodeRequest::SubmitBlocks(blocks);
            sessions.send_request(NodeRole::Border, Lane::MinedBlocks, request);
        }
    }
}
