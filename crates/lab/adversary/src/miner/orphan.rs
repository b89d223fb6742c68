//! Blocks that cover every transaction and would displace the whole pivot chain above the base.
//!
//! They take every reward under a rule that selects or accepts a required block by coverage alone.

use pawl_finality::pivot_time::PivotChain;

use super::{
    Attack, MinerResult, context::Context, payload::copy_public_transactions,
    selective::PendingTransfers,
};

/// Pivot blocks between the newest eligible one and a parent, so that its child is live on arrival.
const PARENT_OFFSET: u64 = 4;
/// Upper bound on the transfers of a body, which keeps it within its limit on bytes.
const MAX_TRANSFERS: usize = 7000;

pub(super) struct Orphan;

impl Attack for Orphan {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let (dag, forced) = (context.get_dag(), context.get_forced_block()?);
        let eligible = dag.get_newest_eligible()?.unwrap_or(dag.get_checkpoint());
        let height = forced.height.max(eligible.height + PARENT_OFFSET);
        let parent = context.get_pivot_block(height)?.unwrap_or(forced);
        let mut body = copy_public_transactions(context, parent)?;
        body.extend(PendingTransfers::default().poll_mempool(context)?.into_iter().map(|it| it.1));
        body.retain(|transaction| transaction.get_body().action.is_transfer());
        body.truncate(MAX_TRANSFERS);
        context.publish_block(parent, Vec::new(), body).map(drop)
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
