//! What a host supplies to start an engine.

use std::sync::Arc;

use pawl_agreement::VoterConfig;
use pawl_certificate::{Committee, Hash, Parameters, SignatureScheme, StakeTable};
use pawl_finality::{election::create_genesis_committee, trusted_history::CheckpointId};
use pawl_peers::LinkConfig;
use pawl_signer::GuardState;
use pawl_store::Store;

/// The part of a chain's genesis that the gadget reads.
pub struct GadgetGenesis {
    pub chain_id: Hash,
    pub version: u16,
    pub time_ms: u64,
    pub parameters: Parameters,
    pub stake_table: StakeTable,
}

impl GadgetGenesis {
    /// Returns the committee of term 0.
    pub fn create_committee(&self) -> Committee {
        create_genesis_committee(
            self.chain_id,
            self.version,
            self.time_ms,
            &self.parameters,
            &self.stake_table,
        )
    }
}

pub struct GadgetConfig {
    pub links: LinkConfig,
    pub voter: VoterConfig,
    /// The node refuses every history without this checkpoint (rule C13).
    pub trusted_checkpoint: Option<CheckpointId>,
    /// Must differ between nodes and between starts.
    pub random_seed: [u8; 32],
    pub store: Arc<dyn Store>,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The state of the guard that answers `Job::Sign`, if the node has a signing key.
    pub guard: Option<GuardState>,
}
