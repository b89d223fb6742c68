//! Inflates the unfinalized past of honest blocks beyond what one requirement can cover.
//!
//! Honest miners reference every live tip. A carrier is a live tip that references a segment of a
//! pre-mined dead fork, which the censoring chain itself never includes.

use std::collections::VecDeque;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    censor::Censor,
    context::{Context, Fork},
};

/// One block in this many is a carrier, while segments remain.
const CARRIER_PERIOD: u64 = 32;

pub(super) struct Flood {
    censor: Censor,
    premined_block_count: u32,
    /// Chains that fork from genesis, each small enough for one epoch.
    segments: Option<VecDeque<Vec<BlockId>>>,
    block_count: u64,
}

impl Flood {
    pub fn new(premined_block_count: u32) -> Self {
        Self { censor: Censor::default(), premined_block_count, segments: None, block_count: 0 }
    }

    fn mine_segments(&self, context: &mut Context) -> VecDeque<Vec<BlockId>> {
        let segment_length = context.parameters.max_epoch_blocks / 2 + 1;
        let mine_segment = |_| {
            let mut fork = Fork::new(BlockId { height: 0, hash: context.chain_id });
            for _ in 0..segment_length {
                fork.blocks.push(context.mine_empty_block(fork.get_tip(), Vec::new()));
            }
            fork.blocks
        };
        (0..self.premined_block_count / segment_length).map(mine_segment).collect()
    }
}

impl Attack for Flood {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        if self.segments.is_none() {
            self.segments = Some(self.mine_segments(context));
        }
        self.block_count += 1;
        // A segment is dead only after the first checkpoint.
        let is_carrier = self.block_count.is_multiple_of(CARRIER_PERIOD)
            && context.get_dag().get_checkpoint().height > 0;
        let segments = self.segments.as_mut().filter(|_| is_carrier);
        let Some(mut blocks) = segments.and_then(VecDeque::pop_front) else {
            return self.censor.mine_block(context);
        };
        let tip = context.get_dag().get_tip();
        let base = context.get_pivot_block(tip.height.saturating_sub(8))?.unwrap_or(tip);
        let references = Vec::from_iter(blocks.last().map(|block| block.hash));
        blocks.push(context.mine_empty_block(base, references));
        context.release_fork(&mut Fork { base, blocks })
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        self.censor.release_blocks(context)
    }
}
