//! What the host of a mining gateway asks of the backend (rules B19, B21 and B22).

use pawl_store::StoreResult;

use super::{BitcoinBackend, slice::create_step};
use crate::{
    Context, MinedBlockResult, RawBlock, SubmissionId, TemplateGrant, TemplateRefusal, nodes::Step,
};

impl BitcoinBackend {
    /// Returns whether the enforcing node may give a template to miners on its own port (rule B19).
    pub fn may_serve_miners(&self) -> bool {
        self.miner_admission.is_admitted()
    }

    /// Returns the newest result of [`Self::decide_template_grant`], which each slice renews. It tells
    /// when to ask, and may be as old as a pause of the process. A grant ends as soon as the node announces a block.
    pub fn get_last_template_grant(&self) -> Result<TemplateGrant, TemplateRefusal> {
        match self.miner_admission.get_grant() {
            Ok(_) if self.enforcer.is_tip_stale() => Err(TemplateRefusal::NodeNotSynchronized),
            grant => grant,
        }
    }

    /// Rule B21. The host calls it after the node has returned a template, and passes that on only if
    /// it extends the granted parent.
    pub fn decide_template_grant(
        &mut self,
        context: &mut Context,
    ) -> StoreResult<Result<TemplateGrant, TemplateRefusal>> {
        // A certificate or a pause may have come since the last slice.
        self.certified.update_base(context, &mut self.mirror)?;
        self.update_miner_admission(context, self.enforcer.is_synchronized(&self.mirror));
        Ok(self.miner_admission.get_grant())
    }

    pub(super) fn update_miner_admission(&mut self, context: &mut Context, is_synchronized: bool) {
        let (step, border_lag) = (create_step!(self, context), &self.monitors.border_lag);
        self.miner_admission.run_step(step, &self.activation, is_synchronized, border_lag);
    }

    /// Rule B22. [`Self::poll_mined_block_result`] later returns one result with the returned id.
    pub fn submit_mined_block(&mut self, block: RawBlock) -> StoreResult<SubmissionId> {
        self.is_slice_due = true;
        self.mined_blocks.add_block(&self.mirror, block)
    }

    pub fn poll_mined_block_result(&mut self) -> Option<(SubmissionId, MinedBlockResult)> {
        self.mined_blocks.poll_result()
    }
}
