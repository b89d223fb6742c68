//! The stakes that the blocks of one layer have changed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::PublicKey;

use crate::ledger::Stake;

/// A value with the position of the block that wrote it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Versioned<T> {
    pub position: u64,
    pub value: T,
}

/// The versions that one block has replaced.
pub(super) type PreviousStakes = Vec<(PublicKey, Option<Versioned<Stake>>)>;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StakeOverlay(BTreeMap<PublicKey, Versioned<Stake>>);

impl StakeOverlay {
    pub fn get_stake(&self, key: &PublicKey) -> Option<&Stake> {
        self.0.get(key).map(|entry| &entry.value)
    }

    pub fn iter_stakes(&self) -> impl Iterator<Item = &Stake> {
        self.0.values().map(|entry| &entry.value)
    }

    pub fn apply_block(&mut self, position: u64, stakes: &[Stake]) -> PreviousStakes {
        let replace_stake = |stake: &Stake| {
            let key = stake.public_key;
            (key, self.0.insert(key, Versioned { position, value: stake.clone() }))
        };
        stakes.iter().map(replace_stake).collect()
    }

    /// Restores the versions in `previous_stakes` that are at `first_position` or later.
    pub fn undo_block(&mut self, previous_stakes: PreviousStakes, first_position: u64) {
        for (key, previous) in previous_stakes {
            match previous.filter(|entry| entry.position >= first_position) {
                Some(entry) => self.0.insert(key, entry),
                None => self.0.remove(&key),
            };
        }
    }

    /// Removes those `stakes` of the block at `position` that no later block has changed.
    pub fn prune_block(&mut self, position: u64, stakes: &[Stake]) {
        for Stake { public_key, .. } in stakes {
            if self.0.get(public_key).is_some_and(|entry| entry.position == position) {
                self.0.remove(public_key);
            }
        }
    }
}
