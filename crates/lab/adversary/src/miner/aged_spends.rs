//! Outweighs late deposits with own transfers that aged before defense started.
//!
//! The miner publishes many funded spends, lets them age on the pivot chain, and displaces them by a
//! fork that double-spends their funding. That reorg starts defense, and no other miner can execute
//! the spends. It then answers each honest block with a withheld sibling that funds a few of them.

use std::time::Duration;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
    own_transfers::OwnTransfers,
    payload::copy_public_transactions,
    preempt::release_lead,
};

const SPENDS_PER_BLOCK: u64 = 16;

enum Stage {
    Initial,
    Aging { fork: Fork, release_time: Duration },
    Spending { fork: Fork },
}

pub(super) struct AgedSpends {
    transfers: OwnTransfers,
    stage: Stage,
    /// The spender's nonce after the last aged spend.
    end_nonce: u64,
}

impl AgedSpends {
    pub fn new(account: u64) -> Self {
        Self { transfers: OwnTransfers::new(account), stage: Stage::Initial, end_nonce: 0 }
    }
}

impl Attack for AgedSpends {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (chain_id, tip) = (context.chain_id, context.get_dag().get_tip());
        let transfers = &mut self.transfers;
        match &mut self.stage {
            Stage::Aging { fork, .. } if fork.blocks.is_empty() => {
                context.extend_fork_with_body(fork, vec![transfers.sign_double_spend(&chain_id)]);
                transfers.funder_nonce += 1;
            }
            Stage::Aging { fork, release_time } if context.now >= *release_time => {
                let body = copy_public_transactions(context, fork.base)?;
                context.extend_fork_with_body(fork, body);
                context.release_fork(fork)?;
                self.stage = Stage::Spending { fork: fork.clone() };
            }
            Stage::Aging { fork, .. } => context.extend_fork(fork),
            Stage::Spending { fork } if transfers.spender_nonce < self.end_nonce => {
                if !context.is_viable(fork.base)? {
                    *fork = Fork::new(tip);
                    transfers.load_nonces(context)?;
                }
                let body = transfers.take_funded_spends(&chain_id, SPENDS_PER_BLOCK);
                context.extend_fork_with_body(fork, body);
            }
            Stage::Initial | Stage::Spending { .. } => {
                transfers.load_nonces(context)?;
                let spend_count = SPENDS_PER_BLOCK * (context.delay.as_secs() + 1);
                self.end_nonce = transfers.spender_nonce + spend_count;
                let mut body = vec![transfers.sign_funding(&chain_id, spend_count)];
                body.extend(transfers.sign_spends(&chain_id, spend_count));
                context.publish_block(tip, Vec::new(), body)?;
                let release_time = context.now + context.delay * 5 / 6;
                self.stage = Stage::Aging { fork: Fork::new(tip), release_time };
            }
        }
        Ok(())
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        match &mut self.stage {
            Stage::Spending { fork } => release_lead(context, fork),
            _ => Ok(()),
        }
    }

    fn is_tip_triggered(&self) -> bool {
        true
    }
}
