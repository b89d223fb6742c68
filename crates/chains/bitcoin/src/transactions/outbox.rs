//! The transactions that this node delivers until they are final or have failed (rules O1, O3 and O4).
//!
//! No answer of a node removes a row by itself. It decides when the row is submitted next.

mod submission;

use std::{cmp::min_by_key, collections::BTreeMap, ops::Bound, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use indexmap::IndexMap;
use pawl_certificate::Hash;
use pawl_finality::receipt_tables::load_position;
use pawl_status::OutboxEntry;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};
use submission::{Schedule, Selection, State};

use super::{
    conflicts::{ConflictIndex, ConflictRecord, Outcome},
    decoded::{DecodedTransaction, OutputId},
};
use crate::{Context, RawTransaction, mirror::Mirror};

/// The default of a node's `-mempoolexpiry`.
pub(super) const EXPIRY_TIME: Duration = Duration::from_secs(14 * 24 * 3600);
/// For each [`Origin`]. A row counts with its size and [`ROW_BYTES`], and takes about 200 bytes of memory.
const CAPACITY_BYTES: usize = 256 << 20;
const ROW_BYTES: usize = 1 << 10;
/// Bounds a row that has several copies. It is over ten times the largest transaction that nodes relay.
const MAX_COPIES_BYTES: usize = 4 << 20;
/// Bounds the records of transactions that had no row, which any client can cause. About 500,000 fit.
const MAX_CLIENT_RECORD_BYTES: u64 = 32 << 20;
const CLIENT_RECORD_BYTES_KEY: &[u8] = b"bitcoin/client-record-bytes";
/// Bounds the store reads of one slice.
const MAX_READS_PER_STEP: usize = 256;

/// Each origin has its own capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Origin {
    /// From `pawl_sendTransaction`, or an ancestor of such a transaction.
    Client,
    /// From a block that has left the enforcing node's active chain, or that only this node has.
    Displaced,
    /// From a block of the border node that is not on the pivot chain.
    BorderFork,
    /// The enforcing node's mempool has lost it in an invalidation, a reorg or a restart.
    Evicted,
    /// Submitted on the final-only node, or an ancestor of such a transaction.
    Wallet,
    /// From a block of the mirror that the enforcing node has never connected, so it may be invalid.
    SideBlock,
}

impl Origin {
    /// The least is submitted first, and replaces any other origin of a row.
    fn get_priority(self) -> u8 {
        match self {
            Self::Wallet => 0,
            Self::Client => 1,
            Self::Displaced => 2,
            Self::BorderFork => 3,
            Self::Evicted => 4,
            Self::SideBlock => 5,
        }
    }

    fn is_acknowledged(self) -> bool {
        matches!(self, Self::Wallet | Self::Client)
    }
}

/// The origins and expiry times of acknowledged rows.
pub(super) const CLIENT_TERMS: (Origin, u64) = (Origin::Client, u64::MAX);
pub(super) const WALLET_TERMS: (Origin, u64) = (Origin::Wallet, u64::MAX);

/// Where a copy comes from. The hash covers neither a witness nor an MWEB part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum CopyKind {
    /// The mempool of the enforcing or the final-only node has returned it.
    Verified,
    /// It has no MWEB part. Any such copy may be the only valid one, so only a verified one replaces it.
    Unverified,
    /// As [`Self::Unverified`], for the transaction that integrates an extension block. No mempool takes it.
    Integration,
    /// As [`Self::Unverified`], from a block that the enforcing node has connected. So its witnesses are valid.
    Connected,
}

impl CopyKind {
    /// A row has the kind with the least value among its copies.
    fn get_precedence(self) -> u8 {
        match self {
            Self::Verified => 0,
            Self::Connected => 1,
            Self::Unverified => 2,
            Self::Integration => 3,
        }
    }
}

/// A row is this and the transaction's distinct copies: the verified ones, or else all. The best is first.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Header {
    /// The origin, and the order of entry into it. So a parent is usually submitted first.
    rank: (Origin, u64),
    /// A certified time, so that a wrong local clock expires nothing.
    expiry_time_ms: u64,
    min_tip_height: u64,
    kind: CopyKind,
}

struct Entry {
    header: Header,
    byte_count: usize,
    schedule: Schedule,
}

pub(crate) struct Outbox {
    store: Arc<dyn Store>,
    pub(super) conflicts: ConflictIndex,
    entries: BTreeMap<Hash, Entry>,
    /// By [`Origin`].
    used_bytes: [usize; 6],
    next_sequence: u64,
    selection: Selection,
}

fn count_copy_bytes(copies: &[RawTransaction]) -> usize {
    copies.iter().map(|it| it.0.len()).sum()
}

/// Adds `copy` to the `copies` of a row of `row_kind`. Beyond [`MAX_COPIES_BYTES`] the largest are discarded,
/// except for a first one that is known to be valid.
fn add_copy(
    (row_kind, copies): (CopyKind, &mut Vec<RawTransaction>),
    (kind, copy): (CopyKind, RawTransaction),
) {
    let is_better = kind.get_precedence() < row_kind.get_precedence();
    if row_kind == CopyKind::Verified && kind != row_kind || !is_better && copies.contains(&copy) {
        return;
    }
    copies.retain(|it| *it != copy && !(is_better && kind == CopyKind::Verified));
    copies.insert(if is_better { 0 } else { copies.len() }, copy);
    if kind == CopyKind::Verified {
        // Anyone can extend an MWEB part, and release 0.4.0 has stored copies without theirs.
        copies.sort_by_key(|it| (!it.has_mweb_part(), it.0.len()));
    }
    let has_valid_copy =
        [row_kind, kind].iter().any(|it| matches!(it, CopyKind::Verified | CopyKind::Connected));
    while copies.len() > 1 && count_copy_bytes(copies) > MAX_COPIES_BYTES {
        let indexes = usize::from(has_valid_copy)..copies.len();
        copies.remove(indexes.max_by_key(|index| copies[*index].0.len()).expect("there are two"));
    }
}

/// Returns whether the transaction `hash` is final or in a pivot block.
pub(super) fn is_mined(mirror: &Mirror, hash: &Hash) -> StoreResult<bool> {
    Ok(mirror.find_mining_block(hash)?.is_some() || load_position(&*mirror.store, hash)?.is_some())
}

/// Returns the expiry time of a row that enters now.
pub(super) fn compute_expiry_time_ms(context: &Context) -> u64 {
    let time_ms = context.checkpoints.get_executed().time_ms;
    time_ms.max(context.get_unix_time().as_millis() as u64) + EXPIRY_TIME.as_millis() as u64
}

impl Outbox {
    pub fn open(store: Arc<dyn Store>, has_mweb: bool) -> StoreResult<Self> {
        let mut outbox = Self {
            conflicts: ConflictIndex::new(store.clone(), has_mweb),
            store,
            entries: BTreeMap::new(),
            used_bytes: [0; 6],
            next_sequence: 0,
            selection: Selection::default(),
        };
        let mut start = Vec::new();
        while let rows @ [.., (last_key, _)] =
            &outbox.store.scan(Table::Outbox, &start, MAX_READS_PER_STEP)?[..]
        {
            for (key, value) in rows {
                let row = decode_value(Table::Outbox, key, value)?;
                outbox.insert_entry(
                    decode_value(Table::Outbox, key, key)?,
                    row,
                    Schedule::default(),
                );
            }
            start = [last_key, &[0][..]].concat();
        }
        Ok(outbox)
    }

    pub fn set_first_disputed_checkpoint(&mut self, height: Option<u64>) {
        self.conflicts.first_disputed_checkpoint = height;
    }

    pub fn count_rows(&self) -> usize {
        self.entries.len()
    }

    /// Returns the size of the fuller origin of acknowledged rows.
    fn get_acknowledged_bytes(&self) -> usize {
        self.used_bytes[Origin::Client as usize].max(self.used_bytes[Origin::Wallet as usize])
    }

    pub fn get_used_percent(&self) -> u64 {
        (100 * self.get_acknowledged_bytes() / CAPACITY_BYTES) as u64
    }

    /// Yields the rows in ascending order of their hashes.
    pub fn iter_entries(&self, after: Option<Hash>) -> impl Iterator<Item = OutboxEntry> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((start, Bound::Unbounded)).map(|(hash, entry)| OutboxEntry {
            transaction_hash: *hash,
            is_acknowledged: entry.header.rank.0.is_acknowledged(),
            is_refused: entry.schedule.state == State::Refused,
        })
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.entries.contains_key(hash)
    }

    pub fn is_acknowledged(&self, hash: &Hash) -> bool {
        self.get_origin(hash).is_some_and(Origin::is_acknowledged)
    }

    pub(super) fn get_origin(&self, hash: &Hash) -> Option<Origin> {
        self.entries.get(hash).map(|entry| entry.header.rank.0)
    }

    /// Returns whether the row of `hash` has `copy`, and that is known to be valid.
    pub(super) fn has_valid_copy(&self, hash: &Hash, copy: &RawTransaction) -> StoreResult<bool> {
        Ok(match self.entries.get(hash).map(|entry| entry.header.kind) {
            Some(CopyKind::Verified) => self.load_row(hash)?.0.contains(copy),
            _ => false,
        })
    }

    pub(super) fn has_capacity(&self, origin: Origin) -> bool {
        self.used_bytes[origin as usize] < CAPACITY_BYTES
    }

    fn load_spenders(&self, output: &OutputId) -> StoreResult<Vec<Hash>> {
        Ok(self.store.load(Table::OutboxSpenders, &output.0)?.unwrap_or_default())
    }

    fn load_row(&self, hash: &Hash) -> StoreResult<(Vec<RawTransaction>, DecodedTransaction)> {
        let row: Option<(Header, Vec<RawTransaction>)> = self.store.load(Table::Outbox, &hash.0)?;
        row.and_then(|(_, copies)| {
            DecodedTransaction::decode(copies.first()?).map(|it| (copies, it))
        })
        .ok_or_else(|| StoreError::corrupt_row(Table::Outbox, &hash.0, "it has no transaction"))
    }

    fn insert_entry(
        &mut self,
        hash: Hash,
        (header, copies): (Header, Vec<RawTransaction>),
        schedule: Schedule,
    ) {
        let byte_count = ROW_BYTES + count_copy_bytes(&copies);
        self.used_bytes[header.rank.0 as usize] += byte_count;
        self.next_sequence = self.next_sequence.max(header.rank.1 + 1);
        self.remove_entry(&hash);
        self.entries.insert(hash, Entry { header, byte_count, schedule });
    }

    fn remove_entry(&mut self, hash: &Hash) {
        if let Some(entry) = self.entries.remove(hash) {
            self.used_bytes[entry.header.rank.0 as usize] -= entry.byte_count;
        }
    }

    /// Adds to `batch` the changes that make `transaction` a spender of its inputs, or no spender of them.
    fn index_inputs(
        &self,
        transaction: &DecodedTransaction,
        is_spender: bool,
        batch: &mut Batch,
    ) -> StoreResult<()> {
        let hash = transaction.hash;
        for input in transaction.iter_inputs() {
            let mut spenders = self.load_spenders(&input)?;
            spenders.retain(|other| *other != hash);
            spenders.extend(is_spender.then_some(hash));
            match spenders.is_empty() {
                true => batch.delete(Table::OutboxSpenders, &input.0),
                false => batch.put(Table::OutboxSpenders, &input.0, &spenders),
            }
        }
        Ok(())
    }

    /// As [`Self::store_transaction`], unless that needs space in a full origin. Then it returns false, and
    /// the source keeps the transaction. Nothing is ever evicted.
    pub(super) fn add_transaction(
        &mut self,
        terms @ (origin, _): (Origin, u64),
        kind: CopyKind,
        transaction: RawTransaction,
    ) -> StoreResult<bool> {
        let hash = DecodedTransaction::decode(&transaction).map(|it| it.hash);
        let row_origin = hash.and_then(|it| self.get_origin(&it));
        let is_stored = match row_origin.filter(|it| it.get_priority() <= origin.get_priority()) {
            // Each further copy counts against the row's origin, and is bounded by `MAX_COPIES_BYTES`.
            Some(row_origin) if kind == CopyKind::Unverified && !self.has_capacity(row_origin) => {
                hash.into_iter().for_each(|it| self.make_due(it));
                return Ok(true);
            }
            Some(_) => true,
            None => self.has_capacity(origin),
        };
        if is_stored {
            self.store_transaction(terms, kind, transaction)?;
        }
        Ok(is_stored)
    }

    /// Stores `transaction` and makes it due, unless it has an [`Outcome`]. An existing row keeps the origin with
    /// the higher priority. Only a migration may call this from outside, because it ignores the capacities.
    pub(super) fn store_transaction(
        &mut self,
        (origin, expiry_time_ms): (Origin, u64),
        kind: CopyKind,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        let Some(mut decoded) = DecodedTransaction::decode(&transaction) else { return Ok(()) };
        let (hash, rank, mut batch) =
            (decoded.hash, (origin, self.next_sequence), Batch::default());
        let mut header = Header { rank, expiry_time_ms, min_tip_height: u64::MAX, kind };
        let mut copies = vec![transaction.clone()];
        if let Some(&Entry { header: old, .. }) = self.entries.get(&hash) {
            (copies, decoded) = self.load_row(&hash)?;
            self.index_inputs(&decoded, false, &mut batch)?;
            add_copy((old.kind, &mut copies), (kind, transaction));
            decoded = DecodedTransaction::decode(&copies[0]).expect("it was decoded before");
            header.kind = min_by_key(old.kind, kind, |it| it.get_precedence());
            header.rank = min_by_key(old.rank, rank, |(origin, _)| origin.get_priority());
            // The order of acknowledgement decides among conflicts.
            if old.rank.0.is_acknowledged() {
                header.rank.1 = old.rank.1;
            }
            header.expiry_time_ms = old.expiry_time_ms.max(expiry_time_ms);
        }
        if let Some(outcome) = self.conflicts.find_outcome(&decoded)? {
            return self.apply_outcome(&decoded, outcome);
        }
        if header.kind != CopyKind::Integration {
            header.min_tip_height = decoded.get_min_tip_height();
        }
        // The last write of a key wins.
        self.index_inputs(&decoded, true, &mut batch)?;
        batch.put(Table::Outbox, &hash.0, &(header, &copies));
        self.insert_entry(hash, (header, copies), Schedule::create_due());
        self.store.write(batch)
    }

    /// Deletes the row of `hash`, if there is one, together with the writes of `batch`.
    pub fn remove_row(&mut self, hash: &Hash, mut batch: Batch) -> StoreResult<()> {
        if self.contains(hash) {
            self.index_inputs(&self.load_row(hash)?.1, false, &mut batch)?;
            batch.delete(Table::Outbox, &hash.0);
            self.remove_entry(hash);
        }
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }

    /// Takes each input and kernel of a final block, with the hash of its transaction.
    pub(super) fn record_final_spends(&mut self, spenders: &[(Hash, Hash)]) -> StoreResult<()> {
        self.conflicts.add_spenders(spenders)?;
        for (id, _) in spenders {
            if !self.entries.is_empty() {
                for hash in self.load_spenders(id)?.iter().chain([id]) {
                    self.check_row(hash)?;
                }
            }
        }
        Ok(())
    }

    /// Ends the row of `hash` if it has an outcome. Returns it otherwise, if there is one.
    fn check_row(
        &mut self,
        hash: &Hash,
    ) -> StoreResult<Option<(Vec<RawTransaction>, DecodedTransaction)>> {
        if !self.contains(hash) {
            return Ok(None);
        }
        let row = self.load_row(hash)?;
        match self.conflicts.find_outcome(&row.1)? {
            Some(outcome) => self.apply_outcome(&row.1, outcome).map(|()| None),
            None => Ok(Some(row)),
        }
    }

    /// Returns the outcome of a client's `transaction`, and stores it within [`MAX_CLIENT_RECORD_BYTES`].
    pub(super) fn record_outcome(
        &mut self,
        transaction: &RawTransaction,
    ) -> StoreResult<Option<Outcome>> {
        let Some(decoded) = DecodedTransaction::decode(transaction) else { return Ok(None) };
        self.check_row(&decoded.hash)?;
        let outcome = self.conflicts.find_outcome(&decoded)?;
        // No node has checked these bytes, so what their hash does not cover decides only this answer.
        if let Some(Outcome::Conflict(record)) = &outcome
            && decoded.has_uncovered_kernel()
        {
            let record = self.conflicts.create_record(&decoded, record.conflict);
            return Ok(Some(Outcome::Conflict(record)));
        }
        if let Some(Outcome::Conflict(record)) = &outcome
            && self.conflicts.load_record(&decoded.hash)?.is_none()
        {
            // Only its block shows the height of a coinbase, which may be one from before the anchor.
            if decoded.body.is_coinbase() {
                return Ok(None);
            }
            let byte_count =
                self.store.load(Table::Metadata, CLIENT_RECORD_BYTES_KEY)?.unwrap_or(0)
                    + borsh::object_length(&(decoded.hash, record)).expect("it is small") as u64;
            if byte_count <= MAX_CLIENT_RECORD_BYTES {
                let mut batch = Batch::default();
                batch.put(Table::Metadata, CLIENT_RECORD_BYTES_KEY, &byte_count);
                self.store.write(batch)?;
                self.remove_descendants(&decoded, Some(record.clone()))?;
            }
        }
        Ok(outcome)
    }

    fn apply_outcome(
        &mut self,
        transaction: &DecodedTransaction,
        outcome: Outcome,
    ) -> StoreResult<()> {
        match outcome {
            Outcome::Final => self.remove_row(&transaction.hash, Batch::default()),
            Outcome::Conflict(record) => self.remove_descendants(transaction, Some(record)),
        }
    }

    fn list_spenders(&self, outputs: impl Iterator<Item = OutputId>) -> StoreResult<Vec<Hash>> {
        let spenders = outputs.map(|output| self.load_spenders(&output));
        Ok(spenders.collect::<StoreResult<Vec<_>>>()?.concat())
    }

    /// Removes the row of `hash`, if there is one, and those of its descendants. They have not failed.
    pub fn forget_transaction(&mut self, hash: &Hash) -> StoreResult<()> {
        if self.contains(hash) {
            self.remove_descendants(&self.load_row(hash)?.1, None)?;
        }
        Ok(())
    }

    /// Removes the rows of `root` and its descendants. With a `record` for `root`, records replace them, and
    /// a spender of an MWEB output stays, because another transaction can create that. Every descendant stays if
    /// a block can still have `root`.
    fn remove_descendants(
        &mut self,
        root: &DecodedTransaction,
        record: Option<ConflictRecord>,
    ) -> StoreResult<()> {
        let conflict = record.as_ref().map(|it| it.conflict);
        let is_excluded = record.as_ref().and_then(|it| it.get_excluding_conflict()).is_some();
        let list_children = |parent: &DecodedTransaction| match conflict {
            Some(conflict) => {
                let mweb_children = self.list_spenders(parent.mweb_outputs.iter().copied())?;
                self.conflicts.add_unproven_conflict(&mweb_children, conflict)?;
                self.list_spenders(parent.iter_outpoints().filter(|_| is_excluded))
            }
            None => self.list_spenders(parent.iter_outputs()),
        };
        let (mut records, mut hashes) =
            (IndexMap::from([(root.hash, record)]), list_children(root)?);
        while let Some(hash) = hashes.pop() {
            if !records.contains_key(&hash) {
                let (_, decoded) = self.load_row(&hash)?;
                records.insert(hash, conflict.map(|it| self.conflicts.create_record(&decoded, it)));
                hashes.extend(list_children(&decoded)?);
            }
        }
        // In reverse, so that after a crash the remaining descendants are still reachable from `root`.
        for (hash, record) in records.into_iter().rev() {
            let mut batch = Batch::default();
            record.iter().for_each(|it| batch.put(Table::ConflictRecords, &hash.0, it));
            self.remove_row(&hash, batch)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
