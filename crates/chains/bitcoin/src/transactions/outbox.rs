//! The transactions that this node delivers until they are final or have failed (rules O1, O3 and O4).
//!
//! No answer of a node removes a row. It only decides when the row is submitted next.

use std::{cmp::Reverse, collections::BTreeMap, ops::Bound, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use indexmap::IndexMap;
use pawl_certificate::Hash;
use pawl_finality::receipt_tables::load_position;
use pawl_status::OutboxEntry;
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};
use tracing::warn;

use super::{
    conflicts::{ConflictIndex, ConflictRecord, Outcome},
    decoded::{DecodedTransaction, OutputId},
    queue::{Queued, TransactionQueue},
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
const SELECTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SELECTED_COUNT: usize = 1 << 14;
/// The interval between attempts is at most the age of a row's state divided by this.
const BACKOFF_DIVISOR: u64 = 4;
const MAX_ACKNOWLEDGED_INTERVAL_S: u64 = 8;
const MAX_INTERVAL_S: u64 = 512;

/// In descending order of priority. Each origin has its own capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Origin {
    /// From a client or the final-only node, or an ancestor of such a transaction. It never expires.
    Acknowledged,
    /// From a block of the enforcing node that is not on the pivot chain.
    Displaced,
    /// From such a block of the border node.
    BorderFork,
    /// The enforcing node's mempool has lost it in an invalidation, a reorg or a restart.
    Evicted,
}

/// The origin and the expiry time of an acknowledged row.
pub(super) const ACKNOWLEDGED: (Origin, u64) = (Origin::Acknowledged, u64::MAX);

/// Where the bytes of a row come from, in descending order of precedence. The hash covers neither a witness
/// nor an MWEB part.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum CopyKind {
    /// The mempool of the enforcing or the final-only node has returned them, so they are valid.
    Verified,
    /// They have no MWEB part. Any such copy may be the only valid one, so only a verified one replaces it.
    Unverified,
    /// As [`Self::Unverified`], for the transaction that integrates an extension block. No mempool takes it.
    Integration,
}

/// A row is this and the transaction's copies: a verified one, or else each distinct one.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Header {
    /// The origin, and the order of entry into it. The least is submitted first, so usually a parent.
    rank: (Origin, u64),
    /// A certified time, so that a wrong local clock expires nothing.
    expiry_time_ms: u64,
    min_tip_height: u64,
    kind: CopyKind,
}

/// What is known of a row at the enforcing node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// The next listing of the mempool decides.
    Unlisted,
    Missing,
    Accepted,
    Refused,
    /// The reading of its block makes it [`Self::Missing`] if that leaves the pivot chain.
    Mined,
}

struct Entry {
    header: Header,
    byte_count: usize,
    state: State,
    /// In seconds, like `retry_time_s`.
    change_time_s: u64,
    retry_time_s: u64,
    /// The copy with which the next attempt starts, if the last one did not fit all into its batch.
    next_copy_index: usize,
}

impl Entry {
    fn set_state(&mut self, now: Duration, state: State) {
        if self.state != state {
            (self.state, self.change_time_s) = (state, now.as_secs());
            self.retry_time_s = now.as_secs() + u64::from(state == State::Refused);
        }
    }

    /// Attempts are at multiples of a power of two, so a child's coincide with those of its parent.
    fn record_attempt(&mut self, now: Duration) {
        let max_interval_s = match self.header.rank.0 {
            Origin::Acknowledged => MAX_ACKNOWLEDGED_INTERVAL_S,
            _ => MAX_INTERVAL_S,
        };
        let interval_s = (now.as_secs() - self.change_time_s) / BACKOFF_DIVISOR;
        let interval_s = 1 << interval_s.clamp(1, max_interval_s).ilog2();
        self.retry_time_s = (now.as_secs() + 1).next_multiple_of(interval_s);
    }
}

pub(crate) struct Outbox {
    store: Arc<dyn Store>,
    pub(super) conflicts: ConflictIndex,
    entries: BTreeMap<Hash, Entry>,
    /// By [`Origin`].
    used_bytes: [usize; 4],
    next_sequence: u64,
    /// The rows that were due at the last selection, the next one last.
    due_hashes: Vec<Hash>,
    select_at: Duration,
}

fn count_copy_bytes(copies: &[RawTransaction]) -> usize {
    copies.iter().map(|it| it.0.len()).sum()
}

/// Removes the largest of `copies` until they fit [`MAX_COPIES_BYTES`], or one is left.
fn limit_copies(copies: &mut Vec<RawTransaction>) {
    while copies.len() > 1 && count_copy_bytes(copies) > MAX_COPIES_BYTES {
        let largest_index = (0..copies.len()).max_by_key(|index| copies[*index].0.len());
        copies.remove(largest_index.expect("copies is not empty"));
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
            used_bytes: [0; 4],
            next_sequence: 0,
            due_hashes: Vec::new(),
            select_at: Duration::ZERO,
        };
        let mut start = Vec::new();
        while let rows @ [.., (last_key, _)] =
            &outbox.store.scan(Table::Outbox, &start, MAX_READS_PER_STEP)?[..]
        {
            for (key, value) in rows {
                let row = decode_value(Table::Outbox, key, value)?;
                outbox.insert_entry(decode_value(Table::Outbox, key, key)?, row, State::Unlisted);
            }
            start = [last_key, &[0][..]].concat();
        }
        Ok(outbox)
    }

    pub fn count_rows(&self) -> usize {
        self.entries.len()
    }

    pub fn get_used_percent(&self) -> u64 {
        (100 * self.used_bytes[Origin::Acknowledged as usize] / CAPACITY_BYTES) as u64
    }

    /// Yields the rows in ascending order of their hashes.
    pub fn iter_entries(&self, after: Option<Hash>) -> impl Iterator<Item = OutboxEntry> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.entries.range((start, Bound::Unbounded)).map(|(hash, entry)| OutboxEntry {
            transaction_hash: *hash,
            is_acknowledged: entry.header.rank.0 == Origin::Acknowledged,
            is_refused: entry.state == State::Refused,
        })
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.entries.contains_key(hash)
    }

    pub fn is_acknowledged(&self, hash: &Hash) -> bool {
        self.entries.get(hash).is_some_and(|entry| entry.header.rank.0 == Origin::Acknowledged)
    }

    /// The caller checks this before it adds rows. Nothing is ever evicted.
    pub(super) fn has_capacity(&self, origin: Origin) -> bool {
        self.used_bytes[origin as usize] < CAPACITY_BYTES
    }

    fn is_verified(&self, hash: &Hash) -> bool {
        self.entries.get(hash).is_some_and(|entry| entry.header.kind == CopyKind::Verified)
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
        state: State,
    ) {
        let byte_count = ROW_BYTES + count_copy_bytes(&copies);
        self.used_bytes[header.rank.0 as usize] += byte_count;
        self.next_sequence = self.next_sequence.max(header.rank.1 + 1);
        self.remove_entry(&hash);
        self.entries.insert(
            hash,
            Entry {
                header,
                byte_count,
                state,
                change_time_s: 0,
                retry_time_s: 0,
                next_copy_index: 0,
            },
        );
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

    /// Stores `transaction` and makes it due, unless it has an [`Outcome`]. An existing row keeps the
    /// origin with the higher priority, and loses a copy only to its first verified one or to [`limit_copies`].
    pub(super) fn add_transaction(
        &mut self,
        (origin, expiry_time_ms): (Origin, u64),
        kind: CopyKind,
        transaction: RawTransaction,
    ) -> StoreResult<()> {
        let Some(mut decoded) = DecodedTransaction::decode(&transaction) else { return Ok(()) };
        let hash = decoded.hash;
        let (rank, mut batch) = ((origin, self.next_sequence), Batch::default());
        let (mut header, mut copies) =
            (Header { rank, expiry_time_ms, min_tip_height: u64::MAX, kind }, vec![transaction]);
        if let Some(&Entry { header: old, .. }) = self.entries.get(&hash) {
            let (mut old_copies, old_decoded) = self.load_row(&hash)?;
            self.index_inputs(&old_decoded, false, &mut batch)?;
            header.kind = old.kind.min(kind);
            if header.kind != CopyKind::Verified && !old_copies.contains(&copies[0]) {
                old_copies.append(&mut copies);
                limit_copies(&mut old_copies);
            }
            if old.kind == CopyKind::Verified || kind != CopyKind::Verified {
                (copies, decoded) = (old_copies, old_decoded);
            }
            (header.rank, header.expiry_time_ms) =
                (old.rank.min(rank), old.expiry_time_ms.max(expiry_time_ms));
        }
        if let Some(outcome) =
            self.conflicts.find_outcome(&decoded, header.kind == CopyKind::Verified)?
        {
            return self.apply_outcome(&decoded, outcome);
        }
        if header.kind != CopyKind::Integration {
            header.min_tip_height = decoded.get_min_tip_height();
        }
        // The last write of a key wins.
        self.index_inputs(&decoded, true, &mut batch)?;
        batch.put(Table::Outbox, &hash.0, &(header, &copies));
        self.insert_entry(hash, (header, copies), State::Missing);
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
        match self.conflicts.find_outcome(&row.1, self.is_verified(hash))? {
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
        let outcome = self.conflicts.find_outcome(&decoded, false)?;
        if let Some(Outcome::Conflict(record)) = &outcome
            && self.conflicts.load_record(&decoded.hash)?.is_none()
        {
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
    /// a spender of an MWEB output stays, because another transaction can create that.
    fn remove_descendants(
        &mut self,
        root: &DecodedTransaction,
        record: Option<ConflictRecord>,
    ) -> StoreResult<()> {
        let conflict = record.as_ref().map(|it| it.conflict);
        let list_children = |parent: &DecodedTransaction| match conflict {
            Some(_) => self.list_spenders(parent.iter_outpoints()),
            None => self.list_spenders(parent.iter_outputs()),
        };
        let (mut records, mut hashes) =
            (IndexMap::from([(root.hash, record)]), list_children(root)?);
        while let Some(hash) = hashes.pop() {
            if !records.contains_key(&hash) {
                let ((_, decoded), is_verified) = (self.load_row(&hash)?, self.is_verified(&hash));
                records.insert(
                    hash,
                    conflict.map(|it| self.conflicts.create_record(&decoded, is_verified, it)),
                );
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

    /// Returns whether `transaction` waits for an acknowledged conflict that has priority (rule O4).
    pub fn is_withheld(&self, transaction: &RawTransaction) -> StoreResult<bool> {
        let has_acknowledged_rows = self.used_bytes[Origin::Acknowledged as usize] > 0;
        let decoded = has_acknowledged_rows.then(|| DecodedTransaction::decode(transaction));
        let Some(decoded) = decoded.flatten() else { return Ok(false) };
        let own_rank = self.entries.get(&decoded.hash).map(|entry| entry.header.rank);
        let has_priority = |other: &Entry| match (other.header.rank, own_rank) {
            ((Origin::Acknowledged, sequence), Some((origin, own_sequence))) => {
                other.state != State::Refused
                    && (origin != Origin::Acknowledged || own_sequence < sequence)
            }
            // Once the mempool has that conflict, the node decides whether a relayed one replaces it.
            ((Origin::Acknowledged, _), None) => {
                matches!(other.state, State::Unlisted | State::Missing)
            }
            _ => false,
        };
        for input in decoded.iter_inputs() {
            let spenders = self.load_spenders(&input)?;
            if spenders.iter().filter_map(|it| self.entries.get(it)).any(has_priority) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Records that the enforcing node's mempool has returned `transaction` for `hash`.
    pub fn record_acceptance(
        &mut self,
        now: Duration,
        hash: &Hash,
        transaction: &RawTransaction,
    ) -> StoreResult<()> {
        if let Some(entry) =
            self.entries.get(hash).filter(|entry| entry.header.kind != CopyKind::Verified)
        {
            let terms = (entry.header.rank.0, entry.header.expiry_time_ms);
            self.add_transaction(terms, CopyKind::Verified, transaction.clone())?;
        }
        self.entries.entry(*hash).and_modify(|entry| entry.set_state(now, State::Accepted));
        Ok(())
    }

    /// Has the row of `hash` submitted without a wait for its backoff, unless it is mined.
    pub fn make_due(&mut self, hash: Hash) {
        self.entries.entry(hash).and_modify(|it| (it.state, it.retry_time_s) = (State::Missing, 0));
    }

    pub fn record_refusal(&mut self, now: Duration, hash: Hash) {
        self.entries.entry(hash).and_modify(|entry| entry.set_state(now, State::Refused));
    }

    /// The mempool may have lost any row, or a conflict that has kept an acknowledged one out.
    pub fn record_mempool_loss(&mut self) {
        for entry in self.entries.values_mut() {
            if let (State::Accepted, _) | (State::Refused, Origin::Acknowledged) =
                (entry.state, entry.header.rank.0)
            {
                entry.state = State::Unlisted;
            }
        }
    }

    pub fn record_listing(&mut self, now: Duration, is_listed: impl Fn(&Hash) -> bool) {
        for (hash, entry) in &mut self.entries {
            match (entry.state, is_listed(hash)) {
                (_, true) => entry.set_state(now, State::Accepted),
                (State::Unlisted | State::Accepted, _) => entry.set_state(now, State::Missing),
                _ => {}
            }
        }
        self.request_selection();
    }

    /// Has the rows that have become due submitted without a wait for [`SELECTION_INTERVAL`].
    pub fn request_selection(&mut self) {
        self.select_at = Duration::ZERO;
    }

    pub fn has_due_rows(&self) -> bool {
        !self.due_hashes.is_empty()
    }

    fn select_due_rows(&mut self, now: Duration, time_ms: u64, tip_height: u64) {
        let due = self.entries.iter().filter(|(_, entry)| {
            matches!(entry.state, State::Missing | State::Refused)
                && now.as_secs() >= entry.retry_time_s
                && (tip_height >= entry.header.min_tip_height
                    || time_ms >= entry.header.expiry_time_ms)
        });
        let mut due = Vec::from_iter(due.map(|(hash, entry)| (entry.header.rank, *hash)));
        if due.len() > MAX_SELECTED_COUNT {
            due.select_nth_unstable(MAX_SELECTED_COUNT);
            due.truncate(MAX_SELECTED_COUNT);
        }
        due.sort_unstable_by_key(|(rank, _)| Reverse(*rank));
        self.due_hashes = due.into_iter().map(|(_, hash)| hash).collect();
        self.select_at = now + SELECTION_INTERVAL;
    }

    /// Returns the next copies to submit, each with its hash, and removes those that have expired at the certified `time_ms`.
    pub fn take_due_rows(
        &mut self,
        (now, time_ms): (Duration, u64),
        tip_height: u64,
        is_mined: impl Fn(&Hash) -> StoreResult<bool>,
    ) -> StoreResult<(Vec<Hash>, Vec<RawTransaction>)> {
        if now >= self.select_at {
            self.select_due_rows(now, time_ms, tip_height);
        }
        let (mut hashes, mut batch) = (Vec::new(), TransactionQueue::default());
        for _ in 0..MAX_READS_PER_STEP {
            let Some(hash) = self.due_hashes.pop_if(|_| !batch.has_full_batch()) else { break };
            let entry = self.entries.get_mut(&hash).filter(|it| it.state != State::Accepted);
            let Some(entry) = entry else { continue };
            entry.record_attempt(now);
            if is_mined(&hash)? {
                entry.set_state(now, State::Mined);
                continue;
            }
            let header = entry.header;
            let Some((copies, decoded)) = self.check_row(&hash)? else { continue };
            // Children expire first, so no ancestor of an acknowledged row does.
            if time_ms >= header.expiry_time_ms
                && self.list_spenders(decoded.iter_outputs())?.is_empty()
            {
                warn!(%hash, origin = ?header.rank.0, "an unmined transaction of the outbox has expired");
                self.remove_row(&hash, Batch::default())?;
            } else if !self.is_withheld(&copies[0])? {
                let index = &mut self.entries.get_mut(&hash).expect("it is due").next_copy_index;
                for _ in 0..copies.len() {
                    hashes.push(hash);
                    batch.extend([Queued::new(copies[*index].clone())]);
                    *index = (*index + 1) % copies.len();
                    if batch.has_full_batch() {
                        break;
                    }
                }
            }
        }
        Ok((hashes, batch.into_transactions()))
    }
}

#[cfg(test)]
mod tests;
