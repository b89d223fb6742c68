//! What a run needs before the first certificate.

use pawl_bitcoin::{ActivationSignal, NodeCommand, NodeRequest, NodeRole, RawBlock};
use pawl_bitcoin_model::BlockBuilder;
use pawl_certificate::{BlockId, Hash};

use super::{BitcoinAction, BitcoinSimulation};
use crate::Medium;

impl BitcoinSimulation {
    /// Sets `is_activation_approved`, and restarts the process of `machine`.
    pub fn approve_activation(&mut self, machine: usize) {
        self.chain.machines[machine].config.is_activation_approved = Some(true);
        self.apply_action(BitcoinAction::Kill { machine, is_power_loss: false });
        self.apply_action(BitcoinAction::Start { machine, disk: Medium::Intact });
    }

    /// As [`Self::create_block`], for an empty block that signals for the network `chain_id`.
    pub fn create_signalling_block(
        &mut self,
        parent: BlockId,
        chain_id: &Hash,
    ) -> (BlockId, RawBlock) {
        let coinbase_flags = ActivationSignal::new(chain_id).to_script();
        let builder = BlockBuilder { coinbase_flags, ..self.start_block(parent) };
        self.finish_block(builder, true)
    }

    /// Rule B27. Without a certificate, only the probe of a signer that would vote changes a node's fork choice.
    pub(super) fn check_command_before_activation(
        &mut self,
        machine: usize,
        command: &NodeCommand,
    ) {
        let may_vote = self.nodes[machine].key.is_some()
            && self.now >= self.chain.genesis_time
            && self.chain.machines[machine].config.is_activation_approved != Some(false);
        let checkpoints = self.get_gadget(machine).expect("it is running").get_checkpoints();
        if command.role == NodeRole::Enforcing
            && matches!(command.request, NodeRequest::InvalidateBlock(_))
            && checkpoints.get_certified_height() == 0
            && !may_vote
        {
            let message = format!("machine {machine} invalidates a block without a certificate");
            self.report_violation("Activation", message);
        }
    }
}
