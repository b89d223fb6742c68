//! Keeps the enforcing node on the certified chain, and the mirror equal to it (rules B1 to B7).
//!
//! Each request follows from the node's newest tip and the mirror alone, so the same steps handle a
//! new block, a certificate for a lighter branch, and a node that has lost or regained blocks.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use pawl_certificate::{BlockId, Hash};
use pawl_gadget::{Event, RESPONSE_TARGET_BYTES};
use pawl_peers::Quota;
use pawl_store::StoreResult;
use tracing::{debug, info, warn};

use super::{
    MARKED_INVALID, Step,
    flusher::Flusher,
    locator::{Location, Locator},
    probe::{ProbeRequest, ProbeStep, Prober},
    rejection::RejectionRecord,
    signed_block::SignedBlockSearch,
    sweeper::Sweeper,
};
use crate::{
    Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, Source, SubmitResult,
    links::MAX_BLOCKS,
    mirror::{BlockTree, Mirror},
};

const ROLE: NodeRole = NodeRole::Enforcing;
/// The time before a request that had no effect is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// What the node's time for a rejected block is charged as, besides its bytes.
const REJECTION_COST: Duration = Duration::from_millis(20);
/// Of more new blocks than this at once, peers get only the newest, and fetch its past.
const MAX_RELAYED_BLOCKS: usize = 4;

/// Why blocks are submitted.
enum Submission {
    /// They are certified or required, from this height on. One that was fetched has a source.
    Certified(u64, Vec<Option<Source>>),
    /// The node may have lost them.
    Restored,
    Candidates(Source),
}

/// What is known of the node in one session.
#[derive(Default)]
struct SessionState {
    locator: Locator,
    /// The newest block of the active chain that the mirror has. `None` while that is being found.
    common: Option<BlockId>,
    submission: Option<Submission>,
    /// Whether the outstanding request sets or removes an invalid mark. The node may then switch to any branch.
    is_marking: bool,
    /// Whether such a request has completed since [`Enforcer::take_mark_change`].
    has_changed_mark: bool,
    /// Blocks that the node has stored and the mirror has yet to read, with their source.
    imports: VecDeque<(Hash, Source)>,
    /// Certified or required blocks whose copy in the mirror the node has discarded.
    altered_hashes: BTreeSet<Hash>,
    /// The blocks of the tree that the node may lack. `None` until it has been located.
    unrestored: Option<VecDeque<Hash>>,
    /// Requests that precede all others.
    queued_requests: VecDeque<NodeRequest>,
    sweeper: Sweeper,
    signed_block_search: SignedBlockSearch,
    /// The newest invalidated block of the active chain, and when that may be repeated.
    invalidation: Option<(Hash, Duration)>,
    /// Whether the newest read of the active chain's next blocks has added none to the mirror.
    is_import_blocked: bool,
    /// No block is submitted or read again before this time, after a request without effect.
    retry_at: Duration,
}

pub(crate) struct Enforcer {
    state: SessionState,
    prober: Prober,
    may_probe: bool,
    flusher: Flusher,
    pub rejection: RejectionRecord,
    last_step_at: Duration,
}

impl Enforcer {
    pub fn open(mirror: &Mirror, may_probe: bool, now: Duration) -> StoreResult<Self> {
        let (state, prober) = (SessionState::default(), Prober::open(&*mirror.store)?);
        let (flusher, rejection) = (Flusher::default(), RejectionRecord::open(&*mirror.store)?);
        Ok(Self { state, prober, may_probe, flusher, rejection, last_step_at: now })
    }

    /// Forgets all that is known of the node, whose session has ended.
    pub fn reset_session(&mut self, mirror: &mut Mirror) {
        self.state = SessionState::default();
        self.flusher.reset_session();
        self.rejection.reset_session();
        self.prober.abort_probe(&mut mirror.tree);
        mirror.tree.set_clock_running(false);
    }

    /// Has the node's branches listed again, since another peer may have added some.
    pub fn reset_sweeper(&mut self) {
        self.state.sweeper = Sweeper::default();
    }

    pub fn handle_announcement(&mut self, hash: Option<Hash>) {
        self.state.locator.record_announcement(hash);
    }

    /// Returns whether the node has invalidated or reconsidered a block since the last call.
    pub fn take_mark_change(&mut self) -> bool {
        mem::take(&mut self.state.has_changed_mark)
    }

    pub fn get_node_tip(&self) -> Option<BlockId> {
        self.state.locator.get_tip()
    }

    pub fn get_common_height(&self) -> Option<u64> {
        self.state.locator.get_common_height()
    }

    /// Returns whether the node has announced a tip that has yet to be read.
    pub fn is_tip_stale(&self) -> bool {
        self.state.locator.is_tip_stale()
    }

    pub fn is_import_blocked(&self) -> bool {
        self.state.is_import_blocked
    }

    pub fn request_probe(&mut self, request: ProbeRequest) {
        if self.may_probe {
            self.prober.add_request(request);
        }
    }

    /// Returns when a step is due, apart from responses and ticks.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.prober.get_deadline(self.last_step_at)
    }

    /// Returns whether the final or pivot block at `height` is on the node's active chain, and no
    /// outstanding request can change that (rule B6).
    pub fn has_active_block(&self, mirror: &Mirror, height: u64) -> bool {
        let tree = &mirror.tree;
        // A node that has lost blocks may be on a side branch, until the certificates are executed.
        let find_fork = |block: BlockId| match block.height < tree.get_checkpoint().height {
            true => Some(block),
            false => tree.find_block(&block.hash).map(|it| tree.list_side_path(it.hash).0),
        };
        // A miner's block may have caused a reorg. In a catch-up, announcements are continuous and delay nothing.
        let may_have_reorganized = self.state.locator.is_tip_stale()
            && self.state.submission.is_none()
            && self.state.common == self.get_node_tip();
        self.state.common.and_then(find_fork).is_some_and(|fork| fork.height >= height)
            && !may_have_reorganized
            && !self.prober.is_probing()
            && !self.state.is_marking
            && matches!(self.state.submission, None | Some(Submission::Certified(..)))
    }

    /// Returns whether the node's tip is the mirror's and descends from the base.
    pub fn is_synchronized(&self, mirror: &Mirror) -> bool {
        let tip = mirror.tree.get_tip();
        self.get_node_tip() == Some(tip)
            && tip.height >= mirror.tree.get_base().height
            && !self.prober.is_probing()
    }

    pub fn run_step(&mut self, step: &mut Step) -> StoreResult<()> {
        self.last_step_at = step.context.now;
        if let Some((request, response)) = step.sessions.take_response(ROLE, Lane::Chain) {
            self.state.has_changed_mark |= mem::take(&mut self.state.is_marking);
            self.handle_response(step, request, response)?;
            step.certified.update_base(step.context, step.mirror)?;
        }
        if step.sessions.is_idle(ROLE, Lane::Chain)
            && let Some(request) = self.select_request(step)?
        {
            self.state.is_marking = matches!(
                request,
                NodeRequest::InvalidateBlock(_) | NodeRequest::ReconsiderBlock(_)
            );
            step.sessions.send_request(ROLE, Lane::Chain, request);
        }
        for block in self.rejection.list_watched_blocks().into_iter().flatten() {
            if self.has_active_block(step.mirror, block.height)
                && step.mirror.get_chain_hash(block.height)? == Some(block.hash)
            {
                self.rejection.record_connection(&*step.mirror.store, block)?;
            }
        }
        self.flusher.run_step(step, self.is_synchronized(step.mirror));
        Ok(())
    }

    fn handle_response(
        &mut self,
        step: &mut Step,
        request: NodeRequest,
        response: NodeResponse,
    ) -> StoreResult<()> {
        let has_moved = self.state.locator.add_response(&request, &response);
        if has_moved {
            self.state.common = None;
        }
        match (request, response) {
            (NodeRequest::SubmitBlocks(blocks), NodeResponse::Submitted { results, .. }) => {
                self.handle_results(step, &blocks, &results, has_moved)?;
            }
            (NodeRequest::ImportBlock(submitted), NodeResponse::Imported { result, block, .. }) => {
                self.handle_results(step, &[submitted], &[result], has_moved)?;
                if let Some(&(hash, _)) = self.state.imports.front() {
                    self.import_blocks(step, &[hash], vec![block])?;
                }
            }
            (_, NodeResponse::Blocks(mut blocks))
                if self.state.signed_block_search.is_reading() =>
            {
                let hashes = self.state.signed_block_search.add_block(step, blocks.pop().flatten());
                self.state.imports.extend(hashes.into_iter().map(|it| (it, Source::Node(ROLE))));
            }
            (NodeRequest::GetBlocks(hashes), NodeResponse::Blocks(blocks)) => {
                self.import_blocks(step, &hashes, blocks)?;
            }
            (_, NodeResponse::Branches(branches)) => {
                let requests = self.state.sweeper.list_invalidations(step.mirror, &branches)?;
                self.state.queued_requests.extend(requests);
            }
            (NodeRequest::ReconsiderBlock(hash), _) => self.prober.remove_mark(&hash),
            _ => {}
        }
        Ok(())
    }

    fn handle_results(
        &mut self,
        Step { context, mirror, candidates, certified, .. }: &mut Step,
        blocks: &[RawBlock],
        results: &[SubmitResult],
        has_moved: bool,
    ) -> StoreResult<()> {
        let Some(submission) = self.state.submission.take() else { return Ok(()) };
        let is_certified = matches!(submission, Submission::Certified(..));
        let mut needs_delay = is_certified && !has_moved;
        for (index, (block, result)) in blocks.iter().zip(results).enumerate() {
            let Some(header) = block.get_header() else { continue };
            let hash = header.compute_hash();
            let source = match &submission {
                Submission::Certified(_, sources) => sources[index],
                Submission::Restored => None,
                Submission::Candidates(source) => Some(*source),
            };
            let SubmitResult::Rejected(reason) = result else {
                if is_certified && source.is_some() {
                    certified.bodies.record_acceptance(&hash, block);
                }
                let has_parent = !self.state.imports.is_empty()
                    || self.state.altered_hashes.contains(&hash)
                    || mirror.tree.find_parent(&header.get_parent_hash()).is_some();
                if let Some(source) = source.filter(|_| has_parent) {
                    self.state.imports.push_back((hash, source));
                    needs_delay = false;
                } else if is_certified && source.is_some() {
                    // The mirror keeps no copy of a final block that was fetched again.
                    self.flusher.request_flush();
                }
                continue;
            };
            if source.is_none() && reason != MARKED_INVALID {
                self.verify_copies(&mirror.tree, hash);
            }
            if let Submission::Certified(first_height, _) = submission {
                let block = BlockId { height: first_height + index as u64, hash };
                if self.rejection.get_block().is_none() {
                    warn!(%hash, reason, ?source, "the enforcing node rejected a certified block");
                }
                self.rejection.record_result(&*mirror.store, block, reason)?;
                if reason == MARKED_INVALID {
                    self.state.queued_requests.push_back(NodeRequest::ReconsiderBlock(hash));
                    break;
                }
                if let Some(source) = source {
                    // Another source's copy is submitted at once.
                    certified.bodies.record_rejection(source);
                    needs_delay = false;
                }
            } else {
                debug!(%hash, reason, ?source, "the enforcing node rejected a block");
            }
            if let Some(source) = source {
                candidates.record_rejection(source, reason);
                source.charge_quota(
                    context,
                    Quota::Announcements,
                    REJECTION_COST * (blocks.len() - index) as u32,
                );
                break;
            }
        }
        if needs_delay {
            self.state.retry_at = context.now + RETRY_DELAY;
        }
        Ok(())
    }

    /// Rule B1. The mirror takes only bytes that it has read from the node.
    fn import_blocks(
        &mut self,
        step: &mut Step,
        hashes: &[Hash],
        blocks: Vec<Option<RawBlock>>,
    ) -> StoreResult<()> {
        let is_submitted = !self.state.imports.is_empty();
        let mut imported = Vec::new();
        for (hash, block) in hashes.iter().zip(blocks.into_iter().chain(std::iter::repeat(None))) {
            let source = self.state.imports.pop_front().map_or(Source::Node(ROLE), |it| it.1);
            let Some(block) = block.filter(|block| block.compute_hash() == Some(*hash)) else {
                warn!(%hash, "the enforcing node did not return a block that it has stored");
                self.discard_copy(step.mirror, *hash)?;
                continue;
            };
            if self.state.altered_hashes.remove(hash) {
                step.mirror.replace_body(hash, &block)?;
            }
            if let Some((id, transaction_count)) = step.mirror.insert_block(&block)? {
                step.context.emit_event(Event::BlockReceived { hash: *hash, transaction_count });
                imported.push((id, block, source));
            }
        }
        self.state.is_import_blocked = imported.is_empty() && !is_submitted;
        if self.state.is_import_blocked {
            self.state.locator.reset();
            self.state.retry_at = step.context.now + RETRY_DELAY;
        }
        if let Some((id, ..)) = imported.last()
            && self.get_node_tip().is_some_and(|tip| tip.height < id.height)
        {
            self.verify_copies(&step.mirror.tree, id.hash);
        }
        if step.certified.admits_uncertified(step.context) {
            let skipped_count =
                if imported.len() > MAX_RELAYED_BLOCKS { imported.len() - 1 } else { 0 };
            for (id, block, source) in imported.drain(skipped_count..) {
                step.relay.relay_block(step.context, &step.mirror.tree, id, block, source);
            }
        }
        Ok(())
    }

    /// Rule B1. The node has failed to connect the block `hash`. Reads that block and its unconnected ancestors
    /// again, since the node discards a copy that differs from the original in data which the hash does not cover.
    fn verify_copies(&mut self, tree: &BlockTree, hash: Hash) {
        let path = tree.get_record(&hash).map(|_| tree.list_side_path(hash).1).unwrap_or_default();
        let hashes = path.into_iter().filter(|hash| tree.find_unconnected(hash).is_some());
        self.state.imports.extend(hashes.map(|hash| (hash, Source::Node(ROLE))));
    }

    /// Has another copy fetched of a block that the node lacks, unless it has connected the mirror's.
    fn discard_copy(&mut self, mirror: &mut Mirror, hash: Hash) -> StoreResult<()> {
        match mirror.tree.find_unconnected(&hash) {
            Some(block) if block.height > mirror.tree.get_base().height => {
                mirror.delete_branch(block)?
            }
            Some(_) => _ = self.state.altered_hashes.insert(hash),
            None => {}
        }
        Ok(())
    }

    fn select_request(&mut self, step: &mut Step) -> StoreResult<Option<NodeRequest>> {
        if let Some(request) = self.state.queued_requests.pop_front() {
            return Ok(Some(request));
        }
        let batch_size = step.sessions.get_block_batch_size(ROLE);
        if !self.state.imports.is_empty() {
            let hashes = self.state.imports.iter().take(batch_size).map(|(hash, _)| *hash);
            return Ok(Some(NodeRequest::GetBlocks(hashes.collect())));
        }
        step.candidates.finish_chain();
        if let Some(tip) = self.get_node_tip().filter(|_| self.prober.is_probing()) {
            if let Some(request) = self.state.sweeper.request_branches(step.mirror, tip) {
                return Ok(Some(request));
            }
            match self.prober.advance_probe(step, tip)? {
                ProbeStep::Request(request) => return Ok(Some(request)),
                ProbeStep::Waiting => return Ok(None),
                ProbeStep::Finished(target) => {
                    self.verify_copies(&step.mirror.tree, target);
                    return self.select_request(step);
                }
            }
        }
        let (common, is_tip) = match self.state.locator.find_location(step.mirror)? {
            Location::Searching(request) => return Ok(Some(request)),
            Location::Waiting => return Ok(self.state.locator.request_stale_tip()),
            Location::Found { common, is_tip } => (common, is_tip),
        };
        self.record_location(step.mirror, common, is_tip);
        let (now, base) = (step.context.now, step.mirror.tree.get_base());
        let admits_uncertified = step.certified.admits_uncertified(step.context);
        let may_retry = now >= self.state.retry_at;
        if !is_tip && common.height < base.height {
            return Ok(self
                .request_displacement(step, common)
                .or_else(|| self.state.locator.request_stale_tip()));
        }
        if !is_tip
            && may_retry
            && (admits_uncertified || Some(common.height) < step.certified.get_max_height())
        {
            return Ok(Some(self.state.locator.request_successors(common, batch_size)));
        }
        if let Some(request) = self.state.locator.request_stale_tip() {
            return Ok(Some(request));
        }
        if may_retry
            && let Some(request) = self.submit_certified(step, common.height.min(base.height))?
        {
            return Ok(Some(request));
        }
        if let Some(request) = self.state.signed_block_search.select_request(step) {
            return Ok(Some(request));
        }
        if !admits_uncertified || !is_tip || common.height < base.height {
            return Ok(None);
        }
        if let Some(request) = self.restore_blocks(step.mirror)? {
            return Ok(Some(request));
        }
        if self.prober.start_probe(now, &mut step.mirror.tree) {
            return self.select_request(step);
        }
        Ok(step.candidates.take_chain(&step.mirror.tree).map(|(source, blocks)| {
            self.state.submission = Some(Submission::Candidates(source));
            let blocks = Vec::from_iter(blocks.into_iter().map(RawBlock::remove_stray_markers));
            // The copies of several blocks may not fit one response.
            match <[RawBlock; 1]>::try_from(blocks) {
                Ok([block]) => NodeRequest::ImportBlock(block),
                Err(blocks) => NodeRequest::SubmitBlocks(blocks),
            }
        }))
    }

    /// Rule B4. Makes the pivot chain follow the active chain, unless the node has only lost blocks.
    fn record_location(&mut self, Mirror { tree, .. }: &mut Mirror, common: BlockId, is_tip: bool) {
        self.state.common = Some(common);
        let unrestored = self.state.unrestored.get_or_insert_with(|| {
            info!(?common, is_tip, "located the enforcing node");
            let is_active = |block: &BlockId| {
                tree.is_pivot(common) && tree.is_pivot(*block) && block.height <= common.height
            };
            tree.iter_blocks(0).filter(|block| !is_active(block)).map(|block| block.hash).collect()
        });
        // Between two batches, the node's tip can be a stale sibling of a pivot block, or a new one.
        let is_restoring = !unrestored.is_empty() && common.height < tree.get_tip().height;
        if common.height >= tree.get_checkpoint().height && !is_restoring {
            tree.set_tip(common);
        }
        tree.set_clock_running(common == tree.get_tip());
    }

    /// Rule B5. The active chain conflicts with the base after `common`.
    fn request_displacement(&mut self, step: &mut Step, common: BlockId) -> Option<NodeRequest> {
        if let Some(request) = self.state.sweeper.request_branches(step.mirror, common) {
            return Some(request);
        }
        let hash = self.state.locator.iter_successors(common).next()?;
        let now = step.context.now;
        if self.state.invalidation.is_some_and(|(last, retry_at)| last == hash && now < retry_at) {
            return None;
        }
        info!(%hash, height = common.height + 1, "invalidating a block that conflicts with a certificate");
        // The mark must survive a crash of the node.
        self.flusher.request_flush();
        self.state.invalidation = Some((hash, now + RETRY_DELAY));
        Some(NodeRequest::InvalidateBlock(hash))
    }

    /// Rule B7. Submits the certified blocks above `height`, and has the missing ones fetched.
    fn submit_certified(
        &mut self,
        step: &mut Step,
        height: u64,
    ) -> StoreResult<Option<NodeRequest>> {
        let (mut blocks, mut sources, mut byte_count) = (Vec::new(), Vec::new(), 0);
        let (mut fetched_hashes, mut next_hashes) = (Vec::new(), Vec::new());
        for height in height + 1.. {
            let hash = step.certified.get_hash(step.mirror, height)?;
            let Some(hash) = hash.filter(|_| next_hashes.len() < MAX_BLOCKS) else { break };
            let has_room = next_hashes.is_empty()
                && blocks.len() < MAX_BLOCKS
                && byte_count < RESPONSE_TARGET_BYTES;
            let (source, block) = match step
                .mirror
                .get_body(&hash)?
                .filter(|_| !self.state.altered_hashes.contains(&hash))
            {
                Some(_) if !has_room => break,
                Some(block) => (None, block),
                None => match step.certified.bodies.find_copy(&hash).filter(|_| has_room) {
                    Some((source, block)) => {
                        fetched_hashes.push(hash);
                        (Some(source), block.remove_stray_markers())
                    }
                    None => {
                        next_hashes.push(hash);
                        continue;
                    }
                },
            };
            byte_count += block.0.len();
            blocks.push(block);
            sources.push(source);
        }
        step.certified.bodies.set_hashes(fetched_hashes, next_hashes);
        if blocks.is_empty() {
            return Ok(None);
        }
        self.state.submission = Some(Submission::Certified(height + 1, sources));
        Ok(Some(NodeRequest::SubmitBlocks(blocks)))
    }

    /// Submits the next unfinalized blocks that the node may have lost.
    fn restore_blocks(&mut self, mirror: &Mirror) -> StoreResult<Option<NodeRequest>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        while blocks.len() < MAX_BLOCKS
            && byte_count < RESPONSE_TARGET_BYTES
            && let Some(hash) = self.state.unrestored.as_mut().and_then(VecDeque::pop_front)
        {
            if mirror.tree.get_record(&hash).is_some() {
                blocks.push(mirror.load_body(&hash).inspect(|block| byte_count += block.0.len())?);
            }
        }
        if blocks.is_empty() {
            return Ok(None);
        }
        self.state.submission = Some(Submission::Restored);
        Ok(Some(NodeRequest::SubmitBlocks(blocks)))
    }
}
