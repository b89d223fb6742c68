//! The watched addresses. The database holds them as a log of changes, which all instances share.

use std::{collections::HashMap, mem, time::UNIX_EPOCH};

use anyhow::{Result, ensure};
use pawl_api::Deposit;
use pawl_certificate::{Address, Hash, hash_value};

use crate::{
    address_file::AddressFile,
    automatic_rescan::record_additions,
    backdated_senders::BackdatedAdditions,
    state::{AddressLogPosition, State},
    store::{RESTORE_ADVICE, Store},
};

/// Returns whether any entry that stands for the sender of `transfer` satisfies `predicate`.
pub(crate) fn has_sender(transfer: &Deposit, predicate: impl Fn(&Address) -> bool) -> bool {
    pawl_bitcoin::list_senders(&transfer.receipt).iter().any(predicate)
}

/// Adds `address` to the set with `digest`, or removes it.
fn toggle_address(digest: Hash, address: &Address) -> Hash {
    let hash = hash_value("pawl/address-set", address);
    Hash(std::array::from_fn(|index| digest.0[index] ^ hash.0[index]))
}

fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// A row of the log, and the height from which it applies.
#[derive(Clone, Copy, Default)]
struct LogEntry {
    id: i64,
    first_height: u64,
}

impl LogEntry {
    /// Returns whether it applies at the checkpoint at `height` of the chain of `state`.
    fn applies_at(&self, height: u64, state: &State) -> bool {
        self.id <= state.previous_chain_last_change_id || self.first_height <= height
    }
}

/// A file only adds addresses, so one that is truncated or outdated cannot hide a deposit.
pub(crate) struct WatchList {
    pub file: AddressFile,
    /// The result of the log up to `position`, with the addition of each address.
    addresses: HashMap<Address, LogEntry>,
    /// The last addition and removal of each removed address.
    removals: HashMap<Address, [LogEntry; 2]>,
    position: AddressLogPosition,
    /// The digest of the keys of `addresses`.
    set_digest: Hash,
    /// The number of watched addresses that the file lacked at the last report.
    unlisted_count: usize,
    /// The latest Unix time at which the database can have been restored.
    restore_time_ms: u64,
    /// The height from which the first row of the log applies.
    first_height: u64,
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
        }
    }

    pub fn contains(&self, address: &Address) -> bool {
        self.addresses.contains_key(address)
    }

    /// Returns whether `address` is watched because of the row `change_id` of the log, or a later one.
    pub fn is_added_since(&self, address: &Address, change_id: i64) -> bool {
        self.addresses.get(address).is_some_and(|addition| addition.id >= change_id)
    }

    /// Returns whether `address` was removed only after the checkpoint at `height` of the chain of `state`.
    pub fn is_removed_after(&self, address: &Address, height: u64, state: &State) -> bool {
        self.removals.get(address).is_some_and(|[_, removal]| !removal.applies_at(height, state))
    }

    /// Returns whether `address` was watched when that checkpoint was first scanned.
    pub fn was_watched_at(&self, address: &Address, height: u64, state: &State) -> bool {
        let applies = |entry: &LogEntry| entry.applies_at(height, state);
        let period = self.removals.get(address);
        self.addresses.get(address).is_some_and(applies)
            || period.is_some_and(|[addition, removal]| applies(addition) && !applies(removal))
    }

    /// Returns whether `transfer` is from a pruned address that is not known to have been watched then.
    pub fn has_uncertain_sender(&self, transfer: &Deposit, state: &State) -> bool {
        let height = transfer.checkpoint_height;
        has_sender(transfer, |it| self.removals.contains_key(it))
            && !has_sender(transfer, |it| {
                self.contains(it) || self.was_watched_at(it, height, state)
            })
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
                    self.first_height = change.first_height;
                }
                self.position.append_change(&change);
                let entry = LogEntry { id: change.id, first_height: change.first_height };
                if change.is_added != self.contains(&change.address) {
                    self.set_digest = toggle_address(self.set_digest, &change.address);
                }
                if change.is_added {
                    self.addresses.insert(change.address, entry);
                } else {
                    let addition = self.addresses.remove(&change.address).unwrap_or_default();
                    self.removals.insert(change.address, [addition, entry]);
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
            if state.has_history() {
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
        if unlisted_count > mem::replace(&mut self.unlisted_count, unlisted_count) {
            tracing::warn!(
                unlisted_count,
                "addresses that the file lacks stay watched; --prune-addresses removes them"
            );
        }
    }

    pub fn remove_unlisted_addresses(
        &mut self,
        store: &mut Store,
        state: &mut State,
    ) -> Result<()> {
        let unlisted = self.addresses.keys().filter(|address| !self.file.contains(address));
        self.append_changes(store, state, unlisted.copied().collect(), false)
    }
}
