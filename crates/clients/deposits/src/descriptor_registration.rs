//! Registers the addresses that the descriptors of the state lack. It derives them outside the database's
//! lock, and any instance continues where another has stopped.

use std::{
    ops::Range,
    thread::{self, JoinHandle},
};

use anyhow::{Context, Result, bail};
use pawl_bitcoin_types::Network;

use crate::{
    ListedAddress, Role, WalletDescriptor,
    commands::{Command, RecordedStart, append_command},
    descriptor::RangedDescriptor,
    lookahead::DescriptorRecord,
    network_check::{UnconfirmedNetwork, find_network},
    nodes::Nodes,
    position::Position,
    registry::{Derivation, Entry, REGISTRATION_CHUNK_SIZE, pause_registration, write_entries},
    state::State,
    store::Store,
};

/// The addresses that are sorted together, in about 130 MB. Each such range writes most pages of the indexes once.
const MAX_RANGE_LENGTH: u32 = 1_000_000;

pub(crate) const BUILT_IN_CHAIN_ERROR: &str =
    "a descriptor needs a Bitcoin-family chain, but the nodes run the built-in chain";

/// Consecutive indexes of a descriptor, in the order of their addresses.
struct DerivedRange {
    descriptor_id: i64,
    indexes: Range<u32>,
    addresses: Vec<(ListedAddress, u32)>,
}

enum BulkStatus {
    Deriving(JoinHandle<Result<DerivedRange>>),
    Registering(DerivedRange),
}

#[derive(Default)]
pub(crate) struct DescriptorRegistration {
    /// Whether the options were stored since the start. Only then do their labels replace the stored ones.
    has_stored_options: bool,
    bulk: Option<BulkStatus>,
}

/// Returns the network of `descriptors`: the stored one or that of any node, so that a lying node cannot
/// refuse them.
fn select_network(
    descriptors: &[WalletDescriptor],
    state: &State,
    nodes: &Nodes,
) -> Result<Network> {
    let check_name = |name: &String| {
        let Some(network) = find_network(name) else { bail!(BUILT_IN_CHAIN_ERROR) };
        descriptors.iter().try_for_each(|it| it.descriptor.check_network(network)).map(|()| network)
    };
    let stored_names =
        state.descriptors.iter().map(|it| &it.network_name).chain(&state.network_name);
    if let Some(network) = stored_names.map(check_name).find_map(Result::ok) {
        return Ok(network);
    }
    let mut names = nodes.fetch_network_names(true).context(UnconfirmedNetwork)?;
    let reported_names = names.clone();
    names.sort_by_key(|name| reported_names.iter().filter(|it| *it != name).count());
    match names.iter().map(check_name).reduce(Result::or).expect("a node has answered") {
        Err(_) if names.len() < nodes.clients.len() => {
            check_name(&names[0]).context(UnconfirmedNetwork)
        }
        result => result,
    }
}

/// Returns the next indexes that `record` lacks.
fn derive_range(record: &DescriptorRecord) -> Result<DerivedRange> {
    let start = record.registered_count;
    let end = match record.is_nearly_complete() {
        true => record.get_target_count().min(start + REGISTRATION_CHUNK_SIZE as u32),
        false => record.get_required_count().min(start + MAX_RANGE_LENGTH),
    };
    let indexes = start..record.progress.map_or(end, |(end, _)| end);
    let network = find_network(&record.network_name).with_context(|| {
        format!("the database has a descriptor of the unknown network {}", record.network_name)
    })?;
    let descriptor =
        RangedDescriptor::parse_stored(&record.text).context("pawl_cursor.cursor is corrupt")?;
    let addresses = descriptor.derive_addresses(indexes.clone(), network);
    Ok(DerivedRange { descriptor_id: record.id, indexes, addresses })
}

impl DerivedRange {
    /// Registers the next addresses, and returns whether some remain. Does nothing if another instance, a
    /// command or a restore has moved the record to other indexes.
    fn register_chunk(&self, store: &mut Store, state: &mut State) -> Result<bool> {
        let (descriptor_id, Range { start, end }) = (self.descriptor_id, self.indexes.clone());
        let Some(record) = state.find_descriptor(descriptor_id) else { return Ok(false) };
        let (stored_end, done_count) = record.progress.unwrap_or((end, 0));
        if (record.registered_count, stored_end) != (start, end) || end > record.get_target_count()
        {
            return Ok(false);
        }
        let chunk = self.addresses.iter().skip(done_count).take(REGISTRATION_CHUNK_SIZE);
        let (addresses, indexes): (Vec<_>, Vec<_>) = chunk.cloned().unzip();
        let has_remainder = done_count + addresses.len() < self.addresses.len();
        record.progress = has_remainder.then_some((end, done_count + addresses.len()));
        record.registered_count = if has_remainder { start } else { end };
        let (role, replaced_roles) =
            (record.role, [&record.earlier_roles, record.previous_role.as_slice()].concat());
        let (mut indexes, mut listed, mut changed_count) = (indexes.into_iter(), Vec::new(), 0);
        write_entries(store, state, &addresses, |_, entry| {
            let derivation =
                Derivation { descriptor_id, index: indexes.next().expect("each has one") };
            let Some(mut entry) = entry else {
                return Ok(Entry {
                    derivation: Some(derivation),
                    ..Entry::new(role, Position::MIN)
                });
            };
            if entry.derivation.is_none() {
                listed.push(derivation);
                let listed_role = entry.role;
                entry = Entry { derivation: Some(derivation), ..entry }.pin_own_role(listed_role);
            }
            let is_member = entry.derivation == Some(derivation);
            // As with `--own-addresses`: an internal transfer can become a credit, but not the reverse.
            let is_replaced = (role == Role::Own && entry.role == Role::Deposit)
                || (is_member && entry.role != role && replaced_roles.contains(&entry.role));
            if is_replaced && !entry.is_explicit {
                changed_count += usize::from(entry.role == Role::Deposit);
                entry.role = role;
            }
            Ok(entry)
        })?;
        if changed_count > 0 {
            tracing::warn!(
                address_count = changed_count,
                "a descriptor changes the role of deposit addresses; pawl_invalid_credits lists their credits"
            );
        }
        state.mark_used(listed);
        state.apply_complete_descriptors();
        Ok(has_remainder)
    }
}

impl DescriptorRegistration {
    /// Stores `descriptors`, unless `state` has them. An error with [`UnconfirmedNetwork`] is temporary.
    pub fn store_options(
        &mut self,
        descriptors: &[WalletDescriptor],
        store: &mut Store,
        state: &mut State,
        nodes: &Nodes,
    ) -> Result<()> {
        if descriptors.is_empty() || (self.has_stored_options && state.has_descriptors(descriptors))
        {
            return Ok(());
        }
        let network = select_network(descriptors, state, nodes)?;
        ((), *state) = store.update_state(|store, state| {
            // Later options may lack a descriptor. The first ones of a database precede its backups.
            let should_log = !state.is_unused() || !state.descriptors.is_empty();
            for descriptor in descriptors {
                let is_new = !state.has_descriptors(std::slice::from_ref(descriptor));
                state.add_descriptor(descriptor, network, Position::MIN)?;
                if should_log && is_new {
                    let command = Command::RegisterDescriptor {
                        is_from_options: true,
                        descriptor: Box::new(descriptor.clone()),
                        network_name: network.to_string(),
                        start: RecordedStart::Earliest,
                    };
                    append_command(store, state, &command)?;
                }
            }
            Ok(())
        })?;
        self.has_stored_options = true;
        for descriptor in descriptors {
            let (role, first_address) = (descriptor.role, descriptor.derive_address(0, network));
            tracing::info!(%role, %first_address, "watching a descriptor");
        }
        Ok(())
    }

    /// Completes each descriptor that lacks few addresses, adds a chunk to its reserve, takes one step for one of
    /// the others, and keeps `state` current.
    pub fn advance_registration(&mut self, store: &mut Store, state: &mut State) -> Result<()> {
        let is_due = |it: &&DescriptorRecord| it.is_incomplete();
        let is_small = |it: &&DescriptorRecord| it.is_nearly_complete() && it.progress.is_none();
        let records = state.descriptors.iter().filter(is_due).filter(is_small);
        for range in records.map(derive_range).collect::<Result<Vec<_>>>()? {
            (_, *state) = store.update_state(|store, state| range.register_chunk(store, state))?;
        }
        self.bulk = match self.bulk.take() {
            Some(BulkStatus::Deriving(thread)) if thread.is_finished() => Some(
                BulkStatus::Registering(thread.join().ok().context("the derivation panicked")??),
            ),
            Some(BulkStatus::Registering(range)) => {
                let has_remainder;
                (has_remainder, *state) =
                    store.update_state(|store, state| range.register_chunk(store, state))?;
                pause_registration();
                has_remainder.then_some(BulkStatus::Registering(range))
            }
            status => status,
        };
        let records = state.descriptors.iter().filter(is_due).filter(|it| !is_small(it));
        if self.bulk.is_none()
            && let Some(record) = records
                .min_by_key(|it| (it.role != Role::Own, it.count_missing_addresses()))
                .cloned()
        {
            let thread = thread::Builder::new().name("derivation".into());
            self.bulk = Some(BulkStatus::Deriving(thread.spawn(move || derive_range(&record))?));
        }
        Ok(())
    }

    /// Returns whether [`Self::advance_registration`] can register addresses without waiting for a thread.
    pub fn has_ready_work(&self, state: &State) -> bool {
        match self.bulk {
            Some(BulkStatus::Deriving(_)) => false,
            Some(BulkStatus::Registering(_)) => true,
            None => state.has_incomplete_descriptor(),
        }
    }
}
