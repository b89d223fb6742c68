//! Two reorgs of the same deposits: one just below the evidence of I3, then one of nearly a delay.
//!
//! A new block repeats the displaced transactions, so coverage does not prefer the displaced chain. That
//! block ends the second fork, or is a decoy on the first displaced chain, which I6 can restore too.
//! The miner censors for a few seconds before the decoy, which then covers more than any honest block.

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    censor::Censor,
    context::{Context, Fork},
    payload::copy_public_transactions,
    selective::PendingTransfers,
};

#[derive(Default)]
pub(super) struct StagedReorg {
    has_decoy: bool,
    censor: Censor,
    /// The withheld fork, and when it started.
    fork: Option<(Fork, Duration)>,
    /// In the second stage, the oldest block that the first stage displaced.
    displaced_block: Option<BlockId>,
}

impl StagedReorg {
    pub fn new(has_decoy: bool) -> Self {
        Self { has_decoy, ..Self::default() }
    }
}

impl Attack for StagedReorg {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (fork, start_time) = match &mut self.fork {
            Some(entry) if context.is_viable(entry.0.base)? => entry,
            slot => {
                self.displaced_block = None;
                slot.insert((Fork::new(context.get_dag().get_tip()), context.now))
            }
        };
        let delay_percent = match self.displaced_block {
            Some(_) => 97,
            None => context.parameters.defense.lateness_percent * 9 / 10,
        };
        if context.now < *start_time + context.delay * delay_percent / 100 {
            if self.has_decoy && context.now >= *start_time + context.delay * 9 / 10 {
                self.censor.mine_block(context)?;
                return self.censor.release_blocks(context);
            }
            context.extend_fork(fork);
            return Ok(());
        }
        *start_time = context.now;
        if let Some(displaced_block) = self.displaced_block.take() {
            let mut body = copy_public_transactions(context, fork.base)?;
            if self.has_decoy {
                self.censor = Censor::default();
                let pending = PendingTransfers::default().poll_mempool(context)?;
                body.extend(pending.into_iter().map(|(_, transfer)| transfer));
                context.publish_block(displaced_block, Vec::new(), body)?;
            } else {
                context.extend_fork_with_body(fork, body);
            }
        } else {
            self.displaced_block = context.get_pivot_block(fork.base.height + 1)?;
            context.extend_fork(fork);
        }
        context.release_fork(fork)
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
