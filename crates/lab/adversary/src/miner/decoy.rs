//! Blocks that have the largest past, and so become the required block, but are about to be dead.
//!
//! It defeats a rule that discards the required block once a checkpoint passes its parent.

use pawl_certificate::MAX_REFERENCES;
use pawl_finality::pivot_time::PivotChain;

use super::{
    Attack, MinerResult,
    censor::Censor,
    context::{Context, Fork},
};

/// One block in this many is a decoy. The others keep the censoring chain on the pivot.
const DECOY_PERIOD: u64 = 4;
/// Pivot blocks between the newest eligible one and a decoy's parent, so that it is live on arrival.
const PARENT_OFFSET: u64 = 2;

#[derive(Default)]
pub(super) struct Decoy {
    censor: Censor,
    block_count: u64,
}

impl Attack for Decoy {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        self.block_count += 1;
        let dag = context.get_dag();
        let eligible = dag.get_newest_eligible()?.unwrap_or(dag.get_checkpoint());
        match context.get_pivot_block(eligible.height + PARENT_OFFSET)? {
            Some(base) if self.block_count.is_multiple_of(DECOY_PERIOD) => {
                let decoy = context.mine_empty_block(base, dag.get_leaves(MAX_REFERENCES)?);
                context.release_fork(&mut Fork { base, blocks: vec![decoy] })
            }
            _ => self.censor.mine_block(context),
        }
    }

    fn release_blocks(&mut self, context: &mut Context) -> MinerResult {
        self.censor.release_blocks(context)
    }
}
