//! Balances two forks, lets one empty block become final, and balances again.
//!
//! Once per delay it releases a new fork under the first block of the newest one, as heavy as the
//! chain that honest miners have built there. The other group of signers moves to it. Both groups
//! then share that first block, which is final one delay later, and disagree above it.

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    balance::{mine_for_group, support_lighter_fork},
    context::{Context, Fork},
};

/// Blocks at the start of a fork that form a chain, which honest miners extend. The others are
/// leaves of the first block, so that their weight does not count above it.
const STEM_LENGTH: usize = 4;

#[derive(Default)]
pub(super) struct Rebalance {
    /// The first block of the fork that each group follows, once there are two.
    first_blocks: Option<[BlockId; 2]>,
    /// The next fork, and the second block of the newest one, with which it competes.
    next_fork: Option<(Fork, Option<BlockId>)>,
    /// The group that follows the next fork.
    next_group: usize,
    release_time: Duration,
}

impl Attack for Rebalance {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (fork, competitor) = match &mut self.next_fork {
            Some(next) if context.is_viable(next.0.base)? => next,
            _ => {
                *self = Self::default();
                self.next_fork.insert((Fork::new(context.get_dag().get_tip()), None))
            }
        };
        let competitor = match competitor {
            Some(competitor) => Some(competitor.hash),
            None => context.get_competing_block(fork.base)?.map(|competitor| competitor.hash),
        };
        let public_weight = competitor.map_or(Ok(0), |hash| context.get_weight(&hash))?;
        if let Some(first_blocks) = self.first_blocks
            && fork.blocks.len() >= STEM_LENGTH.max(public_weight as usize)
        {
            return support_lighter_fork(context, first_blocks);
        }
        let parent = if fork.blocks.len() < STEM_LENGTH { fork.get_tip() } else { fork.blocks[0] };
        fork.blocks.push(mine_for_group(context, parent, self.next_group));
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let is_due = |(fork, _): &mut (Fork, _)| {
            fork.blocks.len() >= STEM_LENGTH && context.now >= self.release_time
        };
        let Some((mut fork, competitor)) = self.next_fork.take_if(is_due) else { return Ok(()) };
        let (first, second) = (fork.blocks[0], fork.blocks[1]);
        context.release_fork(&mut fork)?;
        if let Some(competitor) = competitor {
            self.first_blocks.insert([competitor; 2])[self.next_group] = first;
            // Each deadlock lasts for less than the delay plus the grace.
            let margin = context.parameters.get_inclusion_grace() * 2 / 3;
            self.release_time = context.now + context.delay + margin;
        }
        self.next_fork = Some((Fork::new(first), Some(second)));
        self.next_group = 1 - self.next_group;
        Ok(())
    }
}
