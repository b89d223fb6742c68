//! What has happened to the latest state since the mempool last followed it.

use pawl_certificate::Hash;

use super::BlockEffects;
use crate::key_hash::HashedAddress;

/// 18 MiB, or 2.6 s at 100,000 transfers a second.
const MAX_ADDRESSES: usize = 1 << 19;

#[derive(Default)]
pub(crate) struct LatestChanges {
    pub has_new_checkpoint: bool,
    /// Those that a checkpoint or an undone block has changed. May repeat an address.
    addresses: Vec<HashedAddress>,
    /// Newest first.
    pub undone_blocks: Vec<Hash>,
    /// The transactions that had taken effect in `undone_blocks`.
    pub undone_count: u64,
    /// Executed blocks with a transaction that has not taken effect.
    pub blocks_with_skips: Vec<Hash>,
    /// The transactions that took effect in the executed blocks.
    pub effective_count: u64,
    /// Whether the update took several slices. Checkpoints may then have passed blocks that it had undone,
    /// so the two counts are not comparable.
    pub is_sliced: bool,
}

impl LatestChanges {
    pub fn add_addresses(&mut self, addresses: impl Iterator<Item = HashedAddress>) {
        self.addresses.extend(addresses.take(MAX_ADDRESSES - self.addresses.len()));
    }

    pub(super) fn add_undone_block(&mut self, effects: &BlockEffects) {
        self.add_addresses(effects.iter_addresses());
        self.undone_count += effects.transaction_hashes.len() as u64;
        self.undone_blocks.push(effects.block_hash);
    }

    /// Returns the accounts that may have changed, or `None` if any may have.
    pub fn get_addresses(&self) -> Option<&[HashedAddress]> {
        (self.addresses.len() < MAX_ADDRESSES).then_some(&self.addresses)
    }
}
