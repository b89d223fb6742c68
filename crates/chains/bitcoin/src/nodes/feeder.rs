//! Copies the pivot chain to the border node, and the final chain to the final-only node (rule B11).

use std::{cmp::Ordering, time::Duration};

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;
use tracing::{error, warn};

use super::{
    BorderReader, BorderReport, HistoryReader, MARKED_INVALID, Recipient, Step,
    final_only::HiddenBlocks,
    locator::{Location, Locator},
};
use crate::{
    Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, SubmitResult, links::MAX_BLOCKS,
    mirror::Mirror,
};

/// The time before blocks that were rejected or could not be read are tried again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Feeder {
    role: NodeRole,
    locator: Locator,
    /// The newest block that the node has accepted. On a lighter branch, it is not on the active chain.
    accepted: Option<BlockId>,
    /// The height of the first block that is being read or submitted.
    first_height: u64,
    /// The block that the node has rejected last, and its reason, until it has a block of that height.
    rejection: Option<(BlockId, String)>,
    /// Blocks from the [`HistoryReader`].
    read_blocks: Vec<RawBlock>,
    retry_at: Duration,
    /// Only the final-only node has any.
    hidden_blocks: HiddenBlocks,
    /// The finalized height when pawl was first current in this session. The node may have lost blocks up
    /// to it, and `listsinceblock` can return a lower cursor while those are submitted again.
    min_ready_height: Option<u64>,
    /// Whether another peer can give the final-only node a block at any moment.
    has_other_peers: bool,
    /// Only the border node is read.
    reader: Option<BorderReader>,
}

impl Feeder {
    pub fn new(role: NodeRole) -> Self {
        Self {
            role,
            locator: Locator::default(),
            accepted: None,
            first_height: 0,
            rejection: None,
            read_blocks: Vec::new(),
            retry_at: Duration::ZERO,
            hidden_blocks: HiddenBlocks::default(),
            min_ready_height: None,
            has_other_peers: false,
            reader: (role == NodeRole::Border).then(BorderReader::default),
        }
    }

    pub fn handle_announcement(&mut self, hash: Option<Hash>) {
        self.locator.record_announcement(hash);
    }

    pub fn set_isolation(&mut self, is_isolated: bool) {
        if self.has_other_peers && is_isolated {
            self.hidden_blocks.reset_listing();
        }
        self.has_other_peers = !is_isolated;
    }

    pub fn get_node_tip(&self) -> Option<BlockId> {
        self.locator.get_tip()
    }

    pub fn get_common_height(&self) -> Option<u64> {
        self.locator.get_common_height()
    }

    /// Returns the border node's newest tip whose chain forks below the base.
    pub fn get_refused_tip(&self) -> Option<BlockId> {
        self.reader.as_ref()?.refused_tip
    }

    /// Returns the node's tip, unless it has other peers, or hidden or lost blocks that may return.
    pub fn get_resolved_tip(&self) -> Option<BlockId> {
        self.get_node_tip()
            .filter(|tip| self.min_ready_height.is_some_and(|height| tip.height >= height))
            .filter(|tip| !self.has_other_peers && self.hidden_blocks.is_resolved(*tip))
    }

    /// Takes the result of a [`HistoryReader::queue_read`].
    pub fn add_read_blocks(&mut self, now: Duration, blocks: Vec<RawBlock>) {
        if blocks.is_empty() {
            self.retry_at = now + RETRY_DELAY;
        }
        self.read_blocks = blocks;
    }

    /// Stops reading from a border node whose block was rejected, for a while.
    pub fn record_rejection(&mut self, now: Duration) {
        self.reader.iter_mut().for_each(|reader| reader.record_rejection(now));
    }

    pub fn take_report(&mut self) -> BorderReport {
        self.reader.as_mut().map(BorderReader::take_report).unwrap_or_default()
    }

    /// Returns why blocks do not pass to or from the node, as a predicate of which that is the subject.
    pub fn describe_fault(&self) -> Option<String> {
        self.reader.as_ref().and_then(BorderReader::describe_fault).or_else(|| {
            let (BlockId { height, hash }, reason) = self.rejection.as_ref()?;
            Some(format!("rejects block {height} {hash}: {reason}"))
        })
    }

    pub fn run_step(&mut self, step: &mut Step, history: &mut HistoryReader) -> StoreResult<()> {
        if self.min_ready_height.is_none()
            && step.certified.admits_uncertified(step.context)
            && step.context.peers.get_leases().is_valid(step.context.lease_time)
        {
            self.min_ready_height = Some(step.mirror.tree.get_checkpoint().height);
        }
        if let Some((request, response)) = step.sessions.take_response(self.role, Lane::Chain) {
            self.handle_response(step, request, response)?;
        }
        if step.sessions.is_idle(self.role, Lane::Chain)
            && let Some(request) = self.select_request(step, history)?
        {
            step.sessions.send_request(self.role, Lane::Chain, request);
        }
        match &mut self.reader {
            Some(reader) => reader.fetch_certified(step),
            None => Ok(()),
        }
    }

    fn handle_response(
        &mut self,
        step: &mut Step,
        request: NodeRequest,
        response: NodeResponse,
    ) -> StoreResult<()> {
        let has_moved = self.locator.add_response(&request, &response);
        match (request, response, &mut self.reader) {
            (NodeRequest::SubmitBlocks(blocks), NodeResponse::Submitted { results, .. }, _) => {
                for (height, (block, result)) in
                    (self.first_height..).zip(blocks.iter().zip(results))
                {
                    let id = BlockId { height, hash: block.compute_hash().unwrap_or_default() };
                    if let SubmitResult::Rejected(reason) = result {
                        if self.role == NodeRole::FinalOnly && reason == MARKED_INVALID {
                            self.hidden_blocks.record_marked_block(id);
                        } else if self.rejection.as_ref().is_none_or(|(block, _)| *block != id) {
                            warn!(role = ?self.role, block = ?id, reason, "a node rejected a block");
                            self.rejection = Some((id, reason));
                        }
                        (self.accepted, self.retry_at) = (None, step.context.now + RETRY_DELAY);
                        break;
                    }
                    self.accepted = Some(id);
                }
            }
            (NodeRequest::GetBlocks(hashes), NodeResponse::Blocks(blocks), Some(reader)) => {
                reader.add_blocks(step, &hashes, blocks);
            }
            (_, NodeResponse::Branches(branches), _) => {
                self.hidden_blocks.add_branches(step.mirror, &branches)?
            }
            (NodeRequest::InvalidateBlock(_), ..) => {
                self.hidden_blocks.reset_listing();
                (self.accepted, self.retry_at) =
                    (None, step.context.now + RETRY_DELAY * u32::from(!has_moved));
            }
            _ => {}
        }
        Ok(())
    }

    fn select_request(
        &mut self,
        step: &mut Step,
        history: &mut HistoryReader,
    ) -> StoreResult<Option<NodeRequest>> {
        self.hidden_blocks.remove_conflicting_branches(step.mirror)?;
        let location = self.locator.find_location(step.mirror)?;
        let (now, checkpoint) = (step.context.now, step.mirror.tree.get_checkpoint());
        let mut request = None;
        match location {
            Location::Searching(request) => return Ok(Some(request)),
            Location::Waiting => {}
            Location::Found { common, is_tip } => {
                if let Some(reader) = &mut self.reader {
                    reader.record_location(&step.mirror.tree, &self.locator, common);
                }
                let height = self.accepted.map_or(0, |it| it.height).max(common.height);
                self.rejection.take_if(|(block, _)| block.height <= height);
                let successor = self.locator.iter_successors(common).next();
                match (&mut self.reader, successor) {
                    (Some(reader), _) if !is_tip => {
                        request = reader.select_request(step, &self.locator, common)
                    }
                    (None, Some(hash))
                        if common.height < checkpoint.height && now >= self.retry_at =>
                    {
                        error!(%hash, "the final-only node has a block that conflicts with a certificate; \
                             it must have no other source of blocks");
                        request = Some(NodeRequest::InvalidateBlock(hash));
                    }
                    (None, _) if now >= self.retry_at => {
                        let first_hash = match common.height.cmp(&checkpoint.height) {
                            Ordering::Less => None,
                            Ordering::Equal => successor,
                            Ordering::Greater => {
                                step.mirror.tree.get_ancestor(&common.hash, checkpoint.height + 1)
                            }
                        };
                        let tip = self.get_node_tip().unwrap_or(common);
                        request = self.hidden_blocks.select_request(step, tip, first_hash);
                    }
                    _ => {}
                }
                if request.is_none()
                    && now >= self.retry_at
                    && !self.hidden_blocks.has_marked_block()
                {
                    request = self.submit_blocks(step.mirror, history, common)?;
                }
            }
        }
        Ok(request.or_else(|| self.locator.request_stale_tip()))
    }

    /// Submits the next blocks after `common`, or has them read from the enforcing node.
    fn submit_blocks(
        &mut self,
        mirror: &Mirror,
        history: &mut HistoryReader,
        common: BlockId,
    ) -> StoreResult<Option<NodeRequest>> {
        let tree = &mirror.tree;
        let find_shared_height = |block: BlockId| -> StoreResult<_> {
            Ok(match tree.find_block(&block.hash) {
                Some(_) => Some(tree.list_side_path(block.hash).0.height),
                None => mirror.contains_block(block)?.then_some(block.height),
            })
        };
        let accepted_height = self.accepted.map(find_shared_height).transpose()?.flatten();
        let first_height =
            accepted_height.max(find_shared_height(common)?).unwrap_or(common.height) + 1;
        let last =
            if self.role == NodeRole::Border { tree.get_tip() } else { tree.get_checkpoint() };
        let mut hashes: Vec<Hash> = Vec::new();
        for height in (first_height..=last.height).take(MAX_BLOCKS) {
            hashes.extend(mirror.get_chain_hash(height)?);
        }
        let mut blocks = std::mem::take(&mut self.read_blocks);
        if blocks.iter().map(RawBlock::compute_hash).ne(hashes
            .iter()
            .take(blocks.len())
            .copied()
            .map(Some))
            || blocks.is_empty()
        {
            blocks = mirror.list_bodies(&hashes)?;
        }
        if blocks.is_empty() {
            if !hashes.is_empty() && !history.has_read(Recipient::Node(self.role)) {
                history.queue_read(Recipient::Node(self.role), hashes);
            }
            return Ok(None);
        }
        self.first_height = first_height;
        Ok(Some(NodeRequest::SubmitBlocks(blocks)))
    }
}
