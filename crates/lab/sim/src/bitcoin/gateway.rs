//! Hosts each machine's mining gateway, and checks what it grants.

use pawl_bitcoin::{BitcoinBackend, MinedBlockResult, NodeRole, RawBlock, TemplateGrant};

use super::BitcoinSimulation;

impl BitcoinSimulation {
    /// Returns the grant for the template of the enforcing node of `machine`, if its gateway gives that.
    pub fn request_template(&mut self, machine: usize) -> Option<TemplateGrant> {
        let (now, mut grant) = (self.now, None);
        self.machines[machine].process.as_ref().filter(|it| it.paused_until <= now)?;
        self.call_gadget(machine, |gadget| {
            grant = gadget.call_backend(now, BitcoinBackend::decide_template_grant)?.ok();
            Ok(())
        });
        let grant = grant?;
        // Rule B21.
        let checkpoints = self.get_gadget(machine)?.get_checkpoints();
        let newest = checkpoints.get_certificates().get_newest();
        if newest.height > 0 && !self.checker.is_ancestor(newest.get_pivot(), grant.parent) {
            let message = format!(
                "machine {machine} granted a template on {:?}, which does not extend checkpoint {}",
                grant.parent, newest.height
            );
            self.report_error("Gateway", message);
        }
        let node = &self.machines[machine].nodes[&NodeRole::Enforcing];
        (node.is_responsive(now) && node.model.get_tip() == grant.parent).then_some(grant)
    }

    /// [`Self::take_mined_block_result`] later returns the result.
    pub fn submit_to_gateway(&mut self, machine: usize, block: RawBlock) {
        let now = self.now;
        self.call_gadget(machine, |gadget| {
            gadget.call_backend(now, |it, _| it.submit_mined_block(block)).map(drop)
        });
    }

    /// Returns the newest result of a submission to the gateway of `machine` since the last call.
    pub fn take_mined_block_result(&mut self, machine: usize) -> Option<MinedBlockResult> {
        self.miners.last_results.remove(&machine)
    }

    pub(super) fn collect_mined_block_results(&mut self, machine: usize) {
        let process = self.machines[machine].process.as_mut().expect("the process is running");
        while let Some((_, result)) = process.gadget.get_backend_mut().poll_mined_block_result() {
            self.outcome.coverage.increment(match result {
                MinedBlockResult::Accepted => "gateway_blocks_accepted",
                _ => "gateway_blocks_not_accepted",
            });
            self.miners.last_results.insert(machine, result);
        }
    }
}
