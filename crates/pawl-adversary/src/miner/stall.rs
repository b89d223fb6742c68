//! Delays each of the two checkpoints that the inclusion rule needs.
//!
//! A requirement opens only with a checkpoint, and closes only once an entry block is eligible.
//! This miner restarts the timer several times at one root. It then lets its own last fork become
//! eligible, but makes that fork's tip the next root, so that no honest block becomes final with it.

use pawl_certificate::{BlockId, Hash};

use super::{Attack, MinerResult, context::Context, restart::ForkQueue};

/// The `k`-th fork of a root costs `k` delays of honest work, so a 70% miner can sustain three.
const FORKS_PER_ROOT: usize = 3;

#[derive(Default)]
pub(super) struct Stall {
    root: Option<BlockId>,
    /// The tips of the forks of `root` that have been released.
    released_tips: Vec<BlockId>,
    forks: ForkQueue,
    required_block: Option<Hash>,
}

impl Stall {
    /// Returns the parent of the oldest honest pivot block that there is still time to displace.
    fn select_root(context: &Context) -> MinerResult<BlockId> {
        let mut root = context.get_dag().get_checkpoint();
        while let Some(rival) = context.get_rival(root)? {
            let is_honest = !context.own_blocks.contains_key(&rival.hash);
            if is_honest && rival.remaining_delay > context.delay.mul_f64(0.9) {
                break;
            }
            root = BlockId { height: root.height + 1, hash: rival.hash };
        }
        Ok(root)
    }
}

impl Attack for Stall {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let required_block = context.get_required_block()?;
        let has_new_requirement = required_block.is_some() && required_block != self.required_block;
        let root = match self.root {
            Some(root) if !has_new_requirement && context.is_extendable(root)? => root,
            _ => {
                *self = Self { required_block, ..Self::default() };
                *self.root.insert(Self::select_root(context)?)
            }
        };
        if self.forks.extend_light_fork(context)? {
            return Ok(());
        }
        let fork_count = self.released_tips.len() + self.forks.0.len();
        let base = match self.forks.0.back() {
            Some(last) if fork_count.is_multiple_of(FORKS_PER_ROOT) => last.get_tip(),
            Some(last) => last.base,
            None => root,
        };
        self.forks.start_fork(context, base)
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        if let Some(fork) = self.forks.release_first_fork(context)? {
            self.released_tips.push(fork.get_tip());
            if self.released_tips.len() == FORKS_PER_ROOT {
                self.released_tips.clear();
                let root = *self.root.insert(fork.get_tip());
                self.forks.0.retain(|fork| fork.base == root);
            }
        }
        Ok(())
    }
}
