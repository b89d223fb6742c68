//! The effects of the newest executed blocks, in memory.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use pawl_certificate::Hash;

use super::{
    BlockEffects,
    location_index::{Location, LocationIndex},
    stake_overlay::{PreviousStakes, StakeOverlay},
};
use crate::{
    Transaction,
    key_hash::{HashedAddress, KeyHash},
    ledger::Account,
    probe_table::prefetch_bytes,
    transaction_map::get_short_id,
};

/// Estimates of memory, with the indexes.
const RECORD_BYTES: usize = 300;
const TRANSACTION_BYTES: usize = 56;
const ACCOUNT_BYTES: usize = 92;
const STAKE_BYTES: usize = 600;

struct Record {
    effects: Arc<BlockEffects>,
    /// For each account of `effects`, the version that it replaced.
    previous_accounts: Vec<Option<Location>>,
    previous_stakes: PreviousStakes,
    /// The layer's `end_byte_offset` before this record was added.
    byte_offset: u64,
}

fn estimate_bytes(effects: &BlockEffects) -> usize {
    RECORD_BYTES
        + TRANSACTION_BYTES * effects.transaction_hashes.len()
        + ACCOUNT_BYTES * effects.accounts.len()
        + STAKE_BYTES * effects.stakes.len()
        + effects.transfers.as_ref().map_or(0, |transfers| transfers.count_bytes())
}

fn iter_account_keys(effects: &BlockEffects) -> impl ExactSizeIterator<Item = KeyHash> {
    effects.accounts.iter().map(|(address, _)| address.hash)
}

fn get_transaction_key(hash: &Hash) -> KeyHash {
    KeyHash::from_short_id(get_short_id(hash))
}

fn iter_transaction_keys(effects: &BlockEffects) -> impl ExactSizeIterator<Item = KeyHash> {
    effects.transaction_hashes.iter().map(get_transaction_key)
}

/// Records with consecutive positions.
#[derive(Default)]
struct RecordQueue {
    first_position: u64,
    records: VecDeque<Record>,
}

impl RecordQueue {
    fn get_end_position(&self) -> u64 {
        self.first_position + self.records.len() as u64
    }

    /// Returns `None` if the record has left the front of the queue.
    fn get_record(&self, location: Location) -> Option<&Record> {
        self.records.get(location.position.wrapping_sub(self.first_position as u32) as usize)
    }

    fn get_effects(&self, location: Location) -> &BlockEffects {
        &self.get_record(location).expect("an index locates only queued records").effects
    }

    fn get_account(&self, location: Location) -> &(HashedAddress, Account) {
        &self.get_effects(location).accounts[location.index as usize]
    }

    fn get_transaction_hash(&self, location: Location) -> &Hash {
        &self.get_effects(location).transaction_hashes[location.index as usize]
    }
}

#[derive(Default)]
pub(super) struct MemoryLayer {
    queue: RecordQueue,
    /// Whether each block was executed as a pivot block.
    blocks: HashMap<Hash, bool>,
    /// The newest version of each account.
    accounts: LocationIndex,
    transactions: LocationIndex,
    pub stakes: StakeOverlay,
    /// The estimated memory of the queued records and of all that have left the front.
    end_byte_offset: u64,
}

impl MemoryLayer {
    pub fn count_blocks(&self) -> usize {
        self.queue.records.len()
    }

    /// Returns the estimated memory of the blocks from `index` on. The oldest block has index 0.
    pub fn count_bytes_from(&self, index: usize) -> usize {
        let record = self.queue.records.get(index);
        record.map_or(0, |record| (self.end_byte_offset - record.byte_offset) as usize)
    }

    pub fn get_block(&self, index: usize) -> &BlockEffects {
        &self.queue.records[index].effects
    }

    /// Yields the blocks in ledger order.
    pub fn iter_blocks(&self) -> impl DoubleEndedIterator<Item = &BlockEffects> {
        self.iter_shared_blocks().map(|effects| &**effects)
    }

    pub fn iter_shared_blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<BlockEffects>> {
        self.queue.records.iter().map(|record| &record.effects)
    }

    /// Returns whether the block was executed as a pivot block, if it was executed.
    pub fn find_block(&self, hash: &Hash) -> Option<bool> {
        self.blocks.get(hash).copied()
    }

    fn find_account(&self, address: &HashedAddress) -> Option<Location> {
        self.accounts.find(address.hash, |location| self.queue.get_account(location).0 == *address)
    }

    pub fn get_account(&self, address: &HashedAddress) -> Option<Account> {
        self.find_account(address).map(|location| self.queue.get_account(location).1)
    }

    /// Loads what [`Self::get_account`] reads into the CPU's cache.
    pub fn prefetch_accounts(&self, addresses: &[HashedAddress]) {
        for location in self.accounts.prefetch_locations(addresses.iter().map(|it| it.hash)) {
            let (address, _) = self.queue.get_account(location);
            prefetch_bytes(&address.address.0, size_of::<(HashedAddress, Account)>());
        }
    }

    /// Loads what [`Self::get_mining_block`] reads into the CPU's cache.
    pub fn prefetch_mining_blocks(&self, transactions: &[Transaction]) {
        let hashes = transactions.iter().map(Transaction::get_short_id_hash);
        for location in self.transactions.prefetch_locations(hashes) {
            prefetch_bytes(&self.queue.get_transaction_hash(location).0, size_of::<Hash>());
        }
    }

    pub fn get_mining_block(&self, hash: &Hash) -> Option<Hash> {
        let is_match = |location| self.queue.get_transaction_hash(location) == hash;
        let location = self.transactions.find(get_transaction_key(hash), is_match);
        location.map(|location| self.queue.get_effects(location).block_hash)
    }

    /// Yields the blocks that changed an account, each with its value of it, newest first.
    pub fn iter_versions(
        &self,
        address: &HashedAddress,
    ) -> impl Iterator<Item = (&BlockEffects, Account)> {
        let mut next = self.find_account(address);
        std::iter::from_fn(move || {
            let (record, index) = (self.queue.get_record(next?)?, next?.index as usize);
            next = record.previous_accounts[index];
            Some((&*record.effects, record.effects.accounts[index].1))
        })
    }

    pub fn iter_epoch(&self, height: u64) -> impl Iterator<Item = &BlockEffects> {
        let start = self.queue.records.partition_point(|it| it.effects.pivot.height < height);
        let blocks = self.queue.records.range(start..).map(|record| &*record.effects);
        blocks.take_while(move |block| block.pivot.height == height)
    }

    pub fn push_back(&mut self, effects: BlockEffects) {
        let position = self.queue.get_end_position();
        let byte_offset = self.end_byte_offset;
        self.end_byte_offset += estimate_bytes(&effects) as u64;
        self.blocks.insert(effects.block_hash, effects.is_pivot());
        let previous_stakes = self.stakes.apply_block(position, &effects.stakes);
        let effects = Arc::new(effects);
        let record =
            Record { effects, previous_accounts: Vec::new(), previous_stakes, byte_offset };
        let offset = self.queue.records.len();
        // The record is queued first, because fingerprints within it can collide.
        self.queue.records.push_back(record);
        let effects = &self.queue.records[offset].effects;
        let keys = iter_transaction_keys(effects);
        self.transactions.update_keys(position, keys, |shard, hash, location| {
            shard.add_value(hash, location);
        });
        let mut previous_accounts = Vec::with_capacity(effects.accounts.len());
        self.accounts.update_keys(position, iter_account_keys(effects), |shard, hash, location| {
            let address = &effects.accounts[location.index as usize].0;
            let is_match = |other: &Location| self.queue.get_account(*other).0 == *address;
            previous_accounts.push(shard.insert(hash, is_match, location));
        });
        self.queue.records[offset].previous_accounts = previous_accounts;
    }

    /// Undoes the newest block.
    pub fn pop_back(&mut self) -> Option<BlockEffects> {
        let Record { effects, previous_accounts, previous_stakes, byte_offset } =
            self.queue.records.pop_back()?;
        self.end_byte_offset = byte_offset;
        let position = self.queue.get_end_position();
        self.accounts.update_keys(
            position,
            iter_account_keys(&effects),
            |shard, hash, location| {
                let previous = previous_accounts[location.index as usize];
                match previous.filter(|previous| self.queue.get_record(*previous).is_some()) {
                    Some(previous) => shard.insert(hash, |other| *other == location, previous),
                    None => shard.remove(hash, |other| *other == location),
                };
            },
        );
        self.stakes.undo_block(previous_stakes, self.queue.first_position);
        self.remove_block(position, &effects);
        Some(Arc::unwrap_or_clone(effects))
    }

    /// Removes the oldest block, whose effects the state below this layer takes over.
    pub fn pop_front(&mut self) -> Option<BlockEffects> {
        let effects = self.queue.records.pop_front()?.effects;
        let position = self.queue.first_position;
        self.queue.first_position += 1;
        self.accounts.remove_keys(position, iter_account_keys(&effects));
        self.stakes.prune_block(position, &effects.stakes);
        self.remove_block(position, &effects);
        Some(Arc::unwrap_or_clone(effects))
    }

    fn remove_block(&mut self, position: u64, effects: &BlockEffects) {
        self.transactions.remove_keys(position, iter_transaction_keys(effects));
        self.blocks.remove(&effects.block_hash);
    }
}
