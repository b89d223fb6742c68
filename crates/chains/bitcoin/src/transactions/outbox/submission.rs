//! Decides when each row is submitted (rule O4).

use std::{cmp::Reverse, mem, time::Duration};

use pawl_certificate::Hash;
use pawl_store::{Batch, StoreResult};
use tracing::warn;

use super::{CAPACITY_BYTES, CopyKind, Entry, Header, MAX_READS_PER_STEP, Origin, Outbox};
use crate::{
    RawTransaction,
    transactions::{
        decoded::DecodedTransaction,
        queue::{Queued, TransactionQueue},
    },
};

const SELECTION_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SELECTED_COUNT: usize = 1 << 14;
/// The retries of all rows in one second, without the accepted ones. A row counts once more per
/// [`RETRY_UNIT_BYTES`].
pub(super) const RETRIES_PER_SECOND: usize = 512;
const RETRY_UNIT_BYTES: usize = 4 << 10;
/// The interval between attempts is at most the time since the first divided by this.
const BACKOFF_DIVISOR: u64 = 4;
pub(super) const MAX_ACKNOWLEDGED_INTERVAL_S: u64 = 8;
pub(super) const MAX_INTERVAL_S: u64 = 512;

/// What is known of a row at the enforcing node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    /// The next listing of the mempool decides.
    #[default]
    Unlisted,
    Missing,
    Accepted,
    Refused,
    /// The reading of its block makes it [`Self::Missing`] if that leaves the pivot chain.
    Mined,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Schedule {
    pub state: State,
    /// Whether it has entered since the start of the process, and has never been submitted.
    is_new: bool,
    /// The times in seconds of the first and the last attempt since the mempool had it.
    attempt_times_s: Option<(u64, u64)>,
    retry_time_s: u64,
    /// The copy with which the next attempt starts, if the last one did not fit all into its batch.
    next_copy_index: usize,
    /// Whether the node has lacked an input at each attempt since some time, without a reorg.
    lacks_input: bool,
    /// The tip's height at the second of those. At the first, the node may have had an unread block.
    missing_input_height: Option<u64>,
}

/// The rows to submit next.
#[derive(Default)]
pub(super) struct Selection {
    /// The next one is last.
    hashes: Vec<Hash>,
    /// The rows in whose turn the last batch had a refused conflict with priority. They follow its answer.
    deferred_hashes: Vec<Hash>,
    select_at: Duration,
    /// What remains of [`RETRIES_PER_SECOND`] in the second `budget_time_s`.
    retry_budget: usize,
    budget_time_s: Option<u64>,
}

impl Schedule {
    pub fn create_due() -> Self {
        Self { state: State::Missing, is_new: true, ..Self::default() }
    }

    fn make_due(&mut self) {
        *self = Self { state: State::Missing, is_new: self.is_new, ..Self::default() };
    }

    /// Attempts are at multiples of a power of two, so a child's coincide with those of its parent.
    fn record_attempt(&mut self, now_s: u64, origin: Origin) {
        let first_time_s = self.attempt_times_s.map_or(now_s, |(time_s, _)| time_s);
        let max_interval_s =
            if origin.is_acknowledged() { MAX_ACKNOWLEDGED_INTERVAL_S } else { MAX_INTERVAL_S };
        let interval_s =
            1 << ((now_s - first_time_s) / BACKOFF_DIVISOR).clamp(1, max_interval_s).ilog2();
        self.retry_time_s = (now_s + 1).next_multiple_of(interval_s);
        (self.attempt_times_s, self.is_new) = (Some((first_time_s, now_s)), false);
    }

    /// Returns the wait since the last attempt, relative to the time for which the attempts have failed. So an
    /// old backlog delays no recent row, and every row gets its turn. `None` if no retry is due.
    fn compute_retry_urgency(&self, now_s: u64) -> Option<u64> {
        let (first_time_s, last_time_s) = self.attempt_times_s?;
        Some(((now_s - last_time_s + 1) << 24) / (last_time_s - first_time_s + 1))
    }
}

impl Entry {
    fn count_retry_units(&self) -> usize {
        self.schedule.attempt_times_s.map_or(0, |_| 1 + self.byte_count / RETRY_UNIT_BYTES)
    }
}

/// Keeps the `count` least of `items`, in any order.
fn keep_least<T: Ord>(items: &mut Vec<T>, count: usize) {
    if items.len() > count {
        items.select_nth_unstable(count);
        items.truncate(count);
    }
}

impl Outbox {
    /// Returns whether `transaction` waits for an acknowledged conflict that has priority (rule O4).
    pub fn is_withheld(&self, transaction: &RawTransaction) -> StoreResult<bool> {
        let has_acknowledged_rows = self.get_acknowledged_bytes() > 0;
        let decoded = has_acknowledged_rows.then(|| DecodedTransaction::decode(transaction));
        let Some(decoded) = decoded.flatten() else { return Ok(false) };
        let own_rank = self.entries.get(&decoded.hash).map(|entry| entry.header.rank);
        let has_priority = |other: &Entry| match (other.header.rank, own_rank) {
            ((origin, _), _) if !origin.is_acknowledged() => false,
            ((_, sequence), Some((origin, own_sequence))) => {
                other.schedule.state != State::Refused
                    && (!origin.is_acknowledged() || own_sequence < sequence)
            }
            // Once the mempool has that conflict, the node decides whether a relayed one replaces it.
            (_, None) => matches!(other.schedule.state, State::Unlisted | State::Missing),
        };
        for input in decoded.iter_inputs() {
            let spenders = self.load_spenders(&input)?;
            if spenders.iter().filter_map(|it| self.entries.get(it)).any(has_priority) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the newest acknowledged conflict that has priority over the row of `transaction` if the node accepts it.
    fn find_newest_conflict(&self, transaction: &DecodedTransaction) -> StoreResult<Option<Hash>> {
        let get_sequence = |hash: &Hash| {
            let (origin, sequence) = self.entries.get(hash)?.header.rank;
            origin.is_acknowledged().then_some(sequence)
        };
        let spenders = self.list_spenders(transaction.iter_inputs())?.into_iter();
        let newer = spenders.filter(|it| get_sequence(it) > get_sequence(&transaction.hash));
        Ok(newer.max_by_key(get_sequence))
    }

    /// Records that the enforcing node's mempool has returned `transaction` for `hash`.
    pub fn record_acceptance(
        &mut self,
        hash: &Hash,
        transaction: &RawTransaction,
    ) -> StoreResult<()> {
        let Some(entry) = self.entries.get(hash) else { return Ok(()) };
        let (header, was_refused) = (entry.header, entry.schedule.state == State::Refused);
        if was_refused {
            self.selection.retry_budget += entry.count_retry_units();
            self.request_selection();
            // Its children were refused with it.
            for child in self.list_spenders(self.load_row(hash)?.1.iter_outputs())? {
                let entry =
                    self.entries.get_mut(&child).filter(|it| it.schedule.state == State::Refused);
                entry.into_iter().for_each(|it| it.schedule.make_due());
            }
        }
        if header.kind != CopyKind::Verified {
            let terms = (header.rank.0, header.expiry_time_ms);
            self.store_transaction(terms, CopyKind::Verified, transaction.clone())?;
        }
        let schedule = Schedule { state: State::Accepted, ..Schedule::default() };
        self.entries.entry(*hash).and_modify(|entry| entry.schedule = schedule);
        Ok(())
    }

    /// Has the row of `hash` submitted without a wait for its backoff, unless it is mined.
    pub fn make_due(&mut self, hash: Hash) {
        self.entries.entry(hash).and_modify(|entry| entry.schedule.make_due());
    }

    /// `missing_input_height` is the tip's height if the node lacks an input. Returns a height up to which the chain
    /// has the cause of that.
    pub fn record_refusal(&mut self, hash: Hash, missing_input_height: Option<u64>) -> Option<u64> {
        let schedule = &mut self.entries.get_mut(&hash)?.schedule;
        schedule.state = State::Refused;
        let had_lacked_input =
            mem::replace(&mut schedule.lacks_input, missing_input_height.is_some());
        schedule.missing_input_height = (missing_input_height.filter(|_| had_lacked_input))
            .map(|height| schedule.missing_input_height.unwrap_or(height));
        schedule.missing_input_height
    }

    /// Handles a row one of whose inputs the node has lacked since a block that is now final and indexed.
    ///
    /// If only unchecked blocks have supplied it, and all its parents are unknown, those blocks are invalid: they
    /// spend an output that never existed, or was spent before the anchor. If it has an unproven conflict, it
    /// may never end, and any client can create such rows for one fee. So they cannot fill their origin.
    pub fn remove_orphan(
        &mut self,
        hash: &Hash,
        is_mined: impl Fn(&Hash) -> StoreResult<bool>,
    ) -> StoreResult<()> {
        let Some((_, decoded)) = self.check_row(hash)? else { return Ok(()) };
        let Header { rank: (origin, _), kind, .. } = self.entries[hash].header;
        if origin.is_acknowledged()
            && self.is_half_full(origin)
            && let Some(conflict) = self.conflicts.find_unproven_conflict(&decoded)?
        {
            let hashes = [self.list_spenders(decoded.iter_outputs())?, vec![*hash]].concat();
            self.conflicts.add_unproven_conflict(&hashes, conflict)?;
            warn!(%hash, %conflict, "the outbox is half full, so an MWEB payment without its input is no longer submitted");
            return self.remove_row(hash, Batch::default());
        }
        if kind != CopyKind::Unverified || origin.is_acknowledged() {
            return Ok(());
        }
        for parent in decoded.iter_parent_hashes() {
            if self.contains(&parent) || is_mined(&parent)? {
                return Ok(());
            }
        }
        self.remove_row(hash, Batch::default())
    }

    /// The mempool may have lost any row, or a conflict that has kept an acknowledged one out.
    pub fn record_mempool_loss(&mut self) {
        for Entry { schedule, header, .. } in self.entries.values_mut() {
            // A conflict can have moved to a later block.
            (schedule.lacks_input, schedule.missing_input_height) = (false, None);
            if let (State::Accepted, _) | (State::Refused, true) =
                (schedule.state, header.rank.0.is_acknowledged())
            {
                (schedule.state, schedule.retry_time_s) = (State::Unlisted, 0);
            }
        }
    }

    pub fn record_listing(&mut self, is_listed: impl Fn(&Hash) -> bool) {
        for (hash, Entry { schedule, .. }) in &mut self.entries {
            match (schedule.state, is_listed(hash)) {
                (_, true) => *schedule = Schedule { state: State::Accepted, ..Schedule::default() },
                (State::Unlisted | State::Accepted, _) => schedule.state = State::Missing,
                _ => {}
            }
        }
        self.selection.select_at = Duration::ZERO;
    }

    /// Has the rows that have become due submitted without a wait for [`SELECTION_INTERVAL`]. A selection reads
    /// every entry, so an unfinished one is not repeated.
    pub fn request_selection(&mut self) {
        if !self.has_due_rows() {
            self.selection.select_at = Duration::ZERO;
        }
    }

    pub fn has_due_rows(&self) -> bool {
        !self.selection.hashes.is_empty() || !self.selection.deferred_hashes.is_empty()
    }

    fn is_half_full(&self, origin: Origin) -> bool {
        self.used_bytes[origin as usize] >= CAPACITY_BYTES / 2
    }

    /// A displaced row stays while it takes nobody's space. Any other is a cache of a mempool, or unvalidated.
    fn is_expired(&self, entry: &Entry, time_ms: u64) -> bool {
        let origin = entry.header.rank.0;
        let is_kept =
            matches!(origin, Origin::Displaced | Origin::BorderFork) && !self.is_half_full(origin);
        time_ms >= entry.header.expiry_time_ms && !is_kept
    }

    fn select_due_rows(&mut self, now: Duration, time_ms: u64, tip_height: u64) {
        let (now_s, mut first_attempts, mut retries) = (now.as_secs(), Vec::new(), Vec::new());
        for (hash, entry @ Entry { schedule, header, .. }) in &self.entries {
            let is_due = matches!(schedule.state, State::Missing | State::Refused)
                && now_s >= schedule.retry_time_s
                && (tip_height >= header.min_tip_height || self.is_expired(entry, time_ms));
            let (origin, sequence) = header.rank;
            let rank = (origin.get_priority(), sequence);
            match schedule.compute_retry_urgency(now_s) {
                _ if !is_due => {}
                None => {
                    first_attempts.push((!origin.is_acknowledged(), !schedule.is_new, rank, *hash))
                }
                Some(urgency) => retries.push((Reverse(urgency), rank, *hash)),
            }
        }
        keep_least(&mut first_attempts, MAX_SELECTED_COUNT);
        first_attempts.sort_unstable();
        keep_least(&mut retries, self.selection.retry_budget);
        retries.sort_unstable_by_key(|(_, rank, _)| *rank);
        let hashes =
            first_attempts.into_iter().map(|it| it.3).chain(retries.into_iter().map(|it| it.2));
        self.selection.hashes = hashes.rev().collect();
        self.selection.select_at = now + SELECTION_INTERVAL;
    }

    /// Returns the next copies to submit, each with its hash, and removes those that have expired at the certified `time_ms`.
    pub fn take_due_rows(
        &mut self,
        (now, time_ms): (Duration, u64),
        tip_height: u64,
        is_mined: impl Fn(&Hash) -> StoreResult<bool>,
    ) -> StoreResult<(Vec<Hash>, Vec<RawTransaction>)> {
        if self.selection.budget_time_s.replace(now.as_secs()) != Some(now.as_secs()) {
            self.selection.retry_budget = RETRIES_PER_SECOND;
        }
        if now >= self.selection.select_at {
            self.select_due_rows(now, time_ms, tip_height);
        }
        let (mut hashes, mut batch) = (Vec::new(), TransactionQueue::default());
        while let Some(hash) = self.selection.deferred_hashes.pop_if(|_| !batch.has_full_batch()) {
            if let Some((copies, _)) = self.check_row(&hash)?
                && !self.is_withheld(&copies[0])?
            {
                self.add_copies(hash, &copies, (&mut hashes, &mut batch));
            }
        }
        for _ in 0..MAX_READS_PER_STEP {
            let Some(hash) = self.selection.hashes.pop_if(|_| !batch.has_full_batch()) else {
                break;
            };
            let (entry, budget) = (self.entries.get_mut(&hash), &mut self.selection.retry_budget);
            let entry = entry.filter(|it| {
                it.schedule.state != State::Accepted && (*budget > 0 || it.count_retry_units() == 0)
            });
            let Some(entry) = entry else { continue };
            *budget = budget.saturating_sub(entry.count_retry_units());
            entry.schedule.record_attempt(now.as_secs(), entry.header.rank.0);
            if is_mined(&hash)? {
                entry.schedule.state = State::Mined;
                continue;
            }
            let Some((copies, decoded)) = self.check_row(&hash)? else { continue };
            // Children expire first, so no ancestor of an acknowledged row does.
            if self.is_expired(&self.entries[&hash], time_ms)
                && self.list_spenders(decoded.iter_outputs())?.is_empty()
            {
                let origin = self.entries[&hash].header.rank.0;
                warn!(%hash, ?origin, "an unmined transaction of the outbox has expired");
                self.remove_row(&hash, Batch::default())?;
                continue;
            }
            if self.is_withheld(&copies[0])? {
                continue;
            }
            if let Some(conflict) = self.find_newest_conflict(&decoded)? {
                // The cause of the conflict's last refusal, such as a full mempool, may have ended.
                self.selection.deferred_hashes.push(hash);
                let budget = &mut self.selection.retry_budget;
                if !hashes.contains(&conflict) {
                    *budget = budget.saturating_sub(self.entries[&conflict].count_retry_units());
                    let (copies, _) = self.load_row(&conflict)?;
                    self.add_copies(conflict, &copies, (&mut hashes, &mut batch));
                }
            } else if !hashes.contains(&hash) {
                self.add_copies(hash, &copies, (&mut hashes, &mut batch));
            }
        }
        Ok((hashes, batch.into_transactions()))
    }

    /// Adds the next `copies` of the row of `hash` to `batch`, and `hash` to `hashes` for each.
    fn add_copies(
        &mut self,
        hash: Hash,
        copies: &[RawTransaction],
        (hashes, batch): (&mut Vec<Hash>, &mut TransactionQueue),
    ) {
        let index = &mut self.entries.get_mut(&hash).expect("it is due").schedule.next_copy_index;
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
