//! Releases a heavier fork three times per grace, whose last block repeats every displaced transaction.
//!
//! The next fork starts below that block. So a deposit is consumed on the pivot chain nearly all the
//! time, and no reorg is deep, but its block never gains pivot time.

use std::time::Duration;

use pawl_certificate::BlockId;

use super::{
    Attack, MinerResult,
    context::{Context, Fork},
    payload::copy_public_transactions,
};

const RELEASES_PER_GRACE: u32 = 3;

#[derive(Default)]
pub(super) struct RollingReorg {
    start_time: Duration,
    /// The withheld chain, which stays at or below the height of the public tip.
    chain: Option<Fork>,
    /// Children of the first block of `chain`, which add weight and no height.
    leaves: Vec<BlockId>,
}

impl Attack for RollingReorg {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let chain = match &mut self.chain {
            Some(chain) if context.is_viable(chain.base)? => chain,
            slot => {
                self.start_time = context.now;
                self.leaves.clear();
                slot.insert(Fork::new(context.get_dag().get_tip()))
            }
        };
        let period = context.parameters.get_inclusion_grace() / RELEASES_PER_GRACE;
        let public_weight = context.get_competing_block(chain.base)?.map_or(0, |it| it.weight);
        let weight = (chain.blocks.len() + self.leaves.len()) as u64;
        if context.now >= self.start_time + period && weight > public_weight.max(1) {
            let next_base = chain.get_tip();
            let body = copy_public_transactions(context, chain.base)?;
            context.extend_fork_with_body(chain, body);
            chain.blocks.append(&mut self.leaves);
            context.release_fork(chain)?;
            (*chain, self.start_time) = (Fork::new(next_base), context.now);
        } else if chain.blocks.len() < 2
            || chain.get_tip().height < context.get_dag().get_tip().height
        {
            context.extend_fork(chain);
        } else {
            self.leaves.push(context.mine_empty_block(chain.blocks[0], Vec::new()));
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
