//! What a host supplies to open the chain.

use std::time::Duration;

use pawl_certificate::{Hash, PublicKey};
use pawl_chain::Genesis;
use pawl_gadget::GadgetGenesis;

/// Local settings. None affects safety.
#[derive(Clone, Debug, Default)]
pub struct DagConfig {
    /// Simulated hashes per second. Zero does not mine.
    pub hash_rate: f64,
    /// How long relayed transactions wait to share a frame.
    pub transaction_batch_delay: Duration,
    /// How many links get a frame when that time is over.
    pub transaction_push_count: usize,
    /// From this many transactions per second, they are announced by short id.
    pub max_transaction_push_rate: usize,
    /// See `EngineConfig::always_uses_state_jobs`.
    pub always_uses_state_jobs: bool,
    /// This node's signing key. A signer writes pivot times at every tick (rule T3), and a member
    /// acknowledges blocks (rule S17).
    pub signer: Option<PublicKey>,
    /// Unix time at monotonic time zero. Used for block timestamps only.
    pub unix_time_origin: Duration,
}

/// Returns the part of `genesis` that the gadget reads.
pub fn create_gadget_genesis(genesis: &Genesis) -> GadgetGenesis {
    convert_genesis(genesis, genesis.compute_chain_id())
}

/// As [`create_gadget_genesis`], without a pass over the accounts.
pub fn convert_genesis(genesis: &Genesis, chain_id: Hash) -> GadgetGenesis {
    GadgetGenesis {
        chain_id,
        version: genesis.version,
        time_ms: genesis.time_ms,
        parameters: genesis.parameters,
        stake_table: genesis.get_stake_table(),
        anchor: None,
    }
}
