//! The genesis file: a network's parameters, balances and stake.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{
    Address, Amount, FORMAT_VERSION, Hash, MAX_SEATS, Seats, SignatureScheme, StakeEntry,
    StakeRegistration, StakeTable, hash_value,
};
use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 64;
/// 30 days. Keeps sums of durations far from overflow.
const MAX_DURATION_MS: u64 = 30 * 24 * 3600 * 1000;
/// Keeps sums and products of heights and terms far from overflow.
const MAX_COUNT: u64 = u32::MAX as u64;
/// The headers of one epoch must fit one network frame.
const MAX_EPOCH_BLOCKS: u64 = 3072;
const SUPPLY_OVERFLOW: &str = "the total of balances and stakes exceeds 2^64 - 1";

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

    fn validate(&self) -> Result<(), GenesisError> {
        let ranges = [
            ("difficulty", self.difficulty, 1..=u64::MAX),
            ("confirmation_delay_ms", self.confirmation_delay_ms, 0..=MAX_DURATION_MS),
            ("inclusion_grace_ms", self.inclusion_grace_ms, 0..=MAX_DURATION_MS),
            ("max_epoch_blocks", self.max_epoch_blocks.into(), 2..=MAX_EPOCH_BLOCKS),
            ("seat_count", self.seat_count.into(), 1..=MAX_SEATS.into()),
            ("cohort_count", self.cohort_count.into(), 1..=self.seat_count.into()),
            ("term_length", self.term_length, 2..=MAX_COUNT),
            ("evidence_terms", self.evidence_terms, 0..=MAX_COUNT),
            ("minimum_stake", self.minimum_stake.0, 1..=u64::MAX),
        ];
        for (name, value, range) in ranges {
            check_range(&format!("parameters.{name}"), value, range)?;
        }
        let Self { seat_count, cohort_count, .. } = *self;
        if !seat_count.is_multiple_of(cohort_count) {
            let reason = format!("{cohort_count} does not divide seat_count {seat_count}");
            return Err(GenesisError::new("parameters.cohort_count", reason));
        }
        Ok(())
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

impl GenesisError {
    fn new(field: impl Into<String>, reason: impl Into<String>) -> Self {
        Self { field: field.into(), reason: reason.into() }
    }
}

fn check_range(field: &str, value: u64, range: RangeInclusive<u64>) -> Result<(), GenesisError> {
    if range.contains(&value) {
        return Ok(());
    }
    let (minimum, maximum) = range.into_inner();
    Err(GenesisError::new(field, format!("{value} is outside the range {minimum} to {maximum}")))
}

impl Genesis {
    /// Returns the chain id, which is also the hash of the genesis block.
    pub fn compute_chain_id(&self) -> Hash {
        hash_value("pawl/genesis", self)
    }

    /// Checks ranges, duplicates and the total supply. Costs no pairing. Rule L1.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let version = u64::from(FORMAT_VERSION);
        check_range("version", self.version.into(), version..=version)?;
        let is_printable = !self.name.chars().any(char::is_control);
        if !is_printable || !(1..=MAX_NAME_BYTES).contains(&self.name.len()) {
            let reason = format!("expected 1 to {MAX_NAME_BYTES} bytes without control characters");
            return Err(GenesisError::new("name", reason));
        }
        if self.name.trim() != self.name {
            return Err(GenesisError::new("name", "expected no leading or trailing whitespace"));
        }
        self.parameters.validate()?;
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
            if stake.amount < minimum {
                let reason = format!("{} is below minimum_stake {minimum}", stake.amount);
                return Err(refuse("amount", reason));
            }
            let total = supply.checked_add(stake.amount.0);
            supply = total.ok_or_else(|| refuse("amount", SUPPLY_OVERFLOW.into()))?;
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
