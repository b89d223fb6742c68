//! The genesis file: a network's parameters, balances and stake.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Amount, BlockId, Committee, Hash, PROTOCOL_VERSION, Parameters, ProtocolVersion,
    RecoveryLink, SignatureScheme, StakeEntry, StakeRegistration, StakeTable, encode, hash_value,
};
use pawl_finality::election::create_genesis_committee;
use serde::{Deserialize, Serialize};

use crate::{InactiveStake, Recovery};

const MAX_NAME_BYTES: usize = 64;
const SUPPLY_OVERFLOW: &str = "the total of balances and stakes exceeds 2^64 - 1";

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
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub version: u16,
    pub name: String,
    pub parameters: Parameters,
    pub accounts: Vec<GenesisAccount>,
    pub stakes: Vec<GenesisStake>,
    /// Unix time of the network's creation. Version 1 lacks this field and those below.
    #[serde(default)]
    pub time_ms: u64,
    /// Always `None`: only a chain that already exists has an anchor block.
    #[serde(default)]
    pub anchor: Option<BlockId>,
    /// Set if this chain continues a halted one.
    #[serde(default)]
    pub recovery: Option<Recovery>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid genesis field {field}: {reason}")]
pub struct GenesisError {
    pub field: String,
    pub reason: String,
}

impl GenesisError {
    fn new(field: impl Into<String>, reason: impl Into<String>) -> Self {
        Self { field: field.into(), reason: reason.into() }
    }
}

/// The newest version, with no name, account or stake.
impl Default for Genesis {
    fn default() -> Self {
        Self {
            version: PROTOCOL_VERSION,
            name: String::new(),
            parameters: Parameters::DEFAULT,
            accounts: Vec::new(),
            stakes: Vec::new(),
            time_ms: 0,
            anchor: None,
            recovery: None,
        }
    }
}

impl Genesis {
    /// Returns the committee of term 0. `chain_id` is the result of [`Self::compute_chain_id`].
    pub fn create_committee(&self, chain_id: Hash) -> Committee {
        create_genesis_committee(
            chain_id,
            self.version,
            self.time_ms,
            &self.parameters,
            &self.get_stake_table(),
        )
    }

    /// Returns the chain id, which is also the hash of the genesis block.
    pub fn compute_chain_id(&self) -> Hash {
        self.create_recovery_link()
            .map_or_else(|| self.compute_hash(), |link| link.compute_chain_id())
    }

    /// Returns the bytes whose SHA-256 hash is the chain id.
    pub fn encode_chain_id_preimage(&self) -> Vec<u8> {
        match self.create_recovery_link() {
            None => encode(&("pawl/genesis", self)),
            Some(RecoveryLink { point, genesis_hash, tree }) => {
                let tree_bytes = tree.as_ref().map(encode).unwrap_or_default();
                [encode(&("pawl/recovery", point, genesis_hash)), tree_bytes].concat()
            }
        }
    }

    pub fn create_recovery_link(&self) -> Option<RecoveryLink> {
        Some(RecoveryLink {
            point: self.recovery.as_ref()?.point,
            genesis_hash: self.compute_hash(),
            tree: self.recovery.as_ref()?.tree,
        })
    }

    fn compute_hash(&self) -> Hash {
        hash_value("pawl/genesis", self)
    }

    pub fn get_inactive_stakes(&self) -> &[InactiveStake] {
        self.recovery.as_ref().map_or(&[], |recovery| &recovery.inactive_stakes)
    }

    /// Checks ranges, duplicates and the total supply. Costs no pairing. Rule L1.
    pub fn validate(&self) -> Result<(), GenesisError> {
        if !(1..=PROTOCOL_VERSION).contains(&self.version) {
            let reason = format!("{} is outside the range 1 to {PROTOCOL_VERSION}", self.version);
            return Err(GenesisError::new("version", reason));
        }
        if !ProtocolVersion(self.version).has_certified_time()
            && (self.time_ms, self.parameters) != (0, self.parameters.to_version(1))
        {
            let reason = "time_ms and the parameters after minimum_stake require version 2";
            return Err(GenesisError::new("version", reason));
        }
        if self.anchor.is_some() {
            let reason = "the built-in chain starts at its genesis block, and has no anchor";
            return Err(GenesisError::new("anchor", reason));
        }
        if let Some(recovery) = &self.recovery {
            if !ProtocolVersion(self.version).has_recovery() {
                return Err(GenesisError::new("version", "recovery requires version 2"));
            }
            let (actual, expected) = (recovery.nonces.len(), self.accounts.len());
            if actual != expected {
                let reason = format!("it has {actual} entries for {expected} accounts");
                return Err(GenesisError::new("recovery.nonces", reason));
            }
        }
        let is_printable = !self.name.chars().any(char::is_control);
        if !is_printable || !(1..=MAX_NAME_BYTES).contains(&self.name.len()) {
            let reason = format!("expected 1 to {MAX_NAME_BYTES} bytes without control characters");
            return Err(GenesisError::new("name", reason));
        }
        if self.name.trim() != self.name {
            return Err(GenesisError::new("name", "expected no leading or trailing whitespace"));
        }
        // A chain of an earlier version may already run on parameters that are now refused.
        let check = if ProtocolVersion(self.version).has_strict_genesis() {
            Parameters::validate
        } else {
            Parameters::validate_ranges
        };
        check(&self.parameters, self.version).map_err(|error| {
            GenesisError::new(format!("parameters.{}", error.field), error.reason)
        })?;
        if self.stakes.is_empty() {
            return Err(GenesisError::new(
                "stakes",
                "the first committee needs at least one stake",
            ));
        }

        let mut supply = 0u64;
        let repeated_index = self.find_repeated_account();
        for (index, account) in self.accounts.iter().enumerate() {
            let refuse =
                |field, reason| GenesisError::new(format!("accounts[{index}].{field}"), reason);
            if repeated_index == Some(index) {
                return Err(refuse("address", format!("{} is listed twice", account.address)));
            }
            let total = supply.checked_add(account.balance.0);
            supply = total.ok_or_else(|| refuse("balance", SUPPLY_OVERFLOW.into()))?;
        }
        let mut keys = BTreeSet::new();
        for (index, stake) in self.stakes.iter().enumerate() {
            let refuse =
                |field, reason| GenesisError::new(format!("stakes[{index}].{field}"), reason);
            let (key, minimum) = (stake.registration.public_key, self.parameters.minimum_stake);
            if !keys.insert(key) {
                return Err(refuse("registration.public_key", format!("{key} is listed twice")));
            }
            // A recovered stake may predate an increase of the minimum.
            if stake.amount < minimum && (self.recovery.is_none() || stake.amount.0 == 0) {
                let reason = format!("{} is below minimum_stake {minimum}", stake.amount);
                return Err(refuse("amount", reason));
            }
            let total = supply.checked_add(stake.amount.0);
            supply = total.ok_or_else(|| refuse("amount", SUPPLY_OVERFLOW.into()))?;
        }
        for (index, stake) in self.get_inactive_stakes().iter().enumerate() {
            let refuse =
                |reason| GenesisError::new(format!("recovery.inactive_stakes[{index}]"), reason);
            if !keys.insert(stake.public_key) {
                return Err(refuse(format!("{} is listed twice", stake.public_key)));
            }
            supply =
                supply.checked_add(stake.amount.0).ok_or_else(|| refuse(SUPPLY_OVERFLOW.into()))?;
        }
        Ok(())
    }

    /// Returns the index of the first account whose address an earlier one has. A set of the
    /// addresses would take six times the memory, in small allocations that stay resident.
    fn find_repeated_account(&self) -> Option<usize> {
        let get_address = |index: usize| &self.accounts[index].address;
        let mut indexes = Vec::from_iter(0..self.accounts.len());
        indexes.sort_unstable_by_key(|index| (get_address(*index), *index));
        let repeats =
            indexes.windows(2).filter(|pair| get_address(pair[0]) == get_address(pair[1]));
        repeats.map(|pair| pair[1]).min()
    }

    /// Checks every stake's registration, at two pairings each.
    pub fn verify_registrations(&self, scheme: &dyn SignatureScheme) -> Result<(), GenesisError> {
        self.stakes.iter().enumerate().try_for_each(|(index, stake)| {
            stake.registration.verify(scheme, &stake.owner).map_err(|error| {
                GenesisError::new(format!("stakes[{index}].registration"), error.to_string())
            })
        })
    }

    /// Returns the stake that the draws for terms 0 and 1 read.
    pub fn get_stake_table(&self) -> StakeTable {
        let create_entry = |stake: &GenesisStake| StakeEntry {
            public_key: stake.registration.public_key,
            amount: stake.amount,
        };
        let mut entries: Vec<_> = self.stakes.iter().map(create_entry).collect();
        entries.sort_by_key(|entry| entry.public_key);
        StakeTable { entries }
    }
}
