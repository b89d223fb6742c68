//! Keeps unmined transactions on disk, and selects those to submit again (rule B20).

mod output_filter;
mod priority;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use bitcoin::OutPoint;
use borsh::{BorshDeserialize, BorshSerialize};
use output_filter::OutputFilter;
use pawl_certificate::{BlockId, Hash};
use pawl_store::{Batch, Store, StoreError, StoreResult, Table, decode_value};
pub(super) use priority::PredecessorSearch;
use tracing::warn;

use super::{
    displaced::is_mined,
    queue::{Queued, TransactionQueue},
    side_blocks::SideBlockReader,
};
use crate::{Context, RawTransaction, convert_hash, mirror::Mirror};

const TABLE: Table = Table::RetainedTransactions;
/// The default of a node's `-mempoolexpiry`. It does not apply to [`Origin::Client`].
const RETENTION_TIME: Duration = Duration::from_secs(14 * 24 * 3600);
/// For each [`Origin`].
const CAPACITY_BYTES: usize = 32 << 20;
/// The memory of an entry. It counts against the capacity, as do the stored bytes.
const ENTRY_BYTES: usize = 384;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Among this many of the oldest entries of [`Origin::OtherNode`], an accepted one is evicted first. pawl
/// may have the only copy of a refused one, and reads the border node's whole mempool at each connection.
const MAX_EVICTION_CANDIDATES: usize = 1024;
/// Bounds the total size of those entries, so that old refused ones cannot displace recent accepted ones.
const MAX_EVICTION_CANDIDATE_BYTES: usize = CAPACITY_BYTES / 8;
/// Bounds the store reads of one slice.
const MAX_CHECKS_PER_STEP: usize = 128;
/// Bounds the store reads for one slice of a status query.
const MAX_CHECKED_TRANSACTIONS: usize = 128;
/// Bounds the node's calls for one slice of a status query. The default `-limitancestorsize` of 101 kB
/// holds fewer inputs, at 41 bytes each.
const MAX_CHECKED_INPUTS: usize = 2500;
/// After a start, the time in which the other nodes can offer a replacement of their stored transactions.
const REPLACEMENT_READ_DELAY: Duration = Duration::from_secs(5);
/// The interval between attempts is at most the time since the first refusal divided by this.
const BACKOFF_DIVISOR: u64 = 4;

/// Each origin has its own capacity. A transaction with several origins counts against the greatest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Origin {
    /// A peer, which may learn of a replacement that this node misses.
    Peer,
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

/// A transaction that the enforcing node has accepted from a client.
pub struct ClientTransaction {
    /// The node's copy if `is_in_mempool`, and otherwise the client's.
    pub transaction: RawTransaction,
    /// Also true if `transaction` is the copy in an unfinalized pivot block.
    pub is_in_mempool: bool,
    /// Whether `transaction` is the copy in an unfinalized pivot block.
    pub is_mined: bool,
    /// Its ancestors in the mempool, parents before their children.
    pub ancestors: Vec<RawTransaction>,
    /// [`crate::BitcoinBackend::get_retention_sequence`] before the node was called.
    pub request_sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetentionResult {
    Stored {
        /// The newest sequence number at which the transaction or an ancestor may have replaced another.
        replacement_sequence: Option<u64>,
    },
    /// The transaction has left the mempool, and the node has accepted a conflicting one meanwhile.
    Replaced,
    /// The node's answer may be outdated. Nothing has changed, and the node must be asked again.
    Stale,
    CapacityExhausted,
}

/// What must be unspent for a retained transaction to be mined.
#[derive(Default)]
pub struct RequiredOutputs {
    /// Each is a transaction hash and an output index.
    pub outpoints: Vec<(Hash, u32)>,
    /// All inputs of these are required. No call looks up a single output inside MWEB.
    pub mweb_transactions: Vec<RawTransaction>,
    /// `None` if no ancestor is left to check.
    pub remaining_search: Option<AncestorSearch>,
}

/// The state of a status query between two of its slices.
pub struct AncestorSearch {
    unchecked_hashes: Vec<Hash>,
    /// The ancestors that have been found.
    visited_hashes: BTreeSet<Hash>,
}

impl AncestorSearch {
    /// Starts at the transaction `hash`.
    pub fn new(hash: Hash) -> Self {
        Self { unchecked_hashes: vec![hash], visited_hashes: BTreeSet::new() }
    }
}

struct Entry {
    digest: Hash,
    /// `None` if the transaction cannot be decoded.
    hash: Option<Hash>,
    /// Neither a template nor a block lists such a transaction whole.
    has_mweb_part: bool,
    spent_outputs: Vec<Hash>,
    mweb_outputs: Vec<Hash>,
    /// The transactions whose outputs it spends outside MWEB.
    parent_hashes: Vec<Hash>,
    /// The sequence number of the newest acceptance that may have replaced a transaction. A row does not
    /// record that, so an entry from an earlier process has the number of its insertion.
    replacement_sequence: Option<u64>,
    /// [`NodeState::mempool_loss_count`] before the newest acceptance.
    accepted_loss_count: u32,
    /// The sequence number of the insertion or of the newest acceptance.
    update_sequence: u64,
    origin: Origin,
    /// The origin whose capacity it uses: `origin`, or [`Origin::Client`] for a client's ancestor.
    charged_origin: Origin,
    byte_count: usize,
    expiry_time_s: u64,
    answer: Answer,
    is_relayed: bool,
    backoff_start: Duration,
    retry_at: Duration,
    /// The node's state at the newest attempt or acceptance.
    attempt_state: Option<NodeState>,
    /// The node's state when the transaction was last looked up in the blocks.
    checked_state: Option<NodeState>,
    /// The unfinalized pivot block that had the transaction at that check. A reorg can remove it.
    mining_block: Option<BlockId>,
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

impl OriginUsage {
    fn add_entry(&mut self, sequence: u64, byte_count: usize) {
        self.sequences.insert(sequence);
        self.byte_count += byte_count;
    }

    fn remove_entry(&mut self, sequence: u64, byte_count: usize) {
        self.sequences.remove(&sequence);
        self.byte_count -= byte_count;
    }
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
    /// Each of [`Entry::parent_hashes`] with the entry's sequence number.
    children: BTreeSet<(Hash, u64)>,
    /// Each of [`Entry::mweb_outputs`] with the entry's sequence number.
    creators: BTreeSet<(Hash, u64)>,
    /// The outputs spent by replaced, evicted and expired entries, which `mempool.dat` may still have.
    /// It also has the hashes of those entries.
    discarded_spends: OutputFilter,
    usage: BTreeMap<Origin, OriginUsage>,
    next_sequence: u64,
    tip: Option<BlockId>,
    state: NodeState,
    /// `state` when the request was sent whose answers are being recorded.
    request_state: NodeState,
    /// The next sequence number of the scan in progress.
    cursor: Option<u64>,
    scan_start: Duration,
    unwritten_changes: Batch,
}

fn list_parent_hashes(transaction: &RawTransaction) -> Vec<Hash> {
    let inputs = transaction.decode_parts().into_iter().flat_map(|(body, _)| body.input);
    Vec::from_iter(BTreeSet::from_iter(inputs.map(|it| convert_hash(it.previous_output.txid))))
}

impl Entry {
    /// Returns whether the transaction is submitted without a backoff after the mempool may have lost it.
    fn is_in_mempool(&self) -> bool {
        self.answer == Answer::Accepted && !self.has_mweb_part
    }

    /// Returns whether the mempool may have been lost since the newest attempt or acceptance.
    fn may_be_lost(&self, state: NodeState) -> bool {
        self.attempt_state.is_none_or(|it| it.mempool_loss_count != state.mempool_loss_count)
    }

    /// Returns whether the mempool may lack the transaction for a reason other than an eviction.
    fn is_unrestored(&self, state: NodeState) -> bool {
        self.answer != Answer::Accepted || self.accepted_loss_count != state.mempool_loss_count
    }

    /// An accepted transaction is also due after a new tip, because the node reports no eviction.
    /// A peer's transaction is only restored to a mempool in which this process has seen it.
    fn is_due(&self, now: Duration, state: NodeState) -> bool {
        match (self.origin, self.answer) {
            (Origin::Peer, Answer::Unknown) => return false,
            (Origin::Peer, Answer::Accepted) if !self.may_be_lost(state) => return false,
            _ => {}
        }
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
            children: BTreeSet::new(),
            creators: BTreeSet::new(),
            discarded_spends: OutputFilter::default(),
            usage: BTreeMap::new(),
            next_sequence: 0,
            tip: None,
            state: NodeState::default(),
            request_state: NodeState::default(),
            cursor: None,
            scan_start: now,
            unwritten_changes: Batch::default(),
        };
        loop {
            let rows =
                store.scan(TABLE, &retained.next_sequence.to_be_bytes(), MAX_CHECKS_PER_STEP)?;
            if rows.is_empty() {
                for (sequence, entry) in &mut retained.entries {
                    entry.replacement_sequence = Some(*sequence);
                }
                retained.charge_stored_ancestors();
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
        let byte_count = ENTRY_BYTES + bytes.len();
        self.usage.entry(origin).or_default().add_entry(sequence, byte_count);
        let (hash, has_mweb_part) = row.transaction.compute_node_hash().unzip();
        let entry = Entry {
            digest,
            hash,
            has_mweb_part: has_mweb_part == Some(true),
            update_sequence: sequence,
            spent_outputs: row.transaction.list_spent_outputs(),
            mweb_outputs: row.transaction.list_mweb_outputs(),
            parent_hashes: list_parent_hashes(&row.transaction),
            replacement_sequence: None,
            accepted_loss_count: 0,
            origin,
            charged_origin: origin,
            byte_count,
            expiry_time_s,
            answer: Answer::Unknown,
            is_relayed: origin == Origin::Peer,
            backoff_start: now,
            retry_at: now + FIRST_RETRY_DELAY,
            attempt_state: None,
            checked_state: None,
            mining_block: None,
        };
        self.spenders.extend(entry.spent_outputs.iter().map(|output| (*output, sequence)));
        self.creators.extend(entry.mweb_outputs.iter().map(|output| (*output, sequence)));
        self.children.extend(entry.parent_hashes.iter().map(|hash| (*hash, sequence)));
        self.hashes.extend(entry.hash.map(|hash| (hash, sequence)));
        self.entries.insert(sequence, entry);
        self.sequences.insert(digest, sequence);
        self.next_sequence = self.next_sequence.max(sequence + 1);
    }

    fn remove_entry(&mut self, sequence: u64) -> Option<Entry> {
        let entry = self.entries.remove(&sequence)?;
        self.usage
            .entry(entry.charged_origin)
            .or_default()
            .remove_entry(sequence, entry.byte_count);
        self.sequences.remove(&entry.digest);
        if let Some(hash) = entry.hash {
            self.hashes.remove(&(hash, sequence));
        }
        for output in &entry.spent_outputs {
            self.spenders.remove(&(*output, sequence));
        }
        for hash in &entry.parent_hashes {
            self.children.remove(&(*hash, sequence));
        }
        for output in &entry.mweb_outputs {
            self.creators.remove(&(*output, sequence));
        }
        self.unwritten_changes.delete(TABLE, &sequence.to_be_bytes());
        Some(entry)
    }

    /// Removes an entry that is not final. A later spender of its inputs counts as a replacement.
    fn discard_entry(&mut self, sequence: u64) -> Option<Entry> {
        let entry = self.remove_entry(sequence)?;
        self.discarded_spends.insert_outputs(&entry.spent_outputs);
        self.discarded_spends.insert_outputs(entry.hash.as_slice());
        Some(entry)
    }

    /// Moves the entry `sequence` to the capacity of [`Origin::Client`]. Returns false if that is exhausted.
    fn charge_client_capacity(&mut self, sequence: u64) -> bool {
        let Entry { charged_origin, byte_count, .. } = self.entries[&sequence];
        if charged_origin == Origin::Client {
            return true;
        }
        if !self.reserve_capacity(Origin::Client, byte_count) {
            return false;
        }
        self.usage.entry(charged_origin).or_default().remove_entry(sequence, byte_count);
        self.usage.entry(Origin::Client).or_default().add_entry(sequence, byte_count);
        self.entries.entry(sequence).and_modify(|it| it.charged_origin = Origin::Client);
        true
    }

    /// Restores each [`Entry::charged_origin`], which a row does not record.
    fn charge_stored_ancestors(&mut self) {
        let clients = self.entries.iter().filter(|(_, it)| it.origin == Origin::Client);
        let mut stack = Vec::from_iter(clients.map(|(sequence, _)| *sequence));
        while let Some(sequence) = stack.pop() {
            for parent in Vec::from_iter(self.list_parents(sequence)) {
                let Entry { charged_origin, byte_count, .. } = self.entries[&parent];
                // An eviction would invalidate sequence numbers in `stack`.
                if charged_origin != Origin::Client
                    && self.usage[&Origin::Client].byte_count + byte_count <= CAPACITY_BYTES
                    && self.charge_client_capacity(parent)
                {
                    stack.push(parent);
                }
            }
        }
    }

    /// Moves each entry that no client's transaction depends on any more to the capacity of its own origin.
    /// That origin can exceed [`CAPACITY_BYTES`] until its next insertion.
    fn release_former_ancestors(&mut self) {
        let charged = self.entries.iter().filter(|(_, it)| it.charged_origin != it.origin);
        let mut stack = Vec::from_iter(charged.map(|(sequence, _)| *sequence));
        while let Some(sequence) = stack.pop() {
            let Entry { origin, charged_origin, byte_count, .. } = self.entries[&sequence];
            if charged_origin != origin && !self.is_required_by_client(sequence) {
                self.usage.entry(charged_origin).or_default().remove_entry(sequence, byte_count);
                self.usage.entry(origin).or_default().add_entry(sequence, byte_count);
                self.entries.entry(sequence).and_modify(|it| it.charged_origin = origin);
                stack.extend(self.list_parents(sequence));
            }
        }
    }

    /// Evicts the oldest entries of `origin` until it has capacity for `byte_count`, and returns whether
    /// it has. An ancestor of a client's transaction moves to the capacity of [`Origin::Client`] instead,
    /// from which an entry is evicted only if it is refused, mined, or a peer's that is never due.
    fn reserve_capacity(&mut self, origin: Origin, byte_count: usize) -> bool {
        while let Some(usage) = self.usage.get(&origin)
            && usage.byte_count + byte_count > CAPACITY_BYTES
        {
            let is_evictable = |it: &&u64| {
                let entry = &self.entries[*it];
                origin != Origin::Client
                    || entry.answer == Answer::Refused
                    || entry.mining_block.is_some()
                    || (entry.origin, entry.answer) == (Origin::Peer, Answer::Unknown)
            };
            let candidate_count =
                if origin == Origin::OtherNode { MAX_EVICTION_CANDIDATES } else { 0 };
            let mut candidate_bytes = 0;
            let Some(&sequence) = (usage.sequences.iter().take(candidate_count))
                .take_while(|it| {
                    candidate_bytes += self.entries[*it].byte_count;
                    candidate_bytes <= MAX_EVICTION_CANDIDATE_BYTES
                })
                .find(|it| self.entries[*it].answer == Answer::Accepted)
                .or_else(|| usage.sequences.iter().find(is_evictable))
            else {
                return false;
            };
            let is_ancestor = origin != Origin::Client && self.is_required_by_client(sequence);
            if is_ancestor && self.charge_client_capacity(sequence) {
                continue;
            }
            if is_ancestor || origin >= Origin::DeadBlock {
                let hash = self.entries[&sequence].hash;
                warn!(?origin, ?hash, CAPACITY_BYTES, "evicting the oldest retained transaction");
            }
            self.discard_entry(sequence);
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
        if let (Some(old_entry), Some(entry)) = (old_entry, self.entries.get_mut(&sequence)) {
            match origin {
                // A dead block shows that the transaction has left the mempool.
                Origin::DeadBlock => entry.replacement_sequence = old_entry.replacement_sequence,
                _ => *entry = Entry { origin, charged_origin: origin, expiry_time_s, ..old_entry },
            }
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

    /// Returns the entries with another hash that spend an output which `transaction` spends.
    fn list_conflicts(&self, transaction: &RawTransaction) -> BTreeSet<u64> {
        let hash = transaction.compute_node_hash().map(|(hash, _)| hash);
        let mut conflicts = self.list_spenders(&transaction.list_spent_outputs());
        conflicts.retain(|sequence| self.entries[sequence].hash != hash);
        conflicts
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.next_sequence
    }

    pub(super) fn contains_digest(&self, digest: &Hash) -> bool {
        self.sequences.contains_key(digest)
    }

    /// Removes the conflicts of `transaction`, which the node has returned from its mempool after
    /// `request_sequence`, and returns their number. Returns `None` if one may be newer than that answer.
    fn remove_conflicts(
        &mut self,
        transaction: &RawTransaction,
        request_sequence: u64,
    ) -> Option<usize> {
        let conflicts = self.list_conflicts(transaction);
        let is_newest =
            conflicts.iter().all(|it| self.entries[it].update_sequence < request_sequence);
        is_newest.then(|| conflicts.into_iter().filter_map(|it| self.discard_entry(it)).count())
    }

    /// Returns false for a coinbase, which no other block can have, and for a transaction that a client's
    /// entry has replaced since the start.
    fn may_retain_mined_copy(&self, transaction: &RawTransaction) -> bool {
        let is_discarded = (transaction.compute_node_hash())
            .is_some_and(|(hash, _)| self.discarded_spends.may_contain_any(&[hash]));
        let is_replaced = is_discarded
            && self.list_conflicts(transaction).iter().any(|sequence| {
                let entry = &self.entries[sequence];
                entry.replacement_sequence > Some(*sequence)
                    && self.is_required_by_client(*sequence)
            });
        !is_replaced && !transaction.decode_parts().is_some_and(|(body, _)| body.is_coinbase())
    }

    pub(super) fn add_client_transaction(
        &mut self,
        context: &Context,
        request: ClientTransaction,
    ) -> RetentionResult {
        if request.is_mined && !self.may_retain_mined_copy(&request.transaction) {
            return RetentionResult::Stored { replacement_sequence: None };
        }
        let ClientTransaction { transaction, is_in_mempool, ancestors, request_sequence, .. } =
            request;
        if !is_in_mempool {
            let is_replaced = self.list_conflicts(&transaction).iter().any(|sequence| {
                let entry = &self.entries[sequence];
                entry.answer == Answer::Accepted && entry.update_sequence >= request_sequence
            });
            return if is_replaced { RetentionResult::Replaced } else { RetentionResult::Stale };
        }
        let mut replacement_sequence = None;
        let ancestors = ancestors.into_iter().map(|it| (Queued::new(it), Origin::Mempool));
        for (queued, origin) in ancestors.chain([(Queued::new(transaction), Origin::Client)]) {
            let Some(conflict_count) = self.remove_conflicts(&queued.transaction, request_sequence)
            else {
                return RetentionResult::Stale;
            };
            // This node has not acknowledged an ancestor, so its replacement can be sent elsewhere.
            let keeps_origin = origin != Origin::Client && self.contains_digest(&queued.digest);
            let is_stored = keeps_origin || self.add_transaction(context, origin, &queued);
            if !is_stored || !self.charge_client_capacity(self.sequences[&queued.digest]) {
                return RetentionResult::CapacityExhausted;
            }
            let entry = self.mark_accepted(&queued.digest, conflict_count);
            replacement_sequence =
                replacement_sequence.max(entry.and_then(|it| it.replacement_sequence));
        }
        RetentionResult::Stored { replacement_sequence }
    }

    /// `conflict_count` is the number of entries that the acceptance has removed.
    fn mark_accepted(&mut self, digest: &Hash, conflict_count: usize) -> Option<&mut Entry> {
        let sequence = *self.sequences.get(digest)?;
        if self.entries[&sequence].is_unrestored(self.state) {
            // The node may have refused these for a missing input.
            for descendant in self.list_client_descendants(sequence) {
                let entry = self.entries.get_mut(&descendant)?;
                if descendant != sequence && entry.answer == Answer::Refused {
                    (entry.retry_at, entry.attempt_state) = (Duration::ZERO, None);
                }
            }
        }
        let entry = self.entries.get_mut(&sequence)?;
        (entry.answer, entry.update_sequence) = (Answer::Accepted, self.next_sequence);
        entry.accepted_loss_count = self.request_state.mempool_loss_count;
        if conflict_count > 0
            || (entry.replacement_sequence.is_none()
                && self.discarded_spends.may_contain_any(&entry.spent_outputs))
        {
            entry.replacement_sequence = Some(self.next_sequence);
        }
        self.next_sequence += 1;
        Some(entry)
    }

    pub(super) fn record_request(&mut self) {
        self.request_state = self.state;
    }

    /// Retains `queued`, which the node has returned from its mempool after `request_sequence`, in place
    /// of its conflicts. `origin` applies only to a new entry. Returns false if that answer may be outdated.
    pub(super) fn record_acceptance(
        &mut self,
        context: &Context,
        origin: Origin,
        queued: &Queued,
        request_sequence: u64,
    ) -> bool {
        let Some(conflict_count) = self.remove_conflicts(&queued.transaction, request_sequence)
        else {
            return false;
        };
        if !self.contains_digest(&queued.digest) {
            self.add_transaction(context, origin, queued);
        }
        self.mark_accepted(&queued.digest, conflict_count);
        true
    }

    /// Records that the accepted transaction `digest` needs no submission to be relayed. Returns whether
    /// it has been relayed since its last refusal, and the template will have it relayed again.
    pub(super) fn record_relay(&mut self, digest: &Hash) -> bool {
        let state = self.request_state;
        self.find_entry(digest).is_some_and(|entry| {
            entry.attempt_state.get_or_insert(state);
            mem::replace(&mut entry.is_relayed, true) && !entry.has_mweb_part
        })
    }

    pub(super) fn record_refusal(&mut self, now: Duration, digest: &Hash) {
        let Some(entry) = self.find_entry(digest) else { return };
        entry.is_relayed = false;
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

    /// Continues the scan: removes final and expired entries, and returns the transactions to submit.
    /// The node's tip is that of `mirror`.
    pub(super) fn scan_entries(
        &mut self,
        context: &Context,
        mirror: &Mirror,
    ) -> StoreResult<TransactionQueue> {
        if self.cursor.is_none() && context.now.as_secs() > self.scan_start.as_secs() {
            (self.cursor, self.scan_start) = (Some(0), context.now);
            self.release_former_ancestors();
            if self.tip.is_none() {
                for entry in self.entries.values_mut().filter(|it| it.origin == Origin::OtherNode) {
                    entry.retry_at = context.now + REPLACEMENT_READ_DELAY;
                }
            }
            let tip = mirror.tree.get_tip();
            let has_changed = self.tip.replace(tip) != Some(tip);
            self.state.tip_change_count =
                self.state.tip_change_count.wrapping_add(has_changed.into());
        }
        let (mut due, state, now) = (TransactionQueue::default(), self.state, self.scan_start);
        for _ in 0..MAX_CHECKS_PER_STEP {
            let Some(cursor) = self.cursor.filter(|_| !due.has_full_batch()) else { break };
            let next = (self.entries.range_mut(cursor..)).find(|(_, it)| match it.mining_block {
                Some(block) => {
                    !mirror.tree.is_pivot(block) || block == mirror.tree.get_checkpoint()
                }
                None => it.checked_state != Some(state) || it.is_due(now, state),
            });
            self.cursor = next.as_ref().map(|(sequence, _)| *sequence + 1);
            let Some((&sequence, entry)) = next else { break };
            entry.checked_state = Some(state);
            let block = entry.hash.map_or(Ok(None), |hash| mirror.find_mining_block(&hash))?;
            if mem::replace(&mut entry.mining_block, block).is_some() {
                (entry.backoff_start, entry.retry_at, entry.attempt_state) = (now, now, None);
            }
            if block.is_some() {
                continue;
            }
            if entry.hash.map_or(Ok(false), |hash| is_mined(mirror, &hash))? {
                self.remove_entry(sequence);
            } else if self.is_expired(sequence, context.get_unix_time()) {
                self.discard_entry(sequence);
            } else if let Some(entry) = self.entries.get_mut(&sequence)
                && entry.is_due(now, state)
            {
                entry.record_attempt(now, state);
                let digest = entry.digest;
                due.extend([Queued { digest, transaction: self.load_transaction(sequence)? }]);
            }
        }
        Ok(due)
    }

    /// Neither a client's transaction nor its ancestors expire.
    fn is_expired(&self, sequence: u64, unix_time: Duration) -> bool {
        unix_time.as_secs() >= self.entries[&sequence].expiry_time_s
            && !self.is_required_by_client(sequence)
    }

    fn load_transaction(&mut self, sequence: u64) -> StoreResult<RawTransaction> {
        self.write_changes()?;
        self.read_transaction(sequence)
    }

    fn find_sequence(&self, hash: Hash) -> Option<u64> {
        self.hashes.range((hash, 0)..=(hash, u64::MAX)).next().map(|(_, sequence)| *sequence)
    }

    /// Returns the outputs that the transaction of `search` and its stored, unmined ancestors spend and do
    /// not create, in slices of [`MAX_CHECKED_TRANSACTIONS`] and [`MAX_CHECKED_INPUTS`].
    /// Returns `None` if it is neither retained nor in a stored block.
    pub fn list_required_outputs(
        &self,
        mirror: &Mirror,
        search: AncestorSearch,
    ) -> StoreResult<Option<RequiredOutputs>> {
        let mut side_blocks = SideBlockReader::default();
        let AncestorSearch { unchecked_hashes: mut stack, visited_hashes: mut visited } = search;
        let (mut outputs, mut remaining_count) = (RequiredOutputs::default(), MAX_CHECKED_INPUTS);
        for index in 0..MAX_CHECKED_TRANSACTIONS {
            let Some(hash) = stack.pop() else { break };
            let is_ancestor = visited.contains(&hash);
            // An ancestor that was mined after the previous slice has spent its own inputs.
            if is_ancestor && is_mined(mirror, &hash)? {
                continue;
            }
            let retained =
                self.find_sequence(hash).map(|it| self.read_transaction(it)).transpose()?;
            if retained.is_none() && !side_blocks.has_transaction(mirror, &hash)? && !is_ancestor {
                return Ok(None);
            }
            let Some(transaction) = retained.or_else(|| side_blocks.get_transaction(&hash)) else {
                if index > 0 && side_blocks.is_full() {
                    stack.push(hash);
                    break;
                }
                continue;
            };
            let (body, mweb_part) = transaction
                .decode_parts()
                .ok_or_else(|| StoreError::corrupt_row(TABLE, &hash.0, "it is no transaction"))?;
            if index > 0 && body.input.len() > remaining_count {
                stack.push(hash);
                break;
            }
            let mut parents = Vec::new();
            for input in body.input.iter().take(remaining_count) {
                remaining_count -= 1;
                let OutPoint { txid, vout } = input.previous_output;
                let parent_hash = convert_hash(txid);
                let is_unmined = !is_mined(mirror, &parent_hash)?
                    && (self.find_sequence(parent_hash).is_some()
                        || side_blocks.has_transaction(mirror, &parent_hash)?);
                match is_unmined {
                    true => parents.push(parent_hash),
                    false => outputs.outpoints.push((parent_hash, vout)),
                }
            }
            for output in &transaction.list_spent_outputs()[body.input.len()..] {
                let creator = self.creators.range((*output, 0)..=(*output, u64::MAX)).next();
                if let Some(parent_hash) = creator.and_then(|(_, it)| self.entries[it].hash)
                    && !is_mined(mirror, &parent_hash)?
                {
                    parents.push(parent_hash);
                }
            }
            if mweb_part.is_some() && parents.is_empty() {
                outputs.mweb_transactions.push(transaction);
            }
            stack.extend(parents.into_iter().filter(|parent| visited.insert(*parent)));
        }
        outputs.remaining_search = (!stack.is_empty())
            .then_some(AncestorSearch { unchecked_hashes: stack, visited_hashes: visited });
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

    fn create_retained(transaction: RawTransaction) -> RetainedTransactions {
        let mut retained =
            RetainedTransactions::open(Arc::new(MemoryStore::default()), Duration::ZERO).unwrap();
        let row = Row { origin: Origin::Mempool, expiry_time_s: 1, transaction };
        retained.insert_entry(Duration::ZERO, 0, row.transaction.compute_digest(), &row);
        retained
    }

    #[test]
    fn submission_removes_a_conflict_if_either_transaction_has_an_mweb_part() {
        for (older, vout, newer) in
            [(Some(1), 0, None), (None, 0, Some(1)), (Some(1), 0, Some(2)), (Some(1), 1, Some(1))]
        {
            let mut retained = create_retained(create_transaction(0, 1, older));
            assert_eq!(retained.remove_conflicts(&create_transaction(vout, 2, newer), 1), Some(1));
            assert!(retained.entries.is_empty());
        }
    }

    #[test]
    fn copy_with_the_same_hash_removes_no_transaction() {
        let mut retained = create_retained(create_transaction(0, 1, Some(1)));
        for mweb_byte in [Some(2), None] {
            assert_eq!(retained.remove_conflicts(&create_transaction(0, 1, mweb_byte), 1), Some(0));
        }
    }

    #[test]
    fn answer_removes_no_conflict_that_was_accepted_after_its_request() {
        let [payment, replacement] = [1, 2].map(|amount| create_transaction(0, amount, None));
        let mut retained = create_retained(replacement.clone());
        let request_sequence = retained.get_next_sequence();
        retained.mark_accepted(&replacement.compute_digest(), 0);
        assert_eq!(retained.remove_conflicts(&payment, request_sequence), None);
        assert_eq!(retained.remove_conflicts(&payment, retained.get_next_sequence()), Some(1));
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

    #[test]
    fn full_origin_evicts_no_parent_of_an_acknowledged_payment() {
        let parent = create_transaction(0, 2, None);
        let (mut child, _) = parent.decode_parts().unwrap();
        child.input[0].previous_output.txid = child.compute_txid();
        let mut retained = create_retained(parent.clone());
        let transaction = RawTransaction(serialize(&child).into());
        let row = Row { origin: Origin::Client, expiry_time_s: 1, transaction };
        retained.insert_entry(Duration::ZERO, 1, row.transaction.compute_digest(), &row);
        retained.reserve_capacity(Origin::Mempool, CAPACITY_BYTES);
        assert!(retained.contains_digest(&parent.compute_digest()));
    }

    #[test]
    #[ignore = "reserve_capacity does not distinguish a temporary refusal from a permanent one"]
    fn open_defect_full_client_capacity_evicts_no_refused_payment_without_a_conflict() {
        let mut retained = create_retained(create_transaction(0, 1, None));
        let transaction = create_transaction(1, 1, None);
        let digest = transaction.compute_digest();
        let row = Row { origin: Origin::Client, expiry_time_s: 1, transaction };
        retained.insert_entry(Duration::ZERO, 1, digest, &row);
        retained.record_refusal(Duration::ZERO, &digest);
        retained.reserve_capacity(Origin::Client, CAPACITY_BYTES);
        assert!(retained.contains_digest(&digest));
    }

    /// Adds 200 border transactions of twice the capacity, of which the first `refused_count` are refused.
    fn create_border_backlog(refused_count: u8) -> RetainedTransactions {
        let store = Arc::new(MemoryStore::default());
        let mut retained = RetainedTransactions::open(store, Duration::ZERO).unwrap();
        let transaction = RawTransaction(vec![0; CAPACITY_BYTES / 100].into());
        let row = Row { origin: Origin::OtherNode, expiry_time_s: 0, transaction };
        for index in 0..200 {
            let (digest, sequence) = (Hash([index; 32]), retained.get_next_sequence());
            assert!(retained.reserve_capacity(row.origin, ENTRY_BYTES + row.transaction.0.len()));
            retained.insert_entry(Duration::ZERO, sequence, digest, &row);
            match index < refused_count {
                true => retained.record_refusal(Duration::ZERO, &digest),
                false => _ = retained.mark_accepted(&digest, 0),
            }
        }
        retained
    }

    #[test]
    fn refused_backlog_of_the_border_node_evicts_no_recent_accepted_transaction() {
        let retained = create_border_backlog(120);
        let is_evicted = |index: &u8| !retained.contains_digest(&Hash([*index; 32]));
        assert_eq!((120..200).filter(is_evicted).count(), 0);
    }

    #[test]
    fn accepted_backlog_of_the_border_node_evicts_no_older_refused_transaction() {
        let retained = create_border_backlog(1);
        let is_retained = [0, 1, 199].map(|index| retained.contains_digest(&Hash([index; 32])));
        assert_eq!(is_retained, [true, false, true]);
    }
}
