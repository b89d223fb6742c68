//! Reads the blocks off the pivot chain into the outbox, from the mirror and from the nodes (rule O2).

use std::{collections::BTreeSet, mem};

use pawl_certificate::BlockId;
use pawl_store::{Batch, StoreResult, Table};

use super::{
    TransactionStep, Transactions,
    decoded::{is_bound_to_height, list_input_ids},
    outbox::{CopyKind, EXPIRY_TIME, Origin, compute_expiry_time_ms, is_mined},
};
use crate::{
    Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, RawTransaction,
    mirror::{BlockRecord, Mirror, Validity},
};

/// The tips are listed again after this many final blocks, for the branches that pawl never saw active.
const LISTING_INTERVAL_BLOCKS: u64 = 64;
/// A branch keeps one old cursor per this many blocks, from which a branch that forks off it is read.
const CURSOR_INTERVAL_BLOCKS: u64 = 128;
const MAX_ANCESTORS_PER_REQUEST: u64 = 256;

/// Moves the stored cursor of a branch past `block`, whose transactions have entered the outbox. The branch
/// has the final chain's blocks up to `fork_height`.
fn store_cursor(
    mirror: &Mirror,
    id: BlockId,
    block: &RawBlock,
    fork_height: u64,
) -> StoreResult<()> {
    let mut batch = Batch::default();
    if let Some(header) =
        block.get_header().filter(|_| !id.height.is_multiple_of(CURSOR_INTERVAL_BLOCKS))
    {
        batch.delete(Table::DisplacedBlocks, &header.get_parent_hash().0);
    }
    batch.put(Table::DisplacedBlocks, &id.hash.0, &fork_height);
    mirror.store.write(batch)
}

/// Returns whether the enforcing node has ever connected `block`, which is in the tree or dead.
fn is_connected(mirror: &Mirror, block: BlockId) -> StoreResult<bool> {
    let record: Option<BlockRecord> = match mirror.tree.get_record(&block.hash) {
        Some(record) => Ok(Some(*record)),
        None => mirror.store.load(Table::MirrorBlocks, &block.hash.0),
    }?;
    Ok(record.is_some_and(|it| it.validity == Validity::Valid))
}

/// Finds the blocks that one node has off the pivot chain and that the mirror lacks, in one session.
#[derive(Default)]
pub(super) struct BranchReader {
    /// The finalized height at the last listing of the tips, or `None` if that is outdated.
    pub listed_height: Option<u64>,
    /// Whether the outstanding listing replaces an outdated one.
    is_listing_outdated: bool,
    tips: BTreeSet<BlockId>,
    /// The tip of an active chain that forks below the base. A listing omits it.
    refused_tip: Option<BlockId>,
    /// The unread blocks of the current branch, newest first.
    path: Vec<BlockId>,
    /// `None` while `path` is being extended to the newest ancestor that is known or has been read.
    fork_height: Option<u64>,
}

impl BranchReader {
    /// Returns whether the node may have a displaced block that has yet to be read.
    pub fn is_reading(&self) -> bool {
        let has_branch = !self.tips.is_empty() || !self.path.is_empty();
        has_branch || self.listed_height.is_none() || self.is_listing_outdated
    }

    /// Returns the blocks of `response`, oldest first.
    fn handle_response(
        &mut self,
        mirror: &Mirror,
        response: NodeResponse,
    ) -> StoreResult<Vec<(BlockId, RawBlock)>> {
        let mut blocks = Vec::new();
        match response {
            NodeResponse::Tips(tips) => {
                self.is_listing_outdated = false;
                self.tips.extend(tips);
            }
            NodeResponse::Hashes(hashes) if hashes.is_empty() => self.path.clear(),
            NodeResponse::Hashes(hashes) => {
                for hash in hashes {
                    let child = self.path.last().filter(|_| self.fork_height.is_none());
                    let Some(child) = child else { break };
                    self.extend_path(mirror, BlockId { height: child.height - 1, hash })?;
                }
            }
            NodeResponse::Blocks(bodies) => {
                for body in bodies {
                    match self
                        .path
                        .pop()
                        .zip(body)
                        .filter(|(id, it)| it.compute_hash() == Some(id.hash))
                    {
                        Some(block) => blocks.push(block),
                        // The node has only the header. A later listing finds the branch again.
                        None => self.path.clear(),
                    }
                }
            }
            _ => {}
        }
        Ok(blocks)
    }

    /// Appends `block` to the path, or ends the path if it needs no reading. The final chain's hash at its
    /// height is stored, also below the anchor.
    fn extend_path(&mut self, mirror: &Mirror, block: BlockId) -> StoreResult<()> {
        let is_known = block.height == 0 || mirror.contains_block(block)?;
        self.fork_height = match is_known {
            true => Some(block.height.min(mirror.tree.get_checkpoint().height)),
            false => mirror.store.load(Table::DisplacedBlocks, &block.hash.0)?,
        };
        self.path.extend(self.fork_height.is_none().then_some(block));
        Ok(())
    }

    fn select_request(
        &mut self,
        step: &mut TransactionStep,
        role: NodeRole,
    ) -> StoreResult<Option<NodeRequest>> {
        let refused_tip = step.refused_tip.filter(|_| role == NodeRole::Border);
        if mem::replace(&mut self.refused_tip, refused_tip) != refused_tip {
            self.tips.extend(refused_tip);
        }
        let min_height = step.mirror.final_chain.get_min_height();
        while let Some(&tip) = self.tips.last().filter(|_| self.path.is_empty()) {
            if tip.height < min_height {
                step.mirror.final_chain.request_ancestors(tip.height);
                return Ok(None);
            }
            self.tips.remove(&tip);
            self.extend_path(step.mirror, tip)?;
        }
        let height = step.mirror.tree.get_checkpoint().height;
        Ok(Some(match (self.path.last(), self.fork_height) {
            (Some(oldest), None) if oldest.height <= min_height => {
                let height = min_height.saturating_sub(MAX_ANCESTORS_PER_REQUEST);
                step.mirror.final_chain.request_ancestors(height);
                return Ok(None);
            }
            (Some(oldest), None) => {
                let max_count = MAX_ANCESTORS_PER_REQUEST.min(oldest.height - min_height);
                let count = self.path.len().min(max_count as usize);
                NodeRequest::GetAncestors { hash: oldest.hash, count }
            }
            (Some(_), Some(_)) => {
                let blocks = self.path.iter().rev().take(step.sessions.get_block_batch_size(role));
                NodeRequest::GetBlocks(blocks.map(|block| block.hash).collect())
            }
            _ if self.listed_height.is_some_and(|it| height < it + LISTING_INTERVAL_BLOCKS) => {
                return Ok(None);
            }
            _ => {
                self.is_listing_outdated = self.listed_height.replace(height).is_none();
                let parameters = &step.context.checkpoints.get_election().get_context().parameters;
                let max_depth = EXPIRY_TIME.div_duration_f64(parameters.get_block_interval());
                NodeRequest::ListTips { min_height: height.saturating_sub(max_depth as u64) }
            }
        }))
    }
}

impl Transactions {
    /// Returns whether the mirror may have another block to read.
    pub(super) fn read_displaced_blocks(
        &mut self,
        step: &mut TransactionStep,
    ) -> StoreResult<bool> {
        let sources =
            [(NodeRole::Enforcing, Origin::Displaced), (NodeRole::Border, Origin::BorderFork)];
        for (index, (role, origin)) in sources.into_iter().enumerate() {
            if let Some((_, response)) = step.sessions.take_response(role, Lane::Branches) {
                let fork_height = self.branch_readers[index].fork_height.unwrap_or(0);
                let blocks = self.branch_readers[index].handle_response(step.mirror, response)?;
                for (position, (id, block)) in blocks.iter().enumerate() {
                    self.scan.extend_index(step.mirror, fork_height)?;
                    if !self.add_displaced_block(
                        step,
                        (origin, CopyKind::Unverified),
                        (*id, block),
                    )? {
                        let unread_blocks = blocks[position..].iter().rev().map(|it| it.0);
                        self.branch_readers[index].path.extend(unread_blocks);
                        break;
                    }
                    store_cursor(step.mirror, *id, block, fork_height)?;
                }
            }
            // While an origin is full, its blocks wait in the node.
            if (step.is_synchronized && step.is_caught_up && self.outbox.has_capacity(origin))
                && step.sessions.is_idle(role, Lane::Branches)
                && let Some(request) = self.branch_readers[index].select_request(step, role)?
            {
                step.sessions.send_request(role, Lane::Branches, request);
            }
        }
        // While its origin is full, a block that the node has connected waits in the mirror.
        let mut dead_block = step.mirror.tree.get_oldest_dead_block();
        if !self.outbox.has_capacity(Origin::Displaced)
            && dead_block.map(|it| is_connected(step.mirror, it)).transpose()? == Some(true)
        {
            dead_block = None;
        }
        // Before the node's tip is known, a new pivot block looks like a side block.
        let take_side_block =
            || step.is_synchronized.then(|| step.mirror.tree.take_side_block())?;
        let Some(id) = dead_block.or_else(take_side_block) else { return Ok(false) };
        let (block, is_connected) =
            (step.mirror.load_body(&id.hash)?, is_connected(step.mirror, id)?);
        let source = match is_connected {
            true => (Origin::Displaced, CopyKind::Connected),
            false => (Origin::SideBlock, CopyKind::Unverified),
        };
        let is_complete = self.add_displaced_block(step, source, (id, &block))?;
        if dead_block.is_some() && (is_complete || !is_connected) {
            store_cursor(step.mirror, id, &block, step.mirror.final_chain.anchor.height)?;
            step.mirror.delete_dead_block()?;
        }
        Ok(true)
    }

    /// Adds the transactions of `block` that the pivot chain lacks to the outbox. Returns whether all have fit.
    fn add_displaced_block(
        &mut self,
        step: &TransactionStep,
        (origin, kind): (Origin, CopyKind),
        (id, block): (BlockId, &RawBlock),
    ) -> StoreResult<bool> {
        let terms = (origin, compute_expiry_time_ms(step.context));
        let transactions = block.decode_transactions().unwrap_or_default();
        // The row of a coinbase only fails its descendants, and none is acknowledged on the border's fork.
        if origin == Origin::BorderFork && transactions.iter().skip(1).all(|it| it.is_integration) {
            return Ok(true);
        }
        // No node has validated a side block. One spender per output keeps its cost linear in its size.
        let mut inputs = BTreeSet::new();
        let is_regtest = self.is_regtest;
        let first_spenders = transactions
            .iter()
            .filter(|it| {
                !it.body.is_coinbase() || is_bound_to_height(&it.body, id.height, is_regtest)
            })
            .filter(|it| list_input_ids(&it.body).into_iter().all(|input| inputs.insert(input)));
        let copies = first_spenders.map(|it| {
            let kind = if it.is_integration { CopyKind::Integration } else { kind };
            (it.hash, Some((kind, RawTransaction::encode(&it.body))))
        });
        let kernels = block.list_kernel_hashes().into_iter().map(|hash| (hash, None));
        let mut is_complete = true;
        for (hash, copy) in copies.chain(kernels) {
            if !is_mined(step.mirror, &hash)? {
                match self
                    .mempool
                    .copies
                    .load_copy(&hash)?
                    .map(|it| (CopyKind::Verified, it))
                    .or(copy)
                {
                    Some((kind, copy)) => {
                        is_complete &= self.outbox.add_transaction(terms, kind, copy)?
                    }
                    None => self.outbox.make_due(hash),
                }
            }
        }
        self.outbox.request_selection();
        Ok(is_complete)
    }
}
