//! Keeps a copy of each transaction of the enforcing node's mempool on disk, so that an eviction or a restart
//! of that node loses none (rule O5).

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use indexmap::IndexMap;
use pawl_certificate::Hash;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};
use tracing::warn;

use super::decoded::{DecodedTransaction, OutputId};
use crate::RawTransaction;

const TABLE: Table = Table::MempoolCopies;
/// Bounds the lost copies that wait for space in the outbox. The node's `-maxmempool` bounds the others.
const MAX_LOST_BYTES: usize = 1 << 30;
/// Each lost copy counts with its size and this.
const ENTRY_BYTES: usize = 1 << 10;
/// Bounds the store reads of one slice.
const MAX_READS_PER_STEP: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    sequence: u64,
    /// Its inputs were unspent up to the block at this height.
    checked_height: u64,
    transaction: RawTransaction,
}

#[derive(Clone, Copy)]
pub(super) struct CopyEntry {
    pub byte_count: u32,
    pub has_mweb_part: bool,
    pub is_lost: bool,
    /// An earlier process has stored it, and no listing has had it since. If the next one lacks it, pawl has not
    /// observed why, and its sender may have abandoned it and paid again.
    pub is_inherited: bool,
}

/// What a listing of the mempool means for a copy.
pub(super) enum Retention {
    Kept,
    /// It enters the outbox.
    Lost,
    Deleted,
}

pub(super) struct CopyStore {
    store: Arc<dyn Store>,
    /// Oldest first. The entry of a deleted copy is `None` until the next listing.
    entries: IndexMap<Hash, Option<CopyEntry>>,
    next_sequence: u64,
    /// Whether a copy has been written or deleted since the last request for a sync.
    pub needs_sync: bool,
    /// The lost copies that have yet to be compared with the newer ones, oldest first.
    uncompared_hashes: Vec<Hash>,
    /// The other lost copies, oldest first, and their inputs.
    lost_hashes: VecDeque<Hash>,
    lost_inputs: BTreeSet<OutputId>,
}

impl CopyEntry {
    fn new(transaction: &RawTransaction) -> Self {
        Self {
            byte_count: transaction.0.len() as u32,
            has_mweb_part: transaction.has_mweb_part(),
            is_lost: false,
            is_inherited: false,
        }
    }
}

impl CopyStore {
    pub fn open(store: Arc<dyn Store>) -> StoreResult<Self> {
        let (mut start, mut entries) = (Vec::new(), Vec::new());
        while let rows @ [.., (last_key, _)] = &store.scan(TABLE, &start, MAX_READS_PER_STEP)?[..] {
            for (key, value) in rows {
                let row: Row = decode_value(TABLE, key, value)?;
                entries.push((
                    row.sequence,
                    decode_value(TABLE, key, key)?,
                    CopyEntry { is_inherited: true, ..CopyEntry::new(&row.transaction) },
                ));
            }
            start = [last_key, &[0][..]].concat();
        }
        entries.sort_unstable_by_key(|(sequence, ..)| *sequence);
        Ok(Self {
            store,
            next_sequence: entries.last().map_or(0, |(sequence, ..)| sequence + 1),
            entries: entries.into_iter().map(|(_, hash, entry)| (hash, Some(entry))).collect(),
            needs_sync: false,
            uncompared_hashes: Vec::new(),
            lost_hashes: VecDeque::new(),
            lost_inputs: BTreeSet::new(),
        })
    }

    pub fn get_entry(&self, hash: &Hash) -> Option<CopyEntry> {
        *self.entries.get(hash)?
    }

    fn load_row(&self, hash: &Hash) -> StoreResult<Row> {
        self.store
            .load(TABLE, &hash.0)?
            .ok_or_else(|| StoreError::corrupt_row(TABLE, &hash.0, "it is missing"))
    }

    pub fn load_copy(&self, hash: &Hash) -> StoreResult<Option<RawTransaction>> {
        self.get_entry(hash).map(|_| Ok(self.load_row(hash)?.transaction)).transpose()
    }

    pub fn add_copies(
        &mut self,
        checked_height: u64,
        copies: &[(Hash, RawTransaction)],
    ) -> StoreResult<()> {
        let mut batch = Batch::default();
        for (hash, transaction) in copies {
            if self.get_entry(hash).is_none() {
                let row = Row {
                    sequence: self.next_sequence,
                    checked_height,
                    transaction: transaction.clone(),
                };
                batch.put(TABLE, &hash.0, &row);
                self.entries.insert(*hash, Some(CopyEntry::new(transaction)));
                (self.next_sequence, self.needs_sync) = (self.next_sequence + 1, true);
            }
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }

    pub fn apply_listing(
        &mut self,
        mut decide_retention: impl FnMut(&Hash, CopyEntry) -> StoreResult<Retention>,
    ) -> StoreResult<()> {
        let (mut batch, mut lost_bytes) = (Batch::default(), 0);
        (self.uncompared_hashes, self.lost_hashes, self.lost_inputs) = Default::default();
        for (hash, entry) in mem::take(&mut self.entries) {
            let Some(entry) = entry else { continue };
            let is_lost = match decide_retention(&hash, entry)? {
                Retention::Kept => Some(false),
                Retention::Lost => {
                    lost_bytes += ENTRY_BYTES + entry.byte_count as usize;
                    (lost_bytes <= MAX_LOST_BYTES).then_some(true)
                }
                Retention::Deleted => None,
            };
            self.uncompared_hashes.extend((is_lost == Some(true)).then_some(hash));
            match is_lost {
                Some(is_lost) => {
                    _ = self
                        .entries
                        .insert(hash, Some(CopyEntry { is_lost, is_inherited: false, ..entry }))
                }
                None => batch.delete(TABLE, &hash.0),
            }
        }
        self.needs_sync |= !batch.writes.is_empty();
        if lost_bytes > MAX_LOST_BYTES {
            warn!(
                lost_bytes,
                "the outbox is full, so the newest evicted transactions are discarded"
            );
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }

    /// Passes some lost copies to `store_copy`, oldest first and each with its checked height, until that returns
    /// false. Of conflicts it passes only the newest, which has replaced the others. Returns whether more can follow.
    pub fn move_lost_copies(
        &mut self,
        mut store_copy: impl FnMut(u64, RawTransaction) -> StoreResult<bool>,
    ) -> StoreResult<bool> {
        for _ in 0..MAX_READS_PER_STEP {
            let hash = if let Some(hash) = self.uncompared_hashes.pop() {
                let decoded = DecodedTransaction::decode(&self.load_row(&hash)?.transaction);
                if decoded
                    .is_some_and(|it| it.iter_inputs().all(|input| self.lost_inputs.insert(input)))
                {
                    self.lost_hashes.push_front(hash);
                    continue;
                }
                hash
            } else {
                self.lost_inputs.clear();
                let Some(&hash) = self.lost_hashes.front() else { return Ok(false) };
                let row = self.load_row(&hash)?;
                if !store_copy(row.checked_height, row.transaction)? {
                    return Ok(false);
                }
                self.lost_hashes.pop_front();
                hash
            };
            let mut batch = Batch::default();
            batch.delete(TABLE, &hash.0);
            self.entries.insert(hash, None);
            self.store.write(batch)?;
        }
        Ok(true)
    }
}
