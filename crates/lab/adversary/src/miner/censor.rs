//! One chain of blocks without public transactions, published immediately or as late as possible.

use super::{
    Attack, MinerResult, PrivateForkConfig,
    context::{Context, Fork},
    payload::Payload,
};

#[derive(Default)]
pub(super) struct Censor {
    is_withholding: bool,
    payload: Payload,
    fork: Option<Fork>,
}

impl Censor {
    pub fn new(is_withholding: bool, filler_transaction_count: u32) -> Self {
        let config = PrivateForkConfig {
            filler_transaction_count,
            reuses_filler: true,
            ..Default::default()
        };
        Self { is_withholding, payload: Payload::new(&config), fork: None }
    }
}

impl Attack for Censor {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let fork = match &mut self.fork {
            Some(fork) if context.is_viable(fork.base)? => fork,
            slot => slot.insert(Fork::new(context.get_dag().get_tip())),
        };
        let body = self.payload.create_body(context, fork.base)?;
        context.extend_fork_with_body(fork, body);
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        let Some(fork) = self.fork.as_mut().filter(|fork| !fork.blocks.is_empty()) else {
            return Ok(());
        };
        if !self.is_withholding
            || context.get_competing_block(fork.base)?.is_some_and(|competitor| competitor.is_due)
        {
            context.release_fork(fork)?;
        }
        Ok(())
    }
}
