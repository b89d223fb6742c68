//! Takes blocks from the border node, whose fork choice is not trusted (rule B11).

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Step, locator::Locator};
use crate::{
    Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, Source, certified::Need, mirror::BlockTree,
};

const ROLE: NodeRole = NodeRole::Border;
const SOURCE: Source = Source::Node(ROLE);
/// The time before the node is asked again, after it gave nothing of use.
const RETRY_DELAY: Duration = Duration::from_secs(2);

/// How the node's active chain relates to the mirror, when it was read.
#[derive(Clone, Copy)]
pub(crate) struct BorderView {
    pub tip: BlockId,
    /// The newest block that it shares with the final chain, if it conflicts with the checkpoint.
    pub fork: Option<BlockId>,
    /// Whether it has blocks that the mirror lacks and rule B2 admits.
    pub has_admissible_blocks: bool,
}

/// What the reader has learned since it was last asked.
#[derive(Clone, Copy, Default)]
pub(crate) struct BorderReport {
    /// The newest one.
    pub view: Option<BorderView>,
    /// The result of the newest attempt to import one of the node's blocks.
    pub is_import_successful: Option<bool>,
}

/// Why the last attempt to import the node's next block has failed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ImportFailure {
    Unavailable,
    Rejected,
}

#[derive(Default)]
pub(crate) struct BorderReader {
    report: BorderReport,
    /// The first of the blocks that the node has returned last, until the mirror has it.
    returned_hash: Option<Hash>,
    /// The oldest block of the node's active chain that the mirror lacks.
    next_block: Option<BlockId>,
    failure: Option<ImportFailure>,
    read_at: Duration,
    /// The need that the outstanding request on [`Lane::History`] serves.
    need: Option<Need>,
    need_retry_at: Duration,
    /// The newest tip whose chain forks below the base.
    pub(super) refused_tip: Option<BlockId>,
}

impl BorderReader {
    /// Stops reading for a while, because the enforcing node has rejected a block of this one.
    pub(super) fn record_rejection(&mut self, now: Duration) {
        self.record_failure(now, ImportFailure::Rejected);
    }

    fn record_failure(&mut self, now: Duration, failure: ImportFailure) {
        (self.read_at, self.need_retry_at) = (now + RETRY_DELAY, now + RETRY_DELAY);
        (self.failure, self.returned_hash) = (Some(failure), None);
        self.report.is_import_successful = Some(false);
    }

    /// `common` is the newest block of the node's active chain that the mirror has.
    pub(super) fn record_location(&mut self, tree: &BlockTree, locator: &Locator, common: BlockId) {
        let next_hash = locator.iter_successors(common).next();
        let next_block = next_hash.map(|hash| BlockId { height: common.height + 1, hash });
        let is_admitted = next_block.is_some() && tree.find_parent(&common.hash).is_some();
        if std::mem::replace(&mut self.next_block, next_block) != next_block || !is_admitted {
            self.failure = None;
        }
        if self.returned_hash.take_if(|hash| tree.find_block(hash).is_some()).is_some() {
            self.report.is_import_successful = Some(true);
        }
        self.report.view = locator.get_tip().map(|tip| BorderView {
            tip,
            fork: (next_block.is_some() && common.height < tree.get_checkpoint().height)
                .then_some(common),
            has_admissible_blocks: is_admitted,
        });
    }

    pub(super) fn take_report(&mut self) -> BorderReport {
        std::mem::take(&mut self.report)
    }

    pub(super) fn describe_fault(&self) -> Option<String> {
        let BlockId { height, hash } = self.next_block?;
        Some(match self.failure? {
            ImportFailure::Unavailable => format!(
                "does not return its block {height}; if it has pruned that, configure a border node with -prune=0"
            ),
            ImportFailure::Rejected => {
                format!("follows block {height} {hash}, which the enforcing node rejects")
            }
        })
    }

    /// Reads the blocks of the node's active chain after `common`, if rule B2 admits them.
    pub(super) fn select_request(
        &mut self,
        step: &mut Step,
        locator: &Locator,
        common: BlockId,
    ) -> Option<NodeRequest> {
        let first_hash = locator.iter_successors(common).next()?;
        if step.mirror.tree.find_parent(&common.hash).is_none() {
            self.refused_tip = locator.get_tip();
            step.relay.record_refused_fork(
                step.context,
                &step.mirror.tree,
                first_hash,
                locator.get_tip()?,
            );
            return None;
        }
        let is_ready = step.context.now >= self.read_at
            && step.certified.admits_uncertified(step.context)
            && step.candidates.count_blocks(SOURCE) == 0;
        is_ready
            .then(|| locator.request_successors(common, step.sessions.get_block_batch_size(ROLE)))
    }

    pub(super) fn add_blocks(
        &mut self,
        step: &mut Step,
        hashes: &[Hash],
        blocks: Vec<Option<RawBlock>>,
    ) {
        let first_hash = blocks.first().and_then(|block| block.as_ref()?.compute_hash());
        let parent = blocks.first().and_then(|block| block.as_ref()?.get_header());
        if first_hash != hashes.first().copied() {
            return self.record_failure(step.context.now, ImportFailure::Unavailable);
        }
        if parent.is_none_or(|it| step.mirror.tree.find_parent(&it.get_parent_hash()).is_none()) {
            self.read_at = step.context.now + RETRY_DELAY;
            return;
        }
        self.returned_hash = first_hash;
        for block in blocks.into_iter().map_while(|block| block) {
            step.relay.compact.relay_block(step.context, &step.mirror.tree, &block, SOURCE);
            step.candidates.add_block(SOURCE, block);
        }
    }

    /// Asks for what the certificates name. The node has it if its active chain does.
    pub(super) fn fetch_certified(
        &mut self,
        Step { context, mirror, sessions, certified, .. }: &mut Step,
    ) -> StoreResult<()> {
        if let Some((_, response)) = sessions.take_response(ROLE, Lane::History) {
            let is_useful = match (self.need.take(), response) {
                (Some(Need::Headers { tip, .. }), NodeResponse::Headers(headers)) => certified
                    .add_headers(mirror, tip, &Vec::from_iter(headers.into_iter().flatten()))?,
                (_, NodeResponse::Blocks(blocks)) => certified
                    .bodies
                    .add_copies(SOURCE, blocks.into_iter().map_while(|block| block).collect()),
                _ => false,
            };
            if !is_useful {
                self.need_retry_at = context.now + RETRY_DELAY;
            }
        }
        if context.now >= self.need_retry_at
            && sessions.is_idle(ROLE, Lane::History)
            && let Some((need, _)) = certified.get_need(context, mirror)
        {
            let request = match self.need.insert(need) {
                Need::Headers { heights, .. } => NodeRequest::GetHeaders(heights.clone().collect()),
                Need::Bodies(hashes) => NodeRequest::GetBlocks(
                    hashes.iter().take(sessions.get_block_batch_size(ROLE)).copied().collect(),
                ),
            };
            sessions.send_request(ROLE, Lane::History, request);
        }
        Ok(())
    }
}
