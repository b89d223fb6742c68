//! Takes blocks from the border node, whose fork choice is not trusted (rule B11).

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};
use pawl_store::StoreResult;

use super::{Step, locator::Locator};
use crate::{Lane, NodeRequest, NodeResponse, NodeRole, RawBlock, Source, certified::Need};

const ROLE: NodeRole = NodeRole::Border;
const SOURCE: Source = Source::Node(ROLE);
/// The time before the node is asked again, after it gave nothing of use.
const RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct BorderReader {
    read_at: Duration,
    /// The need that the outstanding request on [`Lane::History`] serves.
    need: Option<Need>,
    need_retry_at: Duration,
}

impl BorderReader {
    pub(super) fn delay_reads(&mut self, now: Duration) {
        (self.read_at, self.need_retry_at) = (now + RETRY_DELAY, now + RETRY_DELAY);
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
        if first_hash != hashes.first().copied()
            || parent.is_none_or(|it| step.mirror.tree.find_parent(&it.get_parent_hash()).is_none())
        {
            return self.delay_reads(step.context.now);
        }
        blocks
            .into_iter()
            .map_while(|block| block)
            .for_each(|it| step.candidates.add_block(SOURCE, it));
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
