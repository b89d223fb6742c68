//! How far each descriptor of a database is registered. The state has this, so instances share it, and a
//! restore moves it back together with the cursor.
//!
//! An index is *used* once a transfer pays it, or the exchange registers its address. Invariants:
//!
//! 1. A checkpoint is scanned only while each descriptor is registered for its lookahead beyond every index that
//!    is used up to and including that checkpoint. So after a descriptor is added, the checkpoints that have a
//!    source are scanned in order.
//! 2. Each registered index is looked for in every checkpoint from its descriptor's first position. New indexes
//!    therefore cause a backfill, and are registered with a reserve, so that few deposits need any.

use std::cmp::Reverse;

use anyhow::{Context, Result, ensure};
use pawl_bitcoin_types::Network;
use pawl_certificate::Address;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    Role, WalletDescriptor,
    descriptor::INDEX_COUNT,
    position::Position,
    registry::{Derivation, REGISTRATION_CHUNK_SIZE, check_label, load_entries},
    state::State,
    store::Store,
};

/// Every transaction stores the descriptors again.
const MAX_DESCRIPTOR_COUNT: usize = 256;
/// Below it the reserve is half of the required addresses, so the backfills grow with their logarithm.
const MAX_RESERVE_COUNT: u32 = 1_000_000;
/// The addresses that an export's `range` or `next_index` may add beyond the lookahead. Crediting waits for them.
const MAX_EXPORTED_COUNT: u32 = 10_000_000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct DescriptorRecord {
    pub id: i64,
    pub text: String,
    /// The network in whose format the addresses are stored.
    pub network_name: String,
    pub role: Role,
    /// The role that `set-role` has replaced, until every address has the new one.
    pub previous_role: Option<Role>,
    /// The roles that it has replaced before that one, until the same time.
    #[serde(default)]
    pub earlier_roles: Vec<Role>,
    pub label: Option<String>,
    pub lookahead: u32,
    /// One more than the greatest used index.
    pub used_count: u32,
    /// The number of addresses to register even if none is used.
    pub min_count: u32,
    /// Every index below it is registered.
    pub registered_count: u32,
    /// The end of the following indexes that are being registered, and the number of those that are done.
    pub progress: Option<(u32, usize)>,
    /// The checkpoints from here on become unscanned once no address is missing.
    pub rescan_position: Option<Position>,
    /// The indexes below it are registered beside crediting, before they are required.
    #[serde(default)]
    pub reserve_count: u32,
    /// Each checkpoint from `first_position` is scanned for the indexes below it, or is unscanned.
    #[serde(default)]
    pub searched_count: u32,
    /// No address was paid before it. `None` stands for all positions.
    #[serde(default)]
    pub first_position: Option<Position>,
}

impl DescriptorRecord {
    pub fn get_required_count(&self) -> u32 {
        self.used_count.saturating_add(self.lookahead).max(self.min_count).min(INDEX_COUNT)
    }

    pub fn count_missing_addresses(&self) -> u32 {
        self.get_required_count().saturating_sub(self.registered_count)
    }

    /// Returns the number of addresses to register, with the reserve.
    pub fn get_target_count(&self) -> u32 {
        self.get_required_count().max(self.reserve_count)
    }

    /// Returns whether some addresses have yet to be registered, or to get their backfill.
    pub fn is_incomplete(&self) -> bool {
        self.searched_count < self.get_target_count().max(self.registered_count)
            || self.registered_count < self.get_target_count()
            || self.rescan_position.is_some()
    }

    /// Returns the keys of the innermost script. A wallet issues one index for all of its address types.
    fn find_keys(&self) -> Option<&str> {
        self.text.split(')').next()?.rsplit('(').next().filter(|it| it.contains('*'))
    }

    fn raise_used_count(&mut self, used_count: u32) {
        let previous_count = self.get_target_count().max(self.registered_count);
        self.used_count = self.used_count.max(used_count);
        let required_count = self.get_required_count();
        if required_count > previous_count {
            let reserve_count = required_count + (required_count / 2).min(MAX_RESERVE_COUNT);
            self.reserve_count = reserve_count.min(INDEX_COUNT);
        }
    }

    /// Returns the end of the indexes that may have an entry.
    fn get_started_count(&self) -> u32 {
        self.progress.map_or(self.registered_count, |(end, _)| end).max(self.searched_count)
    }

    /// Returns whether one transaction registers all missing addresses.
    pub fn is_nearly_complete(&self) -> bool {
        self.count_missing_addresses() as usize <= REGISTRATION_CHUNK_SIZE
    }

    fn request_rescan(&mut self, position: Position) {
        self.rescan_position = Some(self.rescan_position.map_or(position, |it| it.min(position)));
    }

    /// Has every address registered again.
    pub fn restart_registration(&mut self) {
        self.min_count = self.get_required_count().max(self.get_started_count());
        (self.registered_count, self.progress) = (0, None);
    }

    /// Returns whether this record has all addresses that `descriptor` asks for.
    fn covers_descriptor(&self, descriptor: &WalletDescriptor) -> bool {
        self.id == descriptor.id
            && self.role == descriptor.role
            && self.lookahead >= descriptor.lookahead
            && self.used_count >= descriptor.used_count
            && self.min_count >= descriptor.min_count
    }
}

impl State {
    pub fn find_descriptor(&mut self, id: i64) -> Option<&mut DescriptorRecord> {
        self.descriptors.iter_mut().find(|it| it.id == id)
    }

    /// Returns false if a restore has undone [`Self::add_descriptor`] for one of `descriptors`.
    pub fn has_descriptors(&self, descriptors: &[WalletDescriptor]) -> bool {
        descriptors
            .iter()
            .all(|it| self.descriptors.iter().any(|record| record.covers_descriptor(it)))
    }

    pub fn count_missing_addresses(&self) -> u64 {
        self.descriptors.iter().map(|it| u64::from(it.count_missing_addresses())).sum()
    }

    pub fn has_incomplete_descriptor(&self) -> bool {
        self.descriptors.iter().any(DescriptorRecord::is_incomplete)
    }

    /// Stores `descriptor`, or widens its record. The checkpoints from `start` are scanned for new addresses.
    pub fn add_descriptor(
        &mut self,
        descriptor: &WalletDescriptor,
        network: Network,
        start: Position,
    ) -> Result<()> {
        let WalletDescriptor { id, role, lookahead, used_count, min_count, .. } = *descriptor;
        descriptor.descriptor.check_network(network)?;
        ensure!(lookahead > 0, "the lookahead is 0, expected at least 1");
        if self.find_descriptor(id).is_none() {
            ensure!(
                self.descriptors.len() < MAX_DESCRIPTOR_COUNT,
                "a database has at most {MAX_DESCRIPTOR_COUNT} descriptors"
            );
            self.descriptors.push(DescriptorRecord {
                id,
                text: descriptor.descriptor.format_text(),
                network_name: network.to_string(),
                role,
                previous_role: None,
                earlier_roles: Vec::new(),
                label: None,
                lookahead: 0,
                used_count: 0,
                min_count: 0,
                registered_count: 0,
                progress: None,
                rescan_position: None,
                reserve_count: 0,
                searched_count: 0,
                first_position: Some(start),
            });
        }
        let record = self.find_descriptor(id).expect("it is stored");
        ensure!(
            record.role == role,
            "the descriptor whose first address is {} has the role {}, expected {role}; only \
             `pawl deposits set-role` changes it",
            descriptor.derive_address(0, network),
            record.role
        );
        let max_count =
            record.get_required_count().max(lookahead).saturating_add(MAX_EXPORTED_COUNT);
        ensure!(
            used_count.max(min_count) <= max_count,
            "the range or next_index of the descriptor whose first address is {} needs {} addresses, expected at \
             most {max_count}: all from index 0 are registered, and crediting waits for them. Register single \
             addresses instead, or if the wallet has issued that many, give a greater lookahead",
            descriptor.derive_address(0, network),
            used_count.max(min_count)
        );
        // A wallet that has merely issued more of the registered addresses needs no scan.
        let is_widened =
            lookahead > record.lookahead || used_count.max(min_count) > record.get_required_count();
        if is_widened {
            record.request_rescan(start);
            record.first_position = record.first_position.min(Some(start));
        }
        record.label =
            descriptor.label.as_deref().map(check_label).transpose()?.or(record.label.take());
        record.lookahead = record.lookahead.max(lookahead);
        record.min_count = record.min_count.max(min_count);
        match is_widened {
            true => record.used_count = record.used_count.max(used_count),
            false => record.raise_used_count(used_count),
        }
        let backlog = start..self.get_next_position();
        if is_widened && !backlog.is_empty() {
            self.descriptor_backlog.insert(backlog);
        }
        self.apply_complete_descriptors();
        Ok(())
    }

    /// Lowers the lookahead of `descriptor` to `max_lookahead`. If it has a `range` or `next_index`, lowers the
    /// stored ones to those. Each address that has an entry stays required, so that a change of role reaches it,
    /// and so do the first `kept_count`. Returns the number that stays.
    pub fn limit_lookahead(
        &mut self,
        descriptor: &WalletDescriptor,
        max_lookahead: u32,
        kept_count: u32,
    ) -> Result<u32> {
        let WalletDescriptor { id, used_count, min_count, .. } = *descriptor;
        let record =
            self.find_descriptor(id).context("the database does not have the descriptor")?;
        let started_count = record.get_started_count().max(kept_count);
        if used_count.max(min_count) > 0 {
            // Only an export can have marked an index without an entry as used.
            record.used_count = record.used_count.min(used_count.max(started_count));
            record.min_count = record.min_count.min(min_count);
        }
        (record.min_count, record.reserve_count) = (record.min_count.max(started_count), 0);
        record.lookahead = record.lookahead.min(max_lookahead);
        self.apply_complete_descriptors();
        Ok(started_count)
    }

    /// Returns whether a checkpoint before `start` must be scanned first, because it may show a sender to be
    /// within a lookahead. The `pruned` ones have no source.
    pub fn has_backlog_before(&self, start: Position, pruned: &RangeSet<Position>) -> bool {
        (self.descriptor_backlog.intersection(&self.unscanned))
            .any(|range| pruned.gaps(&range).any(|gap| gap.start < start))
    }

    /// Has each address of the descriptor `id` registered again with `role`, unless it has a role of its own.
    pub fn set_descriptor_role(&mut self, id: i64, role: Role) -> Result<()> {
        let record =
            self.find_descriptor(id).context("the database does not have the descriptor")?;
        if record.role != role {
            record.earlier_roles.extend(record.previous_role);
            (record.previous_role, record.role) = (Some(record.role), role);
            record.restart_registration();
            record.request_rescan(Position::MIN);
        }
        Ok(())
    }

    /// Marks the indexes of `derivations` as used. The greatest is first, so that their order decides no reserve.
    pub fn mark_used(&mut self, mut derivations: Vec<Derivation>) {
        derivations.sort_unstable_by_key(|it| Reverse(it.index));
        derivations.into_iter().for_each(|it| self.mark_used_index(it));
    }

    /// Marks the index as used in each descriptor with the same keys.
    fn mark_used_index(&mut self, Derivation { descriptor_id, index }: Derivation) {
        let Some(record) = self.find_descriptor(descriptor_id) else { return };
        let keys = record.find_keys().map(str::to_owned);
        for record in self.descriptors.iter_mut().filter(|it| it.used_count <= index) {
            if record.id == descriptor_id
                || (keys.is_some() && record.find_keys() == keys.as_deref())
            {
                record.raise_used_count(index + 1);
            }
        }
    }

    /// Records that the exchange has registered the addresses of `derivations` from `start`. They may have been
    /// paid while they were beyond the lookahead.
    pub fn mark_registered(&mut self, derivations: Vec<Derivation>, start: Position) {
        if !derivations.is_empty() {
            self.add_unscanned_for_registry(start);
        }
        self.mark_used(derivations);
    }

    /// Does what was deferred until a descriptor lacks no address.
    pub fn apply_complete_descriptors(&mut self) {
        let (mut start, mut extension_start) = (Position::MAX, Position::MAX);
        for record in self.descriptors.iter_mut().filter(|it| it.count_missing_addresses() == 0) {
            start = start.min(record.rescan_position.take().unwrap_or(start));
            (record.previous_role, record.earlier_roles) = (None, Vec::new());
            self.has_own_addresses |= record.role == Role::Own;
            let count = record.registered_count;
            if count >= record.get_target_count() && count > record.searched_count {
                record.searched_count = count;
                extension_start =
                    extension_start.min(record.first_position.unwrap_or(Position::MIN));
            }
        }
        // The checkpoints of the wildcard have all rows, but only a scan shows which indexes they have used.
        self.add_unscanned(start..Position::MAX);
        match self.has_wildcard() {
            true => self.add_unscanned_for_registry(extension_start),
            false => self.add_unscanned(extension_start..Position::MAX),
        }
    }

    /// Ends `--all-addresses` before `end`. From there on, a deposit's row depends on the used indexes.
    pub fn end_wildcard(&mut self, end: Position) {
        if self.has_wildcard() {
            self.wildcard_ranges.remove(end..Position::MAX);
            if !self.descriptors.is_empty() {
                self.add_unscanned(Position::MIN..Position::MAX);
                self.descriptor_backlog.insert(Position::MIN..end);
            }
        }
    }

    /// Has the descriptors registered again after `pawl_address_changes` has lost rows.
    pub fn restart_descriptors(&mut self) {
        for record in &mut self.descriptors {
            record.restart_registration();
            record.request_rescan(Position::MIN);
        }
    }
}

/// Marks the indexes of `recipients` as used, and returns whether the checkpoints that pay them
/// may be scanned in this transaction. Any sender may be an address that a descriptor has yet to register.
pub(crate) fn admit_recipients(
    store: &mut Store,
    state: &mut State,
    recipients: impl IntoIterator<Item = Address>,
) -> Result<bool> {
    if !state.descriptors.is_empty() && state.count_missing_addresses() == 0 {
        let entries = load_entries(store, state, recipients)?;
        state.mark_used(entries.into_values().filter_map(|it| it.derivation).collect());
    }
    Ok(state.count_missing_addresses() == 0)
}
