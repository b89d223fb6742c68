//! Keeps unmined transactions on disk, and selects those to submit again (rule B20).

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use pawl_certificate::{BlockId, Hash};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};
use tracing::warn;

use super::{
    displaced::is_mined,
    queue::{Queued, TransactionQueue},
};
use crate::{BlockTransaction, Context, RawTransaction, convert_hash, mirror::Mirror};

const TABLE: Table = Table::RetainedTransactions;
/// The default of a node's `-mempoolexpiry`.
const RETENTION_TIME: Duration = Duration::from_secs(14 * 24 * 3600);
/// For each [`Origin`].
const CAPACITY_BYTES: usize = 32 << 20;
/// The memory of an entry. It counts against the capacity, as do the stored bytes.
const ENTRY_BYTES: usize = 384;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Bounds the store reads of one slice.
const MAX_CHECKS_PER_STEP: usize = 128;
/// Bounds the store reads for one status query.
const MAX_CHECKED_TRANSACTIONS: usize = 128;
/// Bounds the node's calls for one status query. The default `-limitancestorsize` of 101 kB holds
/// fewer inputs, at 41 bytes each.
const MAX_CHECKED_INPUTS: usize = 2500;
/// Bounds the entries that differ only in a witness or an MWEB part, which a submission does not check.
const MAX_SUBMITTED_COPIES: usize = 8;
/// The interval between attempts is at most the time since the first refusal divided by this.
const BACKOFF_DIVISOR: u64 = 4;

/// Each origin has its own capacity. A transaction with several origins counts against the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    /// The enforcing node's mempool.
    Mempool,
    /// The mempool of the border or the final-only node.
    OtherNode,
    DeadBlock,
    Client,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Row {
    origin: Origin,
    /// A Unix time.
    expiry_time_s: u64,
    transaction: RawTransaction,
}

/// The enforcing node's newest answer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    Unknown,
    Accepted,
    Refused,
}

/// What shows that a transaction is in the enforcing node's mempool.
#[derive(Clone, Copy)]
pub(super) enum Acceptance {
    /// The node has returned these bytes after a client's call.
    Client,
    /// The node has returned these bytes for an announced hash.
    Read,
    /// `sendrawtransaction` has succeeded. For a hash in the mempool, it checks no witness or MWEB part.
    Submission,
}

struct Entry {
    digest: Hash,
    /// `None` for an MWEB transaction, which neither a template nor a block lists whole.
    hash: Option<Hash>,
    /// The hash under which the node has accepted the transaction, also an MWEB transaction.
    node_hash: Option<Hash>,
    /// The hash of [`RawTransaction::summarize_prefix`].
    prefix_hash: Option<Hash>,
    spent_outputs: Vec<Hash>,
    /// The number of leading `spent_outputs` that are outside MWEB.
    prefix_input_count: usize,
    origin: Origin,
    byte_count: usize,
    expiry_time_s: u64,
    answer: Answer,
    backoff_start: Duration,
    retry_at: Duration,
    /// The node's state at the newest attempt or acceptance.
    attempt_state: Option<NodeState>,
    /// The node's state when the transaction was last found to be unmined.
    checked_state: Option<NodeState>,
}

/// Counts the events after which the node's answer may differ.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct NodeState {
    tip_change_count: u32,
    mempool_loss_count: u32,
}

#[derive(Default)]
struct OriginUsage {
    sequences: BTreeSet<u64>,
    byte_count: usize,
}

pub(crate) struct RetainedTransactions {
    store: Arc<dyn Store>,
    /// By sequence number, so a parent usually precedes its children.
    entries: BTreeMap<u64, Entry>,
    /// Digest to sequence number.
    sequences: BTreeMap<Hash, u64>,
    /// Each of [`Entry::spent_outputs`] with the entry's sequence number.
    spenders: BTreeSet<(Hash, u64)>,
    /// Each [`Entry::hash`] with the entry's sequence number.
    hashes: BTreeSet<(Hash, u64)>,
    /// Each [`Entry::node_hash`] with the entry's sequence number.
    node_hashes: BTreeSet<(Hash, u64)>,
    usage: BTreeMap<Origin, OriginUsage>,
    next_sequence: u64,
    tip: Option<BlockId>,
    state: NodeState,
    /// `state` when the request was sent whose answers are being recorded.
    request_state: NodeState,
    /// `next_sequence` when that request was sent. Its answers may be older than the later entries.
    request_sequence: u64,
    /// The next sequence number of the scan in progress.
    cursor: Option<u64>,
    scan_start: Duration,
    unwritten_changes: Batch,
}

impl Entry {
    /// Returns whether the transaction is submitted without a backoff after the mempool may have lost it.
    fn is_in_mempool(&self) -> bool {
        self.answer == Answer::Accepted && self.hash.is_some()
    }

    /// Returns whether the mempool may have been lost since the newest attempt or acceptance.
    fn may_be_lost(&self, state: NodeState) -> bool {
        self.attempt_state.is_none_or(|it| it.mempool_loss_count != state.mempool_loss_count)
    }

    /// An accepted transaction is also due after a new tip, because the node reports no eviction.
    fn is_due(&self, now: Duration, state: NodeState) -> bool {
        (self.is_in_mempool() && self.may_be_lost(state))
            || (self.attempt_state != Some(state) && now >= self.retry_at)
    }

    /// Attempts are at multiples of a power of two, so a child's coincide with those of an older parent.
    fn record_attempt(&mut self, now: Duration, state: NodeState) {
        let max_interval_s = now.saturating_sub(self.backoff_start).as_secs() / BACKOFF_DIVISOR;
        let interval_s = 1 << max_interval_s.max(1).ilog2();
        self.retry_at = Duration::from_secs((now.as_secs() + 1).next_multiple_of(interval_s));
        self.attempt_state = Some(state);
    }
}

impl RetainedTransactions {
    pub fn open(store: Arc<dyn Store>, now: Duration) -> StoreResult<Self> {
        let mut retained = Self {
            store: store.clone(),
            entries: BTreeMap::new(),
            sequences: BTreeMap::new(),
            spenders: BTreeSet::new(),
            hashes: BTreeSet::new(),
            node_hashes: BTreeSet::new(),
            usage: BTreeMap::new(),
            next_sequence: 0,
            tip: None,
            state: NodeState::default(),
            request_state: NodeState::default(),
            request_sequence: 0,
            cursor: None,
            scan_start: now,
            unwritten_changes: Batch::default(),
        };
        loop {
            let rows =
                store.scan(TABLE, &retained.next_sequence.to_be_bytes(), MAX_CHECKS_PER_STEP)?;
            if rows.is_empty() {
                return Ok(retained);
            }
            for (key, value) in rows {
                let sequence = u64::from_be_bytes(decode_value(TABLE, &key, &key)?);
                let row: Row = decode_value(TABLE, &key, &value)?;
                retained.insert_entry(now, sequence, row.transaction.compute_digest(), &row);
            }
        }
    }

    fn insert_entry(&mut self, now: Duration, sequence: u64, digest: Hash, row: &Row) {
        let Row { origin, expiry_time_s, transaction: RawTransaction(ref bytes) } = *row;
        let (usage, byte_count) =
            (self.usage.entry(origin).or_default(), ENTRY_BYTES + bytes.len());
        usage.sequences.insert(sequence);
        usage.byte_count += byte_count;
        let (prefix_hash, prefix_input_count) = row.transaction.summarize_prefix().unzip();
        let entry = Entry {
            digest,
            node_hash: None,
            prefix_hash,
            prefix_input_count: prefix_input_count.unwrap_or(0),
            hash: BlockTransaction::decode(&mut &bytes[..]).ok().map(|it| it.hash),
            spent_outputs: row.transaction.list_spent_outputs(),
            origin,
            byte_count,
            expiry_time_s,
            answer: Answer::Unknown,
            backoff_start: now,
            retry_at: now + FIRST_RETRY_DELAY,
            attempt_state: None,
            checked_state: None,
        };
        self.spenders.extend(entry.spent_outputs.iter().map(|output| (*output, sequence)));
        self.hashes.extend(entry.hash.map(|hash| (hash, sequence)));
        self.entries.insert(sequence, entry);
        self.sequences.insert(digest, sequence);
        self.next_sequence = self.next_sequence.max(sequence + 1);
    }

    fn remove_entry(&mut self, sequence: u64) -> Option<Entry> {
        let entry = self.entries.remove(&sequence)?;
        let usage = self.usage.entry(entry.origin).or_default();
        usage.sequences.remove(&sequence);
        usage.byte_count -= entry.byte_count;
        self.sequences.remove(&entry.digest);
        if let Some(hash) = entry.hash {
            self.hashes.remove(&(hash, sequence));
        }
        if let Some(hash) = entry.node_hash {
            self.node_hashes.remove(&(hash, sequence));
        }
        for output in &entry.spent_outputs {
            self.spenders.remove(&(*output, sequence));
        }
        self.unwritten_changes.delete(TABLE, &sequence.to_be_bytes());
        Some(entry)
    }

    /// Evicts the oldest entries of `origin` until it has capacity for `byte_count`, and returns whether
    /// it has. A client's transaction is evicted only if the node has refused it.
    fn reserve_capacity(&mut self, origin: Origin, byte_count: usize) -> bool {
        while let Some(usage) = self.usage.get(&origin)
            && usage.byte_count + byte_count > CAPACITY_BYTES
        {
            let is_evictable =
                |it: &&u64| origin != Origin::Client || self.entries[*it].answer == Answer::Refused;
            let Some(&sequence) = usage.sequences.iter().find(is_evictable) else { return false };
            if origin >= Origin::DeadBlock {
                let hash = self.entries[&sequence].hash;
                warn!(?origin, ?hash, CAPACITY_BYTES, "evicting the oldest retained transaction");
            }
            self.remove_entry(sequence);
        }
        true
    }

    /// Returns whether `origin` has the capacity. A new transaction is due after [`FIRST_RETRY_DELAY`].
    pub(super) fn add_transaction(
        &mut self,
        context: &Context,
        origin: Origin,
        queued: &Queued,
    ) -> bool {
        let sequence = self.sequences.get(&queued.digest).copied();
        if sequence.is_some_and(|it| self.entries[&it].origin >= origin) {
            return true;
        }
        if !self.reserve_capacity(origin, ENTRY_BYTES + queued.transaction.0.len()) {
            return false;
        }
        let sequence = sequence.unwrap_or(self.next_sequence);
        let old_entry = self.remove_entry(sequence);
        let expiry_time_s = (context.get_unix_time() + RETENTION_TIME).as_secs();
        let row = Row { origin, expiry_time_s, transaction: queued.transaction.clone() };
        self.unwritten_changes.put(TABLE, &sequence.to_be_bytes(), &row);
        self.insert_entry(context.now, sequence, queued.digest, &row);
        // A dead block shows that the transaction has left the mempool.
        if let Some(entry) = old_entry.filter(|_| origin != Origin::DeadBlock) {
            self.node_hashes.extend(entry.node_hash.map(|hash| (hash, sequence)));
            self.entries.insert(sequence, Entry { origin, expiry_time_s, ..entry });
        }
        true
    }

    fn find_entry(&mut self, digest: &Hash) -> Option<&mut Entry> {
        self.entries.get_mut(self.sequences.get(digest)?)
    }

    /// Returns the sequence numbers of the entries that spend any of `outputs`.
    fn list_spenders(&self, outputs: &[Hash]) -> BTreeSet<u64> {
        let ranges = outputs.iter().map(|it| self.spenders.range((*it, 0)..=(*it, u64::MAX)));
        ranges.flatten().map(|(_, sequence)| *sequence).collect()
    }

    /// Removes the entries that spend an output which the retained transaction `digest` spends.
    pub(super) fn remove_conflicts(&mut self, digest: &Hash, acceptance: Acceptance) {
        let Some(entry) = self.sequences.get(digest).map(|it| &self.entries[it]) else { return };
        let mut conflicts = self.list_spenders(&entry.spent_outputs);
        // The node's hash covers these inputs, but not those inside MWEB.
        let prefix_spenders = self.list_spenders(&entry.spent_outputs[..entry.prefix_input_count]);
        conflicts.retain(|sequence| {
            let (other, is_older) = (&self.entries[sequence], *sequence < self.request_sequence);
            let has_other_hash = entry.hash.zip(other.hash).is_some_and(|it| it.0 != it.1);
            let has_prefix_conflict =
                entry.prefix_hash != other.prefix_hash && prefix_spenders.contains(sequence);
            match acceptance {
                _ if other.digest == *digest => false,
                Acceptance::Client => true,
                // A copy with another witness must not take a transaction out of a greater origin.
                Acceptance::Read if entry.hash.is_some() && entry.hash == other.hash => false,
                Acceptance::Read => is_older,
                Acceptance::Submission => is_older && (has_other_hash || has_prefix_conflict),
            }
        });
        for sequence in conflicts {
            self.remove_entry(sequence);
        }
    }

    /// Returns whether `queued` conflicts with a client's transaction that has yet to be submitted again.
    pub(super) fn has_unrestored_conflict(&self, queued: &Queued) -> bool {
        let spenders = self.list_spenders(&queued.transaction.list_spent_outputs());
        spenders.iter().map(|it| &self.entries[it]).any(|entry| {
            entry.origin == Origin::Client
                && entry.digest != queued.digest
                && entry.answer != Answer::Refused
                && entry.may_be_lost(self.state)
        })
    }

    /// Retains the node's copy of a transaction that it has accepted from a client. Returns whether
    /// there is capacity.
    pub(super) fn add_client_transaction(&mut self, context: &Context, queued: &Queued) -> bool {
        let is_retained = self.add_transaction(context, Origin::Client, queued);
        self.remove_conflicts(&queued.digest, Acceptance::Client);
        is_retained
    }

    pub(super) fn record_request(&mut self) {
        (self.request_state, self.request_sequence) = (self.state, self.next_sequence);
    }

    /// Retains a transaction of the node's mempool. Returns whether it was already known to be there.
    pub(super) fn record_acceptance(&mut self, context: &Context, queued: &Queued) -> bool {
        self.add_transaction(context, Origin::Mempool, queued);
        let state = self.request_state;
        self.find_entry(&queued.digest).is_some_and(|entry| {
            let was_in_mempool = entry.is_in_mempool();
            entry.answer = Answer::Accepted;
            entry.attempt_state.get_or_insert(state);
            was_in_mempool
        })
    }

    /// Records the first `node_hash` under which the node has accepted the retained transaction `digest`.
    pub(super) fn record_node_hash(&mut self, node_hash: Hash, digest: &Hash) {
        let Some(entry) = self.find_entry(digest) else { return };
        let node_hash = *entry.node_hash.get_or_insert(node_hash);
        self.node_hashes.insert((node_hash, self.sequences[digest]));
    }

    /// Returns whether `digest` is not retained, and [`MAX_SUBMITTED_COPIES`] entries have `node_hash`.
    pub(super) fn is_excess_copy(&self, node_hash: Hash, digest: &Hash) -> bool {
        let mut copies = self.node_hashes.range((node_hash, 0)..=(node_hash, u64::MAX));
        !self.sequences.contains_key(digest) && copies.nth(MAX_SUBMITTED_COPIES - 1).is_some()
    }

    pub(super) fn record_refusal(&mut self, now: Duration, digest: &Hash) {
        let Some(entry) = self.find_entry(digest) else { return };
        if mem::replace(&mut entry.answer, Answer::Refused) == Answer::Accepted {
            (entry.backoff_start, entry.retry_at, entry.attempt_state) = (now, now, None);
        }
    }

    /// A restart can empty the node's mempool. A reorg, or the lower tip during an invalidation, evicts
    /// the transactions whose lock time it precedes, and their descendants.
    pub fn record_mempool_loss(&mut self) {
        self.state.mempool_loss_count = self.state.mempool_loss_count.wrapping_add(1);
    }

    pub(super) fn is_scanning(&self) -> bool {
        self.cursor.is_some()
    }

    /// Continues the scan: removes mined and expired entries, and returns the transactions to submit.
    /// The node's tip is that of `mirror`.
    pub(super) fn scan_entries(
        &mut self,
        context: &Context,
        mirror: &Mirror,
    ) -> StoreResult<TransactionQueue> {
        if self.cursor.is_none() && context.now.as_secs() > self.scan_start.as_secs() {
            (self.cursor, self.scan_start) = (Some(0), context.now);
            let tip = mirror.tree.get_tip();
            let has_changed = self.tip.replace(tip) != Some(tip);
            self.state.tip_change_count =
                self.state.tip_change_count.wrapping_add(has_changed.into());
        }
        let (mut due, state, now) = (TransactionQueue::default(), self.state, self.scan_start);
        for _ in 0..MAX_CHECKS_PER_STEP {
            let Some(cursor) = self.cursor.filter(|_| !due.has_full_batch()) else { break };
            let next = (self.entries.range_mut(cursor..))
                .find(|(_, it)| it.checked_state != Some(state) || it.is_due(now, state));
            self.cursor = next.as_ref().map(|(sequence, _)| *sequence + 1);
            let Some((&sequence, entry)) = next else { break };
            entry.checked_state = Some(state);
            if context.get_unix_time().as_secs() >= entry.expiry_time_s
                || entry.hash.map_or(Ok(false), |hash| is_mined(mirror, &hash))?
            {
                self.remove_entry(sequence);
            } else if entry.is_due(now, state) {
                entry.record_attempt(now, state);
                let digest = entry.digest;
                due.extend([Queued { digest, transaction: self.load_transaction(sequence)? }]);
            }
        }
        Ok(due)
    }

    fn load_transaction(&mut self, sequence: u64) -> StoreResult<RawTransaction> {
        self.write_changes()?;
        self.read_transaction(sequence)
    }

    fn find_sequence(&self, hash: Hash) -> Option<u64> {
        self.hashes.range((hash, 0)..=(hash, u64::MAX)).next().map(|(_, sequence)| *sequence)
    }

    /// Returns the outputs that the transaction `hash` and its retained, unmined ancestors spend and do
    /// not create, up to [`MAX_CHECKED_TRANSACTIONS`] and [`MAX_CHECKED_INPUTS`].
    /// Returns `None` if it is not retained.
    pub fn list_required_outputs(
        &self,
        mirror: &Mirror,
        hash: Hash,
    ) -> StoreResult<Option<Vec<(Hash, u32)>>> {
        let Some(sequence) = self.find_sequence(hash) else { return Ok(None) };
        let (mut stack, mut visited) = (vec![sequence], BTreeSet::new());
        let (mut outputs, mut remaining_count) = (Vec::new(), MAX_CHECKED_INPUTS);
        for _ in 0..MAX_CHECKED_TRANSACTIONS {
            let Some(sequence) = stack.pop().filter(|_| remaining_count > 0) else { break };
            let transaction = BlockTransaction::decode(
                &mut &self.read_transaction(sequence)?.0[..],
            )
            .map_err(|error| StoreError::corrupt_row(TABLE, &sequence.to_be_bytes(), error))?;
            for input in transaction.body.input.iter().take(remaining_count) {
                remaining_count -= 1;
                let OutPoint { txid, vout } = input.previous_output;
                let parent_hash = convert_hash(txid);
                match self.find_sequence(parent_hash) {
                    Some(parent) if !is_mined(mirror, &parent_hash)? => {
                        stack.extend(visited.insert(parent).then_some(parent));
                    }
                    _ => outputs.push((parent_hash, vout)),
                }
            }
        }
        Ok(Some(outputs))
    }

    fn read_transaction(&self, sequence: u64) -> StoreResult<RawTransaction> {
        let key = sequence.to_be_bytes();
        let row: Option<Row> = self.store.load(TABLE, &key)?;
        Ok(row.ok_or_else(|| StoreError::corrupt_row(TABLE, &key, "it is missing"))?.transaction)
    }

    pub(super) fn write_changes(&mut self) -> StoreResult<()> {
        let batch = mem::take(&mut self.unwritten_changes);
        if batch.writes.is_empty() { Ok(()) } else { self.store.write(batch) }
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::{Amount, TxIn, TxOut, consensus::serialize};
    use pawl_store::MemoryStore;

    use super::*;

    /// Spends output `vout` of a fixed transaction. With `mweb_byte`, it has an MWEB input of such bytes.
    fn create_transaction(vout: u32, amount: u64, mweb_byte: Option<u8>) -> RawTransaction {
        let input =
            TxIn { previous_output: OutPoint { vout, ..OutPoint::null() }, ..TxIn::default() };
        let output = TxOut { value: Amount::from_sat(amount), ..TxOut::NULL };
        let (flags, mweb_part) = mweb_byte.map_or_else(Default::default, |byte| {
            (vec![0, 8], [&[1][..], &[0; 64], &[1, 0], &[byte; 162], &[0, 0]].concat())
        });
        let (inputs, outputs) = (serialize(&vec![input]), serialize(&vec![output]));
        RawTransaction(
            [vec![2, 0, 0, 0], flags, inputs, outputs, mweb_part, vec![0; 4]].concat().into(),
        )
    }

    /// Returns whether a successful submission of `newer` removes the retained `older`.
    fn is_removed_by_submission(older: &RawTransaction, newer: &RawTransaction) -> bool {
        let mut retained =
            RetainedTransactions::open(Arc::new(MemoryStore::default()), Duration::ZERO).unwrap();
        for (sequence, transaction) in (0..).zip([older.clone(), newer.clone()]) {
            let row = Row { origin: Origin::Mempool, expiry_time_s: 1, transaction };
            retained.insert_entry(Duration::ZERO, sequence, row.transaction.compute_digest(), &row);
        }
        retained.record_request();
        retained.remove_conflicts(&newer.compute_digest(), Acceptance::Submission);
        assert!(retained.entries.contains_key(&1));
        !retained.entries.contains_key(&0)
    }

    #[test]
    fn submission_removes_a_conflict_if_either_transaction_has_an_mweb_part() {
        for (older, newer) in [(Some(1), None), (None, Some(1)), (Some(1), Some(2))] {
            let (older, newer) = (create_transaction(0, 1, older), create_transaction(0, 2, newer));
            assert!(is_removed_by_submission(&older, &newer));
        }
    }

    #[test]
    fn submission_with_an_unchecked_mweb_part_removes_no_transaction() {
        let original = create_transaction(0, 1, Some(1));
        assert_eq!(original.list_spent_outputs().len(), 2);
        assert!(!is_removed_by_submission(&original, &create_transaction(0, 1, Some(2))));
        assert!(!is_removed_by_submission(&original, &create_transaction(0, 1, None)));
        assert!(!is_removed_by_submission(&original, &create_transaction(1, 2, Some(1))));
    }

    #[test]
    fn copies_of_one_node_hash_are_limited() {
        let mut retained =
            RetainedTransactions::open(Arc::new(MemoryStore::default()), Duration::ZERO).unwrap();
        let (node_hash, new_digest) = (Hash([0xfe; 32]), Hash([0xff; 32]));
        for index in 0..MAX_SUBMITTED_COPIES as u8 {
            let (digest, transaction) = (Hash([index; 32]), create_transaction(0, 1, Some(index)));
            assert!(!retained.is_excess_copy(node_hash, &digest));
            let row = Row { origin: Origin::Mempool, expiry_time_s: 1, transaction };
            retained.insert_entry(Duration::ZERO, index.into(), digest, &row);
            retained.record_node_hash(node_hash, &digest);
        }
        assert!(retained.is_excess_copy(node_hash, &new_digest));
        assert!(!retained.is_excess_copy(node_hash, &Hash([0; 32])));
        assert!(!retained.is_excess_copy(Hash([0xfd; 32]), &new_digest));
        retained.remove_entry(0);
        assert!(!retained.is_excess_copy(node_hash, &new_digest));
    }

    #[test]
    fn full_origin_evicts_its_oldest_entry_but_no_pending_one_of_a_client() {
        const BYTE_COUNT: usize = CAPACITY_BYTES / 2;
        let mut retained =
            RetainedTransactions::open(Arc::new(MemoryStore::default()), Duration::ZERO).unwrap();
        let transaction = RawTransaction(vec![0xff; BYTE_COUNT - ENTRY_BYTES].into());
        for (index, origin) in
            (0u8..).zip([Origin::Client, Origin::Client, Origin::OtherNode, Origin::OtherNode])
        {
            let row = Row { origin, expiry_time_s: 1, transaction: transaction.clone() };
            retained.insert_entry(Duration::ZERO, index.into(), Hash([index; 32]), &row);
        }
        assert!(retained.reserve_capacity(Origin::OtherNode, BYTE_COUNT));
        assert!(!retained.reserve_capacity(Origin::Client, BYTE_COUNT));
        assert!(retained.entries.keys().eq(&[0, 1, 3]));
        retained.record_refusal(Duration::ZERO, &Hash([1; 32]));
        assert!(retained.reserve_capacity(Origin::Client, BYTE_COUNT));
        assert!(retained.entries.keys().eq(&[0, 3]));
    }
}
