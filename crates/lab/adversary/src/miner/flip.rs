//! Two forks of one block that take turns on the pivot chain. It defeats a timer that restarts.

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

#[derive(Default)]
pub(super) struct Flip {
    /// The common parent of both forks.
    root: Option<BlockId>,
    /// Unreleased blocks on the fork that is off the pivot chain.
    trailing_fork: Option<Fork>,
}

impl Attack for Flip {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let root = match self.root {
            Some(root) if context.is_viable(root)? => root,
            _ => {
                self.trailing_fork = None;
                *self.root.insert(context.get_dag().get_tip())
            }
        };
        context.extend_fork(self.trailing_fork.get_or_insert(Fork::new(root)));
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let (Some(root), Some(fork)) = (self.root, &mut self.trailing_fork) else { return Ok(()) };
        let Some(competitor) =
            context.get_competing_block(root)?.filter(|competitor| competitor.is_due)
        else {
            return Ok(());
        };
        let public_weight =
            if fork.base == root { 0 } else { context.get_weight(&fork.base.hash)? };
        let weight = public_weight + fork.blocks.len() as u64;
        // A lead of two blocks survives one in transit, and keeps the next flip cheap.
        let Some(surplus) = weight.checked_sub(competitor.weight + 2) else { return Ok(()) };
        fork.blocks.truncate(fork.blocks.len().saturating_sub(surplus as usize));
        if !fork.blocks.is_empty() {
            context.release_fork(fork)?;
            *fork = Fork::new(BlockId { height: root.height + 1, hash: competitor.hash });
        }
        Ok(())
    }
}
