//! The genesis file: a network's parameters, balances and stake.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Amount, Hash, Seats, SignatureScheme, StakeRegistration, StakeTable, hash_value,
};
use serde::{Deserialize, Serialize};

/// Rules that all nodes of a network share.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Expected number of hashes per block.
    pub difficulty: u64,
    pub confirmation_delay_ms: u64,
    pub inclusion_grace_ms: u64,
    /// Upper bound on the blocks of one epoch, and of one checkpoint.
    pub max_epoch_blocks: u32,
    pub seat_count: Seats,
    /// Must divide `seat_count`.
    pub cohort_count: u32,
    /// Checkpoint heights per term. At least 2.
    pub term_length: u64,
    /// Terms for which stake stays locked after its last seat.
    pub evidence_terms: u64,
    pub minimum_stake: Amount,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            difficulty: 1024,
            confirmation_delay_ms: 180_000,
            inclusion_grace_ms: 30_000,
            max_epoch_blocks: 2048,
            seat_count: 300,
            cohort_count: 6,
            term_length: 3600,
            evidence_terms: 336,
            minimum_stake: Amount(1_000_000),
        }
    }
}

impl Parameters {
    pub fn get_confirmation_delay(&self) -> Duration {
        Duration::from_millis(self.confirmation_delay_ms)
    }

    pub fn get_inclusion_grace(&self) -> Duration {
        Duration::from_millis(self.inclusion_grace_ms)
    }
}

#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct GenesisAccount {
    pub address: Address,
    pub balance: Amount,
}

/// Stake that is locked from the start, in addition to the owner's balance.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct GenesisStake {
    pub owner: Address,
    pub amount: Amount,
    pub registration: StakeRegistration,
}

/// Stored as JSON.
#[derive(
    Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u16,
    pub name: String,
    pub parameters: Parameters,
    pub accounts: Vec<GenesisAccount>,
    pub stakes: Vec<GenesisStake>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis field {field}: {reason}")]
pub struct GenesisError {
    pub field: String,
    pub reason: String,
}

impl Genesis {
    /// Returns the chain id, which is also the hash of the genesis block.
    pub fn compute_chain_id(&self) -> Hash {
        hash_value("pawl/genesis", self)
    }

    /// Checks ranges, duplicates and the total supply. Costs no pairing.
    pub fn validate(&self) -> Result<(), GenesisError> {
        todo!()
    }

    /// Checks every stake's registration, at two pairings each.
    pub fn verify_registrations(&self, scheme: &dyn SignatureScheme) -> Result<(), GenesisError> {
        todo!()
    }

    pub fn get_stake_table(&self) -> StakeTable {
        todo!()
    }
}
