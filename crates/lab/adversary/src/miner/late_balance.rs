//! Withholds a fork of the public chain's weight, releases it to one group of signers first, and then
//! balances the two. The other group sees no reorg, and the fork point is old when the contest starts.

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    balance::{mine_for_group, support_lighter_fork},
    context::{Context, Fork},
};

/// The fork is this much heavier at its release, so that its group moves to it.
const LEAD_BLOCK_COUNT: u64 = 2;

pub(super) struct LateBalance {
    withholding_time: Duration,
    /// The fork, which is one block and its leaves, and when it started.
    fork: Option<(Fork, Duration)>,
    /// After the release, the common parent and the first block that each group follows.
    contest: Option<(BlockId, [BlockId; 2])>,
}

impl LateBalance {
    pub fn new(withholding_time: Duration) -> Self {
        Self { withholding_time, fork: None, contest: None }
    }
}

impl Attack for LateBalance {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        if let Some((root, first_blocks)) = self.contest.take()
            && context.is_viable(root)?
        {
            self.contest = Some((root, first_blocks));
            return support_lighter_fork(context, first_blocks);
        }
        let (fork, start_time) = match &mut self.fork {
            Some(entry) if context.is_viable(entry.0.base)? => entry,
            slot => slot.insert((Fork::new(context.get_dag().get_tip()), context.now)),
        };
        let root = fork.base;
        let Some(competitor) = context.get_competing_block(root)? else { return Ok(()) };
        if (fork.blocks.len() as u64) < competitor.weight + LEAD_BLOCK_COUNT {
            let parent = fork.blocks.first().copied().unwrap_or(root);
            fork.blocks.push(mine_for_group(context, parent, 1));
        } else if context.now >= *start_time + self.withholding_time {
            let public_block = BlockId { height: root.height + 1, hash: competitor.hash };
            self.contest = Some((root, [public_block, fork.blocks[0]]));
            context.release_fork(fork)?;
            self.fork = None;
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
