//! New forks of one block, each released just before the previous one becomes eligible.

use std::collections::VecDeque;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

/// Unreleased forks, in the order of their release.
#[derive(Default)]
pub(super) struct ForkQueue(pub VecDeque<Fork>);

impl ForkQueue {
    /// Extends the first fork that would be too light at its release. Returns whether there is one.
    pub fn extend_light_fork(&mut self, context: &mut Context) -> MinerResult<bool> {
        let Some(mut base) = self.0.front().map(|fork| fork.base) else { return Ok(false) };
        let (public_weight, mut remaining_delay) = match context.get_competing_block(base)? {
            Some(competitor) => (competitor.weight, competitor.remaining_delay),
            None => (0, context.delay),
        };
        let mut target_weight = public_weight as f64;
        for fork in &mut self.0 {
            if fork.base != base {
                (base, target_weight) = (fork.base, 0.0);
            }
            // The margin is one standard deviation of the honest block count, plus those in transit.
            let honest_count = context.estimate_honest_blocks(remaining_delay);
            target_weight += honest_count + honest_count.sqrt() + 3.0;
            if (fork.blocks.len() as f64) < target_weight {
                context.extend_fork(fork);
                return Ok(true);
            }
            remaining_delay = context.delay;
        }
        Ok(false)
    }

    pub fn start_fork(&mut self, context: &mut Context, base: BlockId) {
        context.extend_fork(self.0.push_back_mut(Fork::new(base)));
    }

    /// Releases the first fork if it is due and heavier than the public branch, and returns it as it was.
    pub fn release_first_fork(&mut self, context: &mut Context) -> MinerResult<Option<Fork>> {
        let Some(fork) = self.0.front() else { return Ok(None) };
        let weight = fork.blocks.len() as u64;
        let competitor = context.get_competing_block(fork.base)?;
        let is_due =
            competitor.is_some_and(|competitor| competitor.is_due && weight > competitor.weight);
        let Some(fork) = self.0.pop_front_if(|_| is_due) else { return Ok(None) };
        context.release_fork(&mut fork.clone())?;
        Ok(Some(fork))
    }
}

pub(super) struct Restart {
    /// Whether each fork ends in references to the public branch, so that no honest block looks censored.
    merges_public_branch: bool,
    root: Option<BlockId>,
    forks: ForkQueue,
}

impl Restart {
    pub fn new(merges_public_branch: bool) -> Self {
        Self { merges_public_branch, root: None, forks: ForkQueue::default() }
    }
}

impl Attack for Restart {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let root = match self.root {
            Some(root) if context.is_viable(root)? => root,
            _ => {
                self.forks.0.clear();
                *self.root.insert(context.get_dag().get_tip())
            }
        };
        if self.merges_public_branch
            && let Some(fork) = self.forks.0.front_mut()
            && context
                .get_competing_block(root)?
                .is_some_and(|competitor| competitor.remaining_delay < context.delay / 20)
        {
            let references = vec![context.get_dag().get_tip().hash];
            fork.blocks.push(context.mine_empty_block(fork.get_tip(), references));
        } else if !self.forks.extend_light_fork(context)? {
            self.forks.start_fork(context, root);
        }
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        self.forks.release_first_fork(context).map(drop)
    }
}
