//! Fills the epoch of every honest block, so that no other honest block can reference it.
//!
//! Honest miners reference every live tip. A carrier is a live tip that references a pre-mined dead
//! fork of almost a whole epoch, which the censoring chain itself never includes. Honest blocks then
//! die one by one before they are overdue. The dead forks take turns, so that they do too.

use std::{collections::VecDeque, time::Duration};

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    censor::Censor,
    context::{Context, Fork},
};

pub(super) struct Flood {
    censor: Censor,
    premined_block_count: u32,
    /// Chains that fork from genesis.
    segments: Option<VecDeque<Vec<BlockId>>>,
    next_carrier_time: Duration,
}

impl Flood {
    pub fn new(premined_block_count: u32) -> Self {
        let next_carrier_time = Duration::ZERO;
        Self { censor: Censor::default(), premined_block_count, segments: None, next_carrier_time }
    }

    fn mine_segments(&self, context: &mut Context) -> VecDeque<Vec<BlockId>> {
        // With its carrier and an honest block, a segment is exactly one epoch.
        let segment_length = context.parameters.max_epoch_blocks.saturating_sub(2).max(1);
        let mine_segment = |_| {
            let mut fork = Fork::new(BlockId { height: 0, hash: context.chain_id });
            for _ in 0..segment_length {
                context.extend_fork(&mut fork);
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
        // A segment is dead only after the first checkpoint.
        let is_due =
            context.now >= self.next_carrier_time && context.get_dag().get_checkpoint().height > 0;
        let Some(segments) = self.segments.as_mut().filter(|all| is_due && !all.is_empty()) else {
            return self.censor.mine_block(context);
        };
        self.next_carrier_time = context.now + context.delay / 2;
        segments.rotate_left(1);
        let mut blocks = segments[0].clone();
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
