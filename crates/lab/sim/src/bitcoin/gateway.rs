//! Hosts each machine's mining gateway, and checks what it grants.

use pawl_bitcoin::{BitcoinBackend, MinedBlockResult, NodeRole, RawBlock, TemplateGrant};

use super::BitcoinSimulation;

impl BitcoinSimulation {
    /// Returns the grant for the template of the enforcing node of `machine`, if its gateway gives that.
    pub fn request_template(&mut self, machine: usize) -> Option<TemplateGrant> {
        self.nodes[machine].is_responsive().then_some(())?;
        let decision = self.call_process(machine, |gadget, now| {
            gadget.call_backend(now, BitcoinBackend::decide_template_grant)
        });
        let grant = decision?.ok()?;
        // Rule B21.
        let checkpoints = self.get_gadget(machine)?.get_checkpoints();
        let newest = checkpoints.get_certificates().get_newest();
        if newest.height > 0 && !self.chain.checker.is_ancestor(newest.get_pivot(), grant.parent) {
            let message = format!(
                "machine {machine} granted a template on {:?}, which does not extend checkpoint {}",
                grant.parent, newest.height
            );
            self.report_violation("Gateway", message);
        }
        let node = &self.chain.machines[machine].nodes[&NodeRole::Enforcing];
        (node.is_responsive(self.now) && node.model.get_tip() == grant.parent).then_some(grant)
    }

    /// [`Self::take_mined_block_result`] later returns the result.
    pub fn submit_to_gateway(&mut self, machine: usize, block: RawBlock) {
        self.call_process(machine, |gadget, now| {
            gadget.call_backend(now, |it, _| it.submit_mined_block(block))
        });
    }

    /// Returns the newest result of a submission to the gateway of `machine` since the last call.
    pub fn take_mined_block_result(&mut self, machine: usize) -> Option<MinedBlockResult> {
        self.chain.miners.last_results.remove(&machine)
    }

    pub(super) fn collect_mined_block_results(&mut self, machine: usize) {
        let gadget = self.nodes[machine].process.as_mut().expect("the process is running");
        while let Some((_, result)) = gadget.get_backend_mut().poll_mined_block_result() {
            self.outcome.coverage.increment(match result {
                MinedBlockResult::Accepted => "gateway_blocks_accepted",
                _ => "gateway_blocks_not_accepted",
            });
            self.chain.miners.last_results.insert(machine, result);
        }
    }
}
