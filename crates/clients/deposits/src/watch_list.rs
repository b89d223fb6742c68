//! The watched addresses. The database holds them as a log of changes, which all instances share.

use std::{collections::HashMap, mem, time::UNIX_EPOCH};

use anyhow::{Result, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, Hash, hash_value};

use crate::{
    address_file::AddressFile,
    automatic_rescan::record_additions,
    backdated_senders::BackdatedAdditions,
    pruning::PendingPruning,
    state::{AddressLogPosition, ChangeIds, State},
    store::{RESTORE_ADVICE, Store},
};

/// Returns whether any entry that stands for the sender of `transfer` satisfies `predicate`.
pub(crate) fn has_sender(transfer: &Deposit, predicate: impl Fn(&Address) -> bool) -> bool {
    pawl_bitcoin_types::list_senders(&transfer.receipt).iter().any(predicate)
}

/// Adds `address` to the set with `digest`, or removes it.
fn toggle_address(digest: Hash, address: &Address) -> Hash {
    let hash = hash_value("pawl/address-set", address);
    Hash(std::array::from_fn(|index| digest.0[index] ^ hash.0[index]))
}

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A checkpoint, relative to the log.
#[derive(Clone, Copy)]
pub(crate) struct LogPosition {
    pub change_ids: ChangeIds,
    pub height: u64,
}

impl LogPosition {
    /// Follows every row.
    pub const END: Self =
        Self { change_ids: ChangeIds { previous_id: i64::MAX, last_id: i64::MAX }, height: 0 };
}

/// A row of the log, and the height from which it applies. That is 0 for the first list, which also
/// applies to all that was scanned before the log began.
#[derive(Clone, Copy, Default)]
struct LogEntry {
    id: i64,
    first_height: u64,
}

impl LogEntry {
    fn applies_at(&self, LogPosition { change_ids, height }: LogPosition) -> bool {
        self.first_height == 0
            || self.id <= change_ids.previous_id
            || (self.id <= change_ids.last_id && self.first_height <= height)
    }
}

/// A file only adds addresses, so one that is truncated or outdated cannot hide a deposit.
pub(crate) struct WatchList {
    pub file: AddressFile,
    /// The result of the log up to `position`, with the addition of each address.
    addresses: HashMap<Address, LogEntry>,
    /// Each addition that a removal has followed, with that removal, oldest first.
    removals: HashMap<Address, Vec<[LogEntry; 2]>>,
    pending_pruning: Option<PendingPruning>,
    position: AddressLogPosition,
    /// The digest of the keys of `addresses`.
    set_digest: Hash,
    /// The number of watched addresses that the file lacked at the last report.
    unlisted_count: usize,
    /// The latest Unix time at which the database can have been restored.
    restore_time_ms: u64,
    /// The height from which the first row of the log applies.
    first_height: u64,
    /// Whether each row up to `position` is an addition at `first_height`.
    is_in_first_list: bool,
}

impl WatchList {
    pub fn new(file: AddressFile) -> Self {
        let position = AddressLogPosition::START;
        Self {
            file,
            addresses: HashMap::new(),
            removals: HashMap::new(),
            position,
            set_digest: Hash::ZERO,
            unlisted_count: 0,
            restore_time_ms: get_unix_time_ms(),
            first_height: 0,
            is_in_first_list: true,
            pending_pruning: None,
        }
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains_key(address)
    }

    /// Returns whether `address` is watched because of the row `change_id` of the log, or a later one.
    pub fn is_added_since(&self, address: &Address, change_id: i64) -> bool {
        self.addresses.get(address).is_some_and(|addition| addition.id >= change_id)
    }

    /// Yields each addition of `address` and the removal that followed it, oldest first.
    fn iter_periods(
        &self,
        address: &Address,
    ) -> impl Iterator<Item = (LogEntry, Option<LogEntry>)> {
        let periods = self.removals.get(address).into_iter().flatten();
        let current_period = self.addresses.get(address).map(|addition| (*addition, None));
        periods.map(|[addition, removal]| (*addition, Some(*removal))).chain(current_period)
    }

    /// Returns the first addition of `address` whose removal does not apply at `position`.
    fn find_addition(&self, address: &Address, position: LogPosition) -> Option<LogEntry> {
        self.iter_periods(address)
            .find(|(_, removal)| removal.is_none_or(|it| !it.applies_at(position)))
            .map(|(addition, _)| addition)
    }

    /// Returns whether `address` was watched at `position` or earlier.
    pub fn was_added_by(&self, address: &Address, position: LogPosition) -> bool {
        self.iter_periods(address).any(|(addition, _)| addition.applies_at(position))
    }

    /// Returns whether `address` was watched when the checkpoint at `position` was first scanned.
    pub fn was_watched_at(&self, address: &Address, position: LogPosition) -> bool {
        self.find_addition(address, position).is_some_and(|it| it.applies_at(position))
    }

    /// Returns the first position from `position` on at which `address` was watched.
    pub fn find_first_coverage(
        &self,
        address: &Address,
        position: LogPosition,
        state: &State,
    ) -> Option<LogPosition> {
        let addition @ LogEntry { id, first_height } = self.find_addition(address, position)?;
        let change_ids = ChangeIds { previous_id: id, last_id: state.find_last_change_id(id) };
        Some(match addition.applies_at(position) {
            true => position,
            false => LogPosition { change_ids, height: first_height },
        })
    }

    /// Returns whether the log has a removal of `address`, even if an addition follows it.
    pub fn was_removed(&self, address: &Address) -> bool {
        self.removals.contains_key(address)
    }

    pub fn awaits_removal(&self, address: &Address) -> bool {
        self.pending_pruning.as_ref().is_some_and(|it| it.addresses.contains(address))
            && !self.file.contains(address)
    }

    /// Returns the height after which a pending pruning applies at the latest.
    pub fn get_pruning_height(&self) -> Option<u64> {
        self.pending_pruning.as_ref().map(|it| it.last_height)
    }

    pub fn get_restore_time_ms(&self) -> u64 {
        self.restore_time_ms
    }

    pub fn count_addresses(&self) -> usize {
        self.addresses.len()
    }

    /// Applies the rest of the log. Returns the addresses that it removes and the file lists.
    fn read_log(&mut self, store: &mut Store) -> Result<Vec<Address>> {
        let mut removed = Vec::new();
        loop {
            let changes = store.load_address_changes(self.position.last_id)?;
            if changes.is_empty() {
                return Ok(removed);
            }
            for change in changes {
                if self.position.last_id == 0 {
                    (self.first_height, self.is_in_first_list) = (change.first_height, true);
                }
                self.is_in_first_list &=
                    change.is_added && change.first_height == self.first_height;
                self.position.append_change(&change);
                let first_height = if self.is_in_first_list { 0 } else { change.first_height };
                let entry = LogEntry { id: change.id, first_height };
                if change.is_added != self.contains(&change.address) {
                    self.set_digest = toggle_address(self.set_digest, &change.address);
                }
                if change.is_added {
                    self.addresses.insert(change.address, entry);
                } else {
                    let addition = self.addresses.remove(&change.address).unwrap_or_default();
                    self.removals.entry(change.address).or_default().push([addition, entry]);
                    removed.extend(self.file.contains(&change.address).then_some(change.address));
                }
            }
        }
    }

    /// Binds `state` to a log that may have lost rows, if the file restores the watched addresses or
    /// `accepted_count` is the number of absent ids.
    pub fn repair_log(
        &mut self,
        store: &mut Store,
        state: &mut State,
        accepted_count: Option<u64>,
    ) -> Result<()> {
        let (expected, mut position) = (state.address_log, AddressLogPosition::START);
        while position.last_id < expected.last_id
            && let changes @ [_, ..] = &store.load_address_changes(position.last_id)?[..]
        {
            for change in changes {
                if position.last_id < expected.last_id {
                    position.append_change(change);
                }
            }
        }
        self.accept_log(store, state)?;
        let unlogged = self.file.iter_addresses().filter(|address| !self.contains(address));
        let is_restored =
            state.address_set_digest == Some(unlogged.fold(self.set_digest, toggle_address));
        let count =
            expected.last_id as u64 - store.count_rows("pawl_address_changes", expected.last_id)?;
        ensure!(
            position == expected || is_restored || accepted_count == Some(count),
            "pawl_address_changes has lost or changed rows, and the address file does not restore exactly the watched addresses; \
             restore a complete backup, or list every address and add --accept-missing-rows {count}"
        );
        state.has_unlogged_scans |= position != expected;
        Ok(())
    }

    /// Binds `state` to the log as it is stored.
    fn accept_log(&mut self, store: &mut Store, state: &mut State) -> Result<()> {
        self.read_log(store)?;
        state.address_log = self.position;
        Ok(())
    }

    fn append_changes(
        &mut self,
        store: &mut Store,
        state: &mut State,
        mut addresses: Vec<Address>,
        is_added: bool,
    ) -> Result<()> {
        if addresses.is_empty() {
            return Ok(());
        }
        addresses.sort_unstable();
        addresses.dedup();
        let (address_count, first_height) = (addresses.len(), state.cursor.checkpoint_height + 1);
        store.insert_address_changes(&addresses, is_added, first_height)?;
        tracing::info!(address_count, is_added, first_height, "the watched addresses change");
        self.accept_log(store, state)
    }

    /// Reads the changes of other instances, and stores the file's new addresses.
    pub fn update_addresses(&mut self, store: &mut Store, state: &mut State) -> Result<()> {
        ensure!(
            !state.watches_all_addresses,
            "the database credits all addresses, so an address file would skip deposits; pass --all-addresses, or --prune-addresses to credit only the file's"
        );
        let mut added = self.file.take_new_addresses();
        let mut last_time_ms = self.file.get_change_time_ms().min(self.restore_time_ms);
        if self.position != state.address_log {
            added.extend(self.read_log(store)?);
        }
        if self.position != state.address_log {
            // A restore has shortened the log, so the addresses that it lost are added again.
            added.extend(mem::take(&mut self.addresses).into_keys());
            self.restore_time_ms = get_unix_time_ms();
            last_time_ms = self.restore_time_ms;
            self.position = AddressLogPosition::START;
            self.set_digest = Hash::ZERO;
            self.removals.clear();
            self.read_log(store)?;
            ensure!(
                self.position == state.address_log,
                "pawl_address_changes does not match the cursor: {RESTORE_ADVICE}"
            );
        }
        let texts =
            added.iter().filter_map(|address| Some((*address, self.file.get_text(address)?)));
        store.insert_address_texts(&Vec::from_iter(texts))?;
        added.retain(|address| !self.contains(address));
        state.first_listed_height = if state.has_history() { 0 } else { self.first_height };
        // The first list of a new database applies to all that it scans.
        let is_first_list = self.position.last_id == 0
            && state.cursor.checkpoint_height < state.first_height
            && !state.has_history();
        if !added.is_empty() && !is_first_list {
            let (first_change_id, earlier) = (self.position.last_id + 1, state.backdated_additions);
            record_additions(state, first_change_id);
            state.backdated_additions = Some(BackdatedAdditions {
                first_change_id: earlier.map_or(first_change_id, |it| it.first_change_id),
                last_time_ms: earlier.map_or(0, |it| it.last_time_ms).max(last_time_ms),
                last_height: None,
            });
            if state.has_previous_network() {
                tracing::warn!(
                    "deposits to the added addresses from before the anchor get no row; book them from your wallet"
                );
            } else if state.has_history() {
                tracing::warn!(
                    "deposits to the added addresses from before the recovery need --rescan and --recovery-history"
                );
            }
        }
        self.append_changes(store, state, added, true)?;
        state.address_set_digest = Some(self.set_digest);
        Ok(())
    }

    /// Warns if the file lacks more watched addresses than before. Call it after an update.
    pub fn report_unlisted_addresses(&mut self) {
        let unlisted_count = self.addresses.len() - self.file.count_addresses();
        if unlisted_count > mem::replace(&mut self.unlisted_count, unlisted_count)
            && self.pending_pruning.is_none()
        {
            tracing::warn!(
                unlisted_count,
                "addresses that the file lacks stay watched; --prune-addresses removes them"
            );
        }
    }

    /// Schedules the removal of the addresses that the file lacks, after the checkpoint at `last_height`.
    pub fn schedule_pruning(&mut self, last_height: u64, state: &State) {
        let unlisted = self.addresses.keys().filter(|address| !self.file.contains(address));
        let change_ids = [
            state.rescan.and_then(|it| it.first_change_id),
            state.first_unscanned_change_id,
            state.first_deferred_change_id,
        ];
        if let Some(change_id) = change_ids.into_iter().flatten().min() {
            for address in unlisted.clone().filter(|it| self.is_added_since(it, change_id)) {
                tracing::warn!(
                    %address,
                    "--prune-addresses cancels the pending automatic rescan of this address; if it is yours, list it \
                     again to credit its earlier deposits"
                );
            }
        }
        let (addresses, time_ms) = (unlisted.copied().collect(), get_unix_time_ms());
        self.pending_pruning = Some(PendingPruning { addresses, last_height, time_ms })
            .filter(|it| !it.addresses.is_empty());
    }

    /// Applies the scheduled pruning if it is due. `time_ms` is the cursor's certified time, or 0.
    pub fn remove_unlisted_addresses(
        &mut self,
        store: &mut Store,
        state: &mut State,
        time_ms: u64,
    ) -> Result<()> {
        let height = state.cursor.checkpoint_height;
        let Some(pruning) = self.pending_pruning.take_if(|it| it.is_due(height, time_ms)) else {
            return Ok(());
        };
        let mut addresses = Vec::from_iter(pruning.addresses);
        addresses.retain(|address| self.contains(address) && !self.file.contains(address));
        self.unlisted_count = self.unlisted_count.saturating_sub(addresses.len());
        self.append_changes(store, state, addresses, false)?;
        state.address_set_digest = Some(self.set_digest);
        Ok(())
    }
}
