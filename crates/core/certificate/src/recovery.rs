//! Binds a recovered chain to the history that it continues.

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::{Hash, hash_value};

/// The last checkpoint of a halted chain that its successor keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryPoint {
    pub chain_id: Hash,
    pub checkpoint_height: u64,
    pub checkpoint_hash: Hash,
}

/// Proves, without the genesis file, which point a chain id continues. Rule V4.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecoveryLink {
    pub point: RecoveryPoint,
    pub genesis_hash: Hash,
}

impl RecoveryLink {
    pub fn compute_chain_id(&self) -> Hash {
        hash_value("pawl/recovery", self)
    }
}
