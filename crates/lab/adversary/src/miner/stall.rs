//! Keeps honest blocks from becoming eligible, across checkpoints.
//!
//! This miner restarts the timer several times at one root. It then lets its own last fork become
//! eligible, but makes that fork's tip the next root, so that no honest block becomes final with it.
//! It defeats a rule that opens a requirement only with an eligible block, or that lets weight
//! decide among the forks that include the required block.

use pawl_certificate::BlockId;

use super::{Attack, MinerResult, context::Context, restart::ForkQueue};

/// The `k`-th fork of a root costs `k` delays of honest work, so a 70% miner can sustain three.
const FORKS_PER_ROOT: usize = 3;

#[derive(Default)]
pub(super) struct Stall {
    root: Option<BlockId>,
    /// The tips of the forks of `root` that have been released.
    released_tips: Vec<BlockId>,
    forks: ForkQueue,
}

impl Stall {
    /// Returns the parent of the oldest honest pivot block that there is still time to displace.
    fn select_root(context: &Context) -> MinerResult<BlockId> {
        let mut root = context.get_forced_block()?;
        while let Some(competitor) = context.get_competing_block(root)? {
            let is_honest = !context.own_blocks.contains_key(&competitor.hash);
            if is_honest && competitor.remaining_delay > context.delay.mul_f64(0.9) {
                break;
            }
            root = BlockId { height: root.height + 1, hash: competitor.hash };
        }
        Ok(root)
    }
}

impl Attack for Stall {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let root = match self.root {
            Some(root) if context.is_viable(root)? => root,
            _ => {
                *self = Self::default();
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
        self.forks.start_fork(context, base);
        Ok(())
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
