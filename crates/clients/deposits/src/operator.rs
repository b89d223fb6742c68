//! The operator's changes to a database. Each is one of the service's transactions, needs no node, and
//! is safe to repeat. One that a restore must not lose is a `Command`, and goes through `Operator::run_command`.

use std::{collections::HashMap, num::NonZero};

use anyhow::{Context, Result, bail, ensure};
use pawl_certificate::Address;

use crate::{
    CheckpointName, DatabaseConfig, ListedAddress, Role, TransferKey, TransferRow,
    WalletDescriptor,
    commands::{Command, RecordedStart, append_command, confirm_commands, select_listed_journal},
    credit_reviews::review_credit,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE},
    descriptor_registration::BUILT_IN_CHAIN_ERROR,
    failure::{Refusal, TemporaryFailure},
    held_keys::hold_affected_transfers,
    network_check::{check_network, find_network},
    position::Position,
    registration_queue::{create_registration, dequeue_chunk, queue_list},
    registry::{
        Entry, REGISTRATION_CHUNK_SIZE, check_label, load_entries, pause_registration,
        sort_addresses, update_entries,
    },
    schema::LOST_REVIEW_VALUE,
    staging::{STAGING_CHUNK_SIZE, select_staged_part, unstage_addresses},
    state::{State, count_checkpoints},
    store::Store,
    watchdog::Watchdog,
};

/// The first checkpoint whose transfers to a registered address get rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RegistrationStart {
    /// The first one of the database.
    Earliest,
    /// The one after the cursor, so that nothing is scanned again. Only for an address that nobody knows yet.
    Unused,
    From(CheckpointName),
}

impl RegistrationStart {
    pub(crate) fn find_position(self, state: &State) -> Result<Position> {
        Ok(match self {
            Self::Earliest => Position::MIN,
            Self::Unused => state.get_next_position(),
            // A history can give that chain another index.
            Self::From(name) if is_on_placeholder(name, state) => Position::MIN,
            Self::From(name) => state.find_position(name).map_err(Refusal::from_invalid)?,
        })
    }
}

/// A connection to a database that the service has created.
pub struct Operator {
    pub(crate) store: Store,
}

fn check_addresses(addresses: &[ListedAddress], state: &State) -> Result<()> {
    let Some(name) = &state.network_name else {
        let reason = "no node has told the service its network yet; repeat the registration";
        ensure!(addresses.iter().all(|(_, text)| text.is_none()), TemporaryFailure(reason.into()));
        return Ok(());
    };
    Ok(check_network(addresses, name).map_err(Refusal::from_invalid)?)
}

fn index_labels(labels: Vec<(Address, String)>) -> Result<HashMap<Address, String>> {
    let mut index = HashMap::new();
    for (address, label) in labels {
        let previous = index.insert(address, check_label(&label)?);
        ensure!(
            previous.is_none_or(|it| it == label),
            "the address with the label {label:?} has two labels"
        );
    }
    Ok(index)
}

/// Fails unless the `entry` of an address admits a registration with `role` and `labels`.
fn check_entry(
    (address, text): &ListedAddress,
    entry: &Entry,
    role: Role,
    labels: &HashMap<Address, String>,
) -> Result<()> {
    let get_name = || text.as_deref().map_or(address.to_string(), Into::into);
    ensure!(
        entry.role == role,
        Refusal::Conflict(format!(
            "{} has the role {}, expected {role}; only `pawl deposits set-role` changes it",
            get_name(),
            entry.role
        ))
    );
    if let Some((stored, label)) = entry.label.as_ref().zip(labels.get(address)) {
        ensure!(
            stored == label,
            Refusal::Conflict(format!("{} already has the label {stored:?}", get_name()))
        );
    }
    Ok(())
}

fn is_on_placeholder(name: CheckpointName, state: &State) -> bool {
    state.halted_chains.iter().any(|it| it.is_placeholder && Some(it.chain_id) == name.chain_id)
}

pub(crate) fn find_row(
    store: &mut Store,
    table: &str,
    (hash, index): TransferKey,
) -> Result<Option<TransferRow>> {
    let clauses = format!("{table} WHERE transaction_hash = '{hash}' AND output_index = {index}");
    Ok(store.load_transfers(&clauses)?.pop())
}

/// Registers the distinct `addresses` from `position`, and returns the lowest position of their entries.
/// `reconcile_entry` decides about a present entry with another role or label.
pub(crate) fn apply_registration(
    store: &mut Store,
    state: &mut State,
    addresses: &[ListedAddress],
    labels: &HashMap<Address, String>,
    role: Role,
    position: Position,
    mut reconcile_entry: impl FnMut(&ListedAddress, &mut Entry) -> Result<()>,
) -> Result<Position> {
    let (mut lowest_position, mut derivations) = (Position::MAX, Vec::new());
    state.has_own_addresses |= role == Role::Own;
    update_entries(store, state, addresses, |listed, entry| {
        let mut entry = entry.unwrap_or(Entry::new(role, position));
        reconcile_entry(listed, &mut entry)?;
        let label = entry.label.clone().or(labels.get(&listed.0).cloned());
        derivations.extend(entry.derivation);
        let first_position = entry.first_position.min(position);
        lowest_position = lowest_position.min(first_position);
        Ok(Entry { first_position, label, ..entry }.pin_own_role(role))
    })?;
    state.mark_registered(derivations, position);
    Ok(lowest_position)
}

pub(crate) fn apply_role(
    store: &mut Store,
    state: &mut State,
    address: &ListedAddress,
    role: Role,
) -> Result<()> {
    update_entries(store, state, std::slice::from_ref(address), |_, entry| {
        Ok(entry.unwrap_or(Entry::new(role, Position::MIN)).assign_role(role))
    })
}

/// `check_credit` gets the id of an internal transfer that is about to become a credit.
pub(crate) fn apply_decision(
    store: &mut Store,
    state: &mut State,
    key: TransferKey,
    should_credit: bool,
    check_credit: impl FnOnce(&mut Store, &State, i64) -> Result<()>,
) -> Result<TransferRow> {
    if let Some(row) = find_row(store, CREDITS_TABLE, key)? {
        ensure!(
            review_credit(store, state, key, row.recipient, should_credit)?,
            Refusal::Conflict(format!(
                "the transfer is the credit {}, and a credit is permanent",
                row.id
            ))
        );
        return Ok(row);
    }
    let row = find_row(store, INTERNAL_TRANSFERS_TABLE, key)?
        .ok_or(Refusal::NotFound("the transfer has no row".into()))?;
    let query = format!("SELECT is_reviewed FROM pawl_internal_transfers WHERE id = {}", row.id);
    ensure!(
        !should_credit || store.scan_number(&query)? != Some(LOST_REVIEW_VALUE),
        Refusal::Conflict(
            "a recovery has lost the transfer, so the chain does not have its money".into()
        )
    );
    let role = load_entries(store, state, [row.recipient])?.get(&row.recipient).map(|it| it.role);
    let statement = format!(
        "UPDATE pawl_internal_transfers SET is_reviewed = 1 WHERE id = {} AND is_reviewed = 0
                 RETURNING transaction_hash",
        row.id
    );
    if role == Some(Role::Deposit) {
        let held_count = store.query_rows(&statement, &[])?.len();
        state.held_count = state.held_count.saturating_sub(held_count as u64);
    } else if should_credit {
        bail!(Refusal::Conflict(format!(
            "the recipient {} is no deposit address; see `pawl deposits set-role`",
            row.recipient
        )));
    }
    if !should_credit {
        // The transfer may have had a disputed credit, whose row was lost.
        review_credit(store, state, key, row.recipient, false)?;
        return Ok(row);
    }
    check_credit(store, state, row.id)?;
    store.move_to_credits(row.id, state)?;
    review_credit(store, state, key, row.recipient, true)?;
    find_row(store, CREDITS_TABLE, key)?.context("the new credit has no row")
}

impl Operator {
    pub fn open(config: &DatabaseConfig) -> Result<Self> {
        let mut store = Store::open(config, false, Watchdog::default())?;
        ensure!(
            store.run_transaction(false, |store| store
                .call_database(|it| it.has_relation("pawl_cursor")))?,
            "the database has no table pawl_cursor; give the --database and --schema of the service, which creates it at its first start"
        );
        Ok(Self { store })
    }

    /// Commits what `apply` does together with the commands that it returns, and adds their ids to `ids`.
    fn commit_commands<T>(
        &mut self,
        ids: &mut Vec<i64>,
        apply: impl FnOnce(&mut Store, &mut State) -> Result<(T, Vec<Command>)>,
    ) -> Result<(T, State)> {
        if self.store.journal.is_none() && ids.is_empty() {
            select_listed_journal(&mut self.store)?;
        }
        self.store.update_state(|store, state| {
            let (value, commands) = apply(store, state)?;
            for command in commands {
                ids.push(append_command(store, state, &command)?);
            }
            Ok(value)
        })
    }

    /// As [`Self::commit_commands`], and returns once a journal has them.
    fn run_command<T>(
        &mut self,
        apply: impl FnOnce(&mut Store, &mut State) -> Result<(T, Vec<Command>)>,
    ) -> Result<(T, State)> {
        let mut ids = Vec::new();
        let result = self.commit_commands(&mut ids, apply)?;
        confirm_commands(&mut self.store, &ids).map(|()| result)
    }

    /// Gives `role` to the unknown ones of `addresses`, and makes all count from `start` at the latest.
    /// Returns a position from which a repetition covers all that this registration does.
    ///
    /// Fails at an address with another role. A long list takes several transactions, and after an interruption
    /// the service registers the part that was staged.
    pub fn register_addresses(
        &mut self,
        addresses: Vec<ListedAddress>,
        role: Role,
        start: RegistrationStart,
    ) -> Result<CheckpointName> {
        self.register_labeled_addresses(addresses, Vec::new(), role, start)
    }

    /// As [`Self::register_addresses`], and gives `labels` to those of `addresses` that have none. Fails at an
    /// address with another label, because it may then have two customers.
    pub fn register_labeled_addresses(
        &mut self,
        mut addresses: Vec<ListedAddress>,
        labels: Vec<(Address, String)>,
        role: Role,
        start: RegistrationStart,
    ) -> Result<CheckpointName> {
        let mut state = self.store.run_transaction(false, Store::load_state)?;
        check_addresses(&addresses, &state)?;
        let labels = index_labels(labels).map_err(Refusal::from_invalid)?;
        sort_addresses(&mut addresses);
        let mut lowest_position =
            if addresses.is_empty() { state.get_next_position() } else { Position::MAX };
        start.find_position(&state)?;
        // A long list is refused before it has any effect.
        for chunk in select_staged_part(&addresses).chunks(STAGING_CHUNK_SIZE) {
            let load = |store: &mut Store| load_entries(store, &state, chunk.iter().map(|it| it.0));
            let entries = self.store.run_transaction(false, load)?;
            let mut known = chunk.iter().filter_map(|it| Some((it, entries.get(&it.0)?)));
            known.try_for_each(|(listed, entry)| check_entry(listed, entry, role, &labels))?;
        }
        let (part, queued_start) =
            (select_staged_part(&addresses), RecordedStart::new(start, &state));
        let mut queue_ids =
            queue_list(&mut self.store, part, &labels, role, queued_start)?.into_iter();
        let (offsets, mut ids) = ((0..).step_by(REGISTRATION_CHUNK_SIZE), Vec::new());
        for (offset, chunk) in offsets.zip(addresses.chunks(REGISTRATION_CHUNK_SIZE)) {
            if offset > 0 {
                pause_registration();
            }
            ((), state) = self.commit_commands(&mut ids, |store, state| {
                let position = start.find_position(state)?;
                let check =
                    |listed: &_, entry: &mut Entry| check_entry(listed, entry, role, &labels);
                lowest_position = lowest_position
                    .min(apply_registration(store, state, chunk, &labels, role, position, check)?);
                unstage_addresses(store, &addresses[..offset + chunk.len()], offset, false)?;
                queue_ids.next().map_or(Ok(()), |id| dequeue_chunk(store, id))?;
                let start = RecordedStart::new(start, state);
                Ok(((), vec![create_registration(chunk, &labels, role, start)]))
            })?;
        }
        confirm_commands(&mut self.store, &ids)?;
        Ok(state.name_position(lowest_position.max(state.first_position)))
    }

    /// Stores `descriptors`, whose addresses the service then registers from `start`, and returns that position.
    pub fn register_descriptors(
        &mut self,
        descriptors: &[WalletDescriptor],
        start: RegistrationStart,
    ) -> Result<CheckpointName> {
        let (position, state) = self.run_command(|_, state| {
            let name = state
                .network_name
                .as_deref()
                .context("the service has yet to store its network")?;
            let network = find_network(name).context(BUILT_IN_CHAIN_ERROR)?;
            // Every scan finds a derived address.
            ensure!(
                !matches!(start, RegistrationStart::From(_)),
                "a descriptor does not take --from"
            );
            let position = start.find_position(state)?;
            descriptors.iter().try_for_each(|it| state.add_descriptor(it, network, position))?;
            let start = RecordedStart::new(start, state);
            let create_command = |it: &WalletDescriptor| Command::RegisterDescriptor {
                is_from_options: false,
                descriptor: Box::new(it.clone()),
                network_name: network.to_string(),
                start,
            };
            Ok((position, descriptors.iter().map(create_command).collect()))
        })?;
        Ok(state.name_position(position.max(state.first_position)))
    }

    /// Has the service give the addresses of each of the stored `descriptors` its role.
    pub fn set_descriptor_roles(&mut self, descriptors: &[WalletDescriptor]) -> Result<()> {
        let set_roles = |store: &mut Store, state: &mut State| {
            let mut commands = Vec::new();
            for &WalletDescriptor { id, role, .. } in descriptors {
                let addresses =
                    format!("SELECT address FROM pawl_address_changes WHERE descriptor_id = {id}");
                hold_affected_transfers(store, state, &addresses, role)?;
                state.set_descriptor_role(id, role)?;
                commands.push(Command::SetDescriptorRole { id, role });
            }
            Ok(((), commands))
        };
        self.run_command(set_roles).map(drop)
    }

    /// Lowers the lookahead of each of the stored `descriptors` to `max_lookahead`.
    pub fn limit_lookaheads(
        &mut self,
        descriptors: &[WalletDescriptor],
        max_lookahead: NonZero<u32>,
    ) -> Result<()> {
        let limit = |_: &mut Store, state: &mut State| {
            let max_lookahead = max_lookahead.get();
            let commands = descriptors.iter().map(|it| {
                let min_count = state.limit_lookahead(it, max_lookahead, 0)?;
                Ok(Command::LimitLookahead {
                    descriptor: Box::new(it.clone()),
                    max_lookahead,
                    min_count,
                })
            });
            Ok(((), commands.collect::<Result<_>>()?))
        };
        self.run_command(limit).map(drop)
    }

    /// Gives `role` to `address`. Returns its held transfers if that is `deposit`, and otherwise its credits.
    pub fn set_role(&mut self, address: ListedAddress, role: Role) -> Result<Vec<TransferRow>> {
        let clauses = match role {
            Role::Deposit => format!("{INTERNAL_TRANSFERS_TABLE} WHERE is_reviewed = 0 AND"),
            Role::Own | Role::Foreign => format!("{CREDITS_TABLE} WHERE"),
        };
        let clauses = format!("{clauses} recipient = '{}' ORDER BY id", address.0);
        self.run_command(|store, state| {
            check_addresses(std::slice::from_ref(&address), state)?;
            hold_affected_transfers(store, state, &format!("'{}'", address.0), role)?;
            apply_role(store, state, &address, role)?;
            Ok(((), vec![Command::SetRole { address, role }]))
        })?;
        self.store.run_transaction(false, |store| store.load_transfers(&clauses))
    }

    /// Ends `--all-addresses` after the cursor.
    pub fn end_wildcard(&mut self) -> Result<()> {
        let end_range = |_: &mut Store, state: &mut State| {
            let end = state.get_next_position();
            state.end_wildcard(end);
            let command =
                Command::EndWildcard { chain_id: state.cursor.chain_id, height: end.height };
            Ok(((), vec![command]))
        };
        self.run_command(end_range).map(drop)
    }

    /// Decides the internal transfer `key`, and returns its row: that of `pawl_credits` if `should_credit`.
    pub fn resolve_transfer(
        &mut self,
        key: TransferKey,
        should_credit: bool,
    ) -> Result<TransferRow> {
        let check_credit = |store: &mut Store, state: &State, id| {
            store.require_no_conflict()?;
            state.command_log.require_decisions()?;
            state.credit_limit.require_confirmed_transfer(store, id)
        };
        let (row, _) = self.run_command(|store, state| {
            let row = apply_decision(store, state, key, should_credit, check_credit)?;
            Ok((row, vec![Command::Resolve { key, should_credit }]))
        })?;
        Ok(row)
    }

    /// Makes `end` the first checkpoint that the database covers. Returns how many unscanned ones it gives up.
    pub fn skip_checkpoints(&mut self, end: CheckpointName) -> Result<u64> {
        let skip = |_: &mut Store, state: &mut State| {
            let end = state.find_position(end)?;
            let next_position = state.get_gap().map_or(state.get_next_position(), |gap| gap.end);
            ensure!(
                end <= next_position,
                "--below is {}, expected at most the checkpoint after the cursor, or after a gap that the service has logged, {}",
                end.height,
                next_position.height
            );
            let count_unscanned =
                |state: &State| count_checkpoints(state.unscanned.iter().cloned());
            let gap_start = state.get_next_position().max(state.first_position);
            let previous_count = count_unscanned(state)
                + count_checkpoints((gap_start < end).then_some(gap_start..end));
            (state.first_position, state.unknown_start) = (state.first_position.max(end), None);
            state.unscanned.remove(Position::MIN..end);
            Ok(previous_count - count_unscanned(state))
        };
        Ok(self.store.update_state(skip)?.0)
    }
}
