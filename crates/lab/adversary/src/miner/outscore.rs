//! Offers a candidate with the largest past, and no honest block in it. It defeats a rule that
//! selects the required block by a score over blocks.
//!
//! A live side chain is several epochs long. An honest block can reference one epoch of it, and then
//! no other honest block. The miner's candidate is a short branch that references all of it.

use std::time::Duration;

use pawl_certificate::{BlockId, Hash};

use super::{Attack, MinerResult, context::Context};

const CANDIDATES_PER_DELAY: u32 = 15;
/// Least lead, in blocks, of the pivot chain over the side chain and over a candidate.
const PIVOT_LEAD: usize = 24;

#[derive(Default)]
pub(super) struct Outscore {
    required_block: Option<Hash>,
    /// The miner's pivot chain since the newest requirement. Element 0 is its base.
    pivot_blocks: Vec<BlockId>,
    side_blocks: Vec<BlockId>,
    /// Superseded candidates, which the pivot chain merges so that they add to no honest score.
    candidate_tips: Vec<Hash>,
    next_candidate_time: Duration,
}

impl Attack for Outscore {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let required_block = context.engine.get_election().get_context().parent.required_block;
        if required_block.is_some() && required_block != self.required_block {
            let mut base = context.get_forced_block()?;
            self.candidate_tips.extend(self.side_blocks.last().map(|block| block.hash));
            for hash in std::mem::take(&mut self.candidate_tips) {
                if context.get_dag().get_status(&hash)?.is_some() {
                    base = context.publish_block(base, vec![hash], Vec::new())?;
                }
            }
            let pivot_blocks = vec![base];
            *self = Self { required_block, pivot_blocks, ..Self::default() };
        } else if self.pivot_blocks.is_empty() {
            self.pivot_blocks.push(context.get_dag().get_tip());
        }
        let epoch_length = context.parameters.max_epoch_blocks as usize - 1;
        let (pivot_count, side_count) = (self.pivot_blocks.len(), self.side_blocks.len());
        let side_tip = self.side_blocks.last().copied().unwrap_or(self.pivot_blocks[0]);
        if side_count > epoch_length && context.now >= self.next_candidate_time {
            self.next_candidate_time = context.now + context.delay / CANDIDATES_PER_DELAY;
            let mut parent = self.pivot_blocks[pivot_count - PIVOT_LEAD];
            for epoch in self.side_blocks.chunks(epoch_length) {
                parent =
                    context.publish_block(parent, vec![epoch[epoch.len() - 1].hash], Vec::new())?;
            }
            self.candidate_tips.push(parent.hash);
        } else if side_count + PIVOT_LEAD < pivot_count
            // Peers refuse a block whose parent has just become dead.
            && context
                .get_competing_block(self.pivot_blocks[0])?
                .is_some_and(|competitor| competitor.remaining_delay > context.delay / 4)
        {
            self.side_blocks.push(context.publish_block(side_tip, Vec::new(), Vec::new())?);
        } else {
            let parent = self.pivot_blocks[pivot_count - 1];
            self.pivot_blocks.push(context.publish_block(parent, Vec::new(), Vec::new())?);
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
