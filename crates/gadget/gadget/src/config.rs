//! What a host supplies to start an engine.

use std::{sync::Arc, time::Duration};

use pawl_agreement::VoterConfig;
use pawl_certificate::{
    Announcement, BlockId, Committee, Hash, Parameters, SignatureScheme, StakeTable,
};
use pawl_finality::{election::create_genesis_committee, trusted_history::CheckpointId};
use pawl_peers::LinkConfig;
use pawl_signer::GuardState;
use pawl_store::Store;

/// The part of a chain's genesis that the gadget reads.
#[derive(Clone)]
pub struct GadgetGenesis {
    pub chain_id: Hash,
    pub version: u16,
    pub time_ms: u64,
    pub parameters: Parameters,
    pub stake_table: StakeTable,
    /// The block of an existing work chain from which finality starts.
    pub anchor: Option<BlockId>,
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

#[derive(Clone)]
pub struct GadgetConfig {
    pub links: LinkConfig,
    pub voter: VoterConfig,
    /// The node refuses every history without this checkpoint (rule C13).
    pub trusted_checkpoint: Option<CheckpointId>,
    /// The Unix time at which the operator knew that checkpoint to be recent, or zero (rule U6).
    pub trust_confirmed_at: Duration,
    /// Whether the node starts although its genesis has expired, if it has no certificate (rule U6).
    pub allows_expired_genesis: bool,
    /// The changes that this signer proposes and prepares (rule U3).
    pub approved_changes: Vec<Announcement>,
    /// For how long the node keeps history. With it, an empty node starts from a snapshot (rules N1 and N3).
    pub retention: Option<Duration>,
    /// Whether it deletes only what a bootstrap peer without a retention has confirmed (rule N10).
    pub requires_archive: bool,
    /// The Unix time at which the monotonic clock reads zero.
    pub unix_time_origin: Duration,
    /// Must differ between nodes and between starts.
    pub random_seed: [u8; 32],
    pub store: Arc<dyn Store>,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The state of the guard that answers `Job::Sign`, if the node has a signing key.
    pub guard: Option<GuardState>,
}
