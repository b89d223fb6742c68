//! Offers a block with only the oldest transaction, and leads honest miners onto a heavier sibling.
//!
//! If the decoy is required, the honest blocks on the sibling are lost and one transaction is included.

use pawl_certificate::BlockId;

use super::{Attack, MinerResult, context::Context, selective::PendingTransfers};

#[derive(Default)]
pub(super) struct PartialDecoy {
    pending: PendingTransfers,
    /// The forced block that has a decoy.
    decoy_parent: Option<BlockId>,
    empty_tip: Option<BlockId>,
}

impl Attack for PartialDecoy {
    fn mine_block(&mut self, context: &mut Context) -> MinerResult {
        let forced = context.get_forced_block()?;
        let empty_tip = match self.empty_tip {
            Some(tip) if context.is_viable(tip)? => tip,
            _ => forced,
        };
        if self.decoy_parent != Some(forced)
            && empty_tip.height > forced.height + 1
            && let Some((_, oldest)) = self.pending.poll_mempool(context)?.into_iter().next()
        {
            self.decoy_parent = Some(forced);
            context.publish_block(forced, Vec::new(), vec![oldest])?;
        } else {
            self.empty_tip = Some(context.publish_block(empty_tip, Vec::new(), Vec::new())?);
        }
        Ok(())
    }

    fn release_blocks(&mut self, _context: &mut Context) -> MinerResult {
        Ok(())
    }
}
