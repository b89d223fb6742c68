//! Withholds a lead, and releases just enough of it to displace each honest block on arrival.
//!
//! No honest block gains pivot time, so only a requirement off the pivot chain includes a deposit.
//! With own transfers, each block also names spends that the next one funds. Their lateness dilutes
//! that of the deposits, so that a required block which excludes the honest blocks is acceptable.

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
    own_transfers::OwnTransfers,
};

const SPENDS_PER_BLOCK: u64 = 32;

/// Publishes the oldest blocks of `fork` until the last published one is the pivot tip.
pub(super) fn release_lead(context: &mut Context, fork: &mut Fork) -> MinerResult {
    while !fork.blocks.is_empty()
        && context.get_dag().get_tip() != fork.base
        && context.is_viable(fork.base)?
    {
        let block = fork.blocks.remove(0);
        context.release_fork(&mut Fork { base: fork.base, blocks: vec![block] })?;
        fork.base = block;
    }
    Ok(())
}

pub(super) struct Preempt {
    transfers: Option<OwnTransfers>,
    fork: Option<Fork>,
}

impl Preempt {
    pub fn new(account: Option<u64>) -> Self {
        Self { transfers: account.map(OwnTransfers::new), fork: None }
    }
}

impl Attack for Preempt {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let fork = match &mut self.fork {
            Some(fork) if context.is_viable(fork.base)? => fork,
            slot => {
                self.transfers.iter_mut().try_for_each(|it| it.load_nonces(context))?;
                slot.insert(Fork::new(context.get_dag().get_tip()))
            }
        };
        let mut body = Vec::new();
        if let Some(transfers) = &mut self.transfers {
            body = transfers.take_funded_spends(&context.chain_id, SPENDS_PER_BLOCK);
            body.extend(transfers.sign_spends(&context.chain_id, SPENDS_PER_BLOCK));
        }
        context.extend_fork_with_body(fork, body);
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        self.fork.as_mut().map_or(Ok(()), |fork| release_lead(context, fork))
    }

    fn is_tip_triggered(&self) -> bool {
        true
    }
}
