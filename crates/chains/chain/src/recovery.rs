//! What a recovered chain's genesis holds beyond balances and active stakes. Rule V3.

use borsh::BorshSerialize;
use pawl_certificate::{Address, Amount, Hash, PublicKey, RecoveredTree, RecoveryPoint};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    pub point: RecoveryPoint,
    /// The hashes of the survivors' guard exports, in ascending order of their keys.
    pub guard_hashes: Vec<Hash>,
    /// The nonce of each of the genesis accounts, in their order.
    pub nonces: Vec<u64>,
    pub inactive_stakes: Vec<InactiveStake>,
    /// The chain id covers it through the link. Absent if release 0.2.0 recovered the chain.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tree: Option<RecoveredTree>,
}

/// A stake of the previous chain that the first draws omit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InactiveStake {
    pub public_key: PublicKey,
    pub owner: Address,
    pub amount: Amount,
    pub status: InactiveStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InactiveStatus {
    Suspended,
    Unlocked,
    Forfeited,
}
