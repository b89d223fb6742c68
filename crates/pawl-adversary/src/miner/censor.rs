//! One chain of empty blocks, published immediately or as late as possible.

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
};

#[derive(Default)]
pub(super) struct Censor {
    is_withholding: bool,
    fork: Option<Fork>,
}

impl Censor {
    pub fn new(is_withholding: bool) -> Self {
        Self { is_withholding, fork: None }
    }
}

impl Attack for Censor {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let fork = match &mut self.fork {
            Some(fork) if context.is_viable(fork.base)? => fork,
            slot => slot.insert(Fork::new(context.get_dag().get_tip())),
        };
        context.extend_fork(fork);
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let Some(fork) = self.fork.as_mut().filter(|fork| !fork.blocks.is_empty()) else {
            return Ok(());
        };
        if !self.is_withholding || context.get_rival(fork.base)?.is_some_and(|rival| rival.is_due) {
            context.release_fork(fork)?;
        }
        Ok(())
    }
}
