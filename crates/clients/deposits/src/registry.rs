//! The role of each address. `pawl_address_changes` is a log, in which an address's newest row applies.
//!
//! Every entry is read from the log's index within the caller's transaction. No instance has a copy that a
//! restore or another instance could outdate, and neither a start nor a registration waits for the whole log.

use std::{collections::HashMap, fmt, mem, str::FromStr, thread, time::Duration};

use anyhow::{Context, Result, ensure};
use pawl_certificate::Address;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    ListedAddress,
    address_filter::extend_digest,
    position::Position,
    staging::find_staged_foreign_addresses,
    state::State,
    store::{Store, parse_address},
    webhook_cursor::rewind_webhooks,
};

/// The addresses that one transaction registers, which bounds how long it blocks crediting.
pub(crate) const REGISTRATION_CHUNK_SIZE: usize = 4000;
/// SQLite has no queue of writers, so a bulk registration releases the lock for longer than they poll.
const REGISTRATION_PAUSE: Duration = Duration::from_millis(3);
/// Rows of a statement that has a parameter for each.
const STATEMENT_ROW_COUNT: usize = 250;
const MAX_LABEL_BYTES: usize = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// A customer's deposit address. Only a transfer to such an address is credited.
    #[serde(alias = "Deposit")]
    Deposit,
    /// The exchange's hot, cold or change address. A transfer to it is internal.
    #[serde(alias = "Own")]
    Own,
    /// Not the exchange's address. A transfer to it gets no row.
    Foreign,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Deposit => "deposit",
            Self::Own => "own",
            Self::Foreign => "foreign",
        })
    }
}

impl FromStr for Role {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        match text {
            "deposit" => Ok(Self::Deposit),
            "own" => Ok(Self::Own),
            "foreign" => Ok(Self::Foreign),
            _ => anyhow::bail!("the role is {text:?}, expected deposit, own or foreign"),
        }
    }
}

/// The origin of an address in a descriptor.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Derivation {
    pub descriptor_id: i64,
    pub index: u32,
}

#[derive(Clone, PartialEq, Eq)]
pub(crate) struct Entry {
    pub role: Role,
    /// An earlier transfer to the address gets no row.
    pub first_position: Position,
    /// Whether the operator has chosen `role` for this very address, so that no file or descriptor changes it.
    pub is_explicit: bool,
    /// Copied to the rows of transfers. The crediting rule reads neither it nor `derivation`.
    pub label: Option<String>,
    pub derivation: Option<Derivation>,
    /// The present label of the descriptor of `derivation`, which the state has.
    pub descriptor_label: Option<String>,
}

impl Entry {
    pub fn new(role: Role, first_position: Position) -> Self {
        Self {
            role,
            first_position,
            is_explicit: false,
            label: None,
            derivation: None,
            descriptor_label: None,
        }
    }

    /// Records that the operator has named the address with `listed_role`. If that is `own`, it stays so when
    /// its descriptor gets another role.
    pub fn pin_own_role(mut self, listed_role: Role) -> Self {
        self.is_explicit |=
            self.derivation.is_some() && (listed_role, self.role) == (Role::Own, Role::Own);
        self
    }

    /// No change of an entry removes its label or derivation, so a row without them has those of `previous`.
    fn inherit_identity(self, previous: Option<Self>) -> Self {
        let Some(previous) = previous else { return self };
        Self {
            label: self.label.or(previous.label),
            derivation: self.derivation.or(previous.derivation),
            descriptor_label: self.descriptor_label.or(previous.descriptor_label),
            ..self
        }
    }

    /// Returns the entry after `set-role`.
    pub fn assign_role(self, role: Role) -> Self {
        // The position of a foreign address has excluded no transfer.
        let first_position =
            if self.role == Role::Foreign { Position::MIN } else { self.first_position };
        Self { role, first_position, is_explicit: true, ..self }
    }

    pub fn get_derivation_index(&self) -> Option<u32> {
        self.derivation.map(|it| it.index)
    }

    /// Returns the first position at which a transfer to the address gets a row.
    fn get_first_covered(&self) -> Position {
        if self.role == Role::Foreign { Position::MAX } else { self.first_position }
    }
}

/// Returns `label`, if it is valid.
pub(crate) fn check_label(label: &str) -> Result<String> {
    ensure!(
        (1..=MAX_LABEL_BYTES).contains(&label.len()) && !label.contains(char::is_control),
        "expected a label of 1 to {MAX_LABEL_BYTES} bytes without control characters"
    );
    Ok(label.into())
}

/// Returns the entry of each of `addresses` that is registered.
pub(crate) fn load_entries(
    store: &mut Store,
    state: &State,
    addresses: impl IntoIterator<Item = Address>,
) -> Result<HashMap<Address, Entry>> {
    if state.address_changes.last_id == 0 {
        return Ok(HashMap::new());
    }
    let query = "
        SELECT address, CAST(id AS text), action, role, coalesce(CAST(first_chain_index AS text), ''),
            CAST(first_height AS text), coalesce(label, ''), coalesce(CAST(descriptor_id AS text), ''),
            coalesce(CAST(derivation_index AS text), '')
        FROM pawl_address_changes WHERE address = $1";
    let parse_row = |mut row: Vec<String>| {
        let first_position = match &row[4][..] {
            "" => Position::MIN,
            chain_index => Position::new(chain_index.parse()?, row[5].parse()?),
        };
        let derivation = match &row[7][..] {
            "" => None,
            id => Some(Derivation { descriptor_id: id.parse()?, index: row[8].parse()? }),
        };
        let entry = Entry {
            role: row[3].parse()?,
            first_position,
            is_explicit: row[2] == "set-role",
            label: Some(mem::take(&mut row[6])).filter(|it| !it.is_empty()),
            derivation,
            descriptor_label: derivation
                .and_then(|it| {
                    state.descriptors.iter().find(|record| record.id == it.descriptor_id)
                })
                .and_then(|record| record.label.clone()),
        };
        // Releases before 0.4.0 removed addresses.
        Ok((row[1].parse::<i64>()?, parse_address(&row[0])?, (row[2] != "remove").then_some(entry)))
    };
    let addresses = addresses.into_iter().filter(|it| store.address_filter.may_contain(state, it));
    let rows = store.query_each(query, Vec::from_iter(addresses))?.into_iter().map(parse_row);
    let mut changes =
        rows.collect::<Result<Vec<_>>>().context("pawl_address_changes is corrupt")?;
    changes.sort_unstable_by_key(|(id, ..)| *id);
    let mut entries = HashMap::with_capacity(changes.len());
    for (_, address, entry) in changes {
        let previous = entries.remove(&address);
        entries.extend(entry.map(|it| (address, it.inherit_identity(previous))));
    }
    Ok(entries)
}

/// Sorts `addresses`, so that a bulk registration writes each page of the indexes once, and keeps one
/// element for each address. That has a text if any has.
pub(crate) fn sort_addresses(addresses: &mut Vec<ListedAddress>) {
    addresses.sort_unstable_by_key(|(address, text)| (*address, text.is_none()));
    addresses.dedup_by_key(|(address, _)| *address);
}

/// Lets other writers take the lock between two transactions of a bulk registration.
pub(crate) fn pause_registration() {
    thread::sleep(REGISTRATION_PAUSE);
}

/// Gives each of the distinct `addresses` the entry that `select_entry` returns for its present one.
/// Adds the positions that the new entries cover, and the old ones did not, to `State::unscanned`.
pub(crate) fn update_entries(
    store: &mut Store,
    state: &mut State,
    addresses: &[ListedAddress],
    select_entry: impl FnMut(&ListedAddress, Option<Entry>) -> Result<Entry>,
) -> Result<()> {
    let first_unscanned = write_entries(store, state, addresses, select_entry)?;
    state.add_unscanned_for_registry(first_unscanned);
    Ok(())
}

/// As [`update_entries`], but only returns the first of those positions. Calls `select_entry` in order.
pub(crate) fn write_entries(
    store: &mut Store,
    state: &mut State,
    addresses: &[ListedAddress],
    mut select_entry: impl FnMut(&ListedAddress, Option<Entry>) -> Result<Entry>,
) -> Result<Position> {
    let old_entries = load_entries(store, state, addresses.iter().map(|(address, _)| *address))?;
    // Under the wildcard, an address that is staged as `foreign` has had no rows either.
    let has_wildcard = !state.wildcard_ranges.is_empty();
    let candidates = addresses.iter().map(|it| it.0).filter(|_| has_wildcard);
    let staged_foreign = find_staged_foreign_addresses(store, candidates)?;
    let (mut rows, mut first_unscanned) = (Vec::new(), Position::MAX);
    // The addresses that lose the role `deposit`, and those that gain it.
    let mut changed_addresses = [Vec::new(), Vec::new()];
    let mut revalidated_addresses = Vec::new();
    for listed @ (address, _) in addresses {
        let old = old_entries.get(address).cloned();
        let entry @ Entry { role, first_position, is_explicit, .. } =
            select_entry(listed, old.clone())?;
        if old.as_ref() == Some(&entry) {
            continue;
        }
        let was_foreign =
            old.as_ref().map_or(staged_foreign.contains(address), |it| it.role == Role::Foreign);
        if was_foreign && role != Role::Foreign {
            state.add_unscanned(first_position..Position::MAX);
        }
        if old.as_ref().is_some_and(|it| it.role != Role::Deposit) && role == Role::Deposit {
            revalidated_addresses.push(*address);
        }
        let old = old.unwrap_or(Entry::new(Role::Foreign, Position::MAX));
        if entry.get_first_covered() < old.get_first_covered() {
            first_unscanned = first_unscanned.min(first_position);
        }
        if (role == Role::Deposit) != (old.role == Role::Deposit) {
            changed_addresses[usize::from(role == Role::Deposit)].push(*address);
        }
        state.address_count = (state.address_count + u64::from(role != Role::Foreign))
            .saturating_sub(u64::from(old.role != Role::Foreign));
        state.registry_digest = extend_digest(state.registry_digest, address);
        let action = if is_explicit { "set-role" } else { "add" };
        let position = Some(first_position).filter(|it| *it != Position::MIN);
        rows.push(vec![
            address.to_string().into(),
            action.to_owned().into(),
            role.to_string().into(),
            position.map(|it| it.chain_index).into(),
            position.map_or(1, |it| it.height as i64).into(),
            entry.label.into(),
            entry.derivation.map(|it| it.descriptor_id).into(),
            entry.derivation.map(|it| it.index).into(),
        ]);
    }
    state.address_changes.row_count += rows.len() as u64;
    let columns = "address, action, role, first_chain_index, first_height, label, descriptor_id, derivation_index";
    store
        .call_database(|it| it.insert_rows("pawl_address_changes", columns, &mut rows.drain(..)))?;
    [state.address_changes.last_id] = store.find_last_ids(["pawl_address_changes"])?;
    if state.internal_transfers.row_count > 0 {
        let query = "SELECT recipient FROM pawl_internal_transfers WHERE recipient = $1 AND is_reviewed = 0";
        let [released, held] = changed_addresses.map(|it| store.query_each(query, it));
        state.held_count =
            (state.held_count + held?.len() as u64).saturating_sub(released?.len() as u64);
    }
    rewind_webhooks(store, revalidated_addresses)?;
    insert_texts(store, addresses).map(|()| first_unscanned)
}

/// Makes every entry cover all positions. Call it if the stored ones may refer to other checkpoints
/// than they did, so that they could hide a deposit.
pub(crate) fn clear_first_positions(store: &mut Store) -> Result<()> {
    let statement = "UPDATE pawl_address_changes SET first_chain_index = NULL WHERE first_chain_index IS NOT NULL";
    store.scan_rows(statement).map(drop)
}

/// Stores the text of each of `addresses` that has one, unless `pawl_addresses` has another.
fn insert_texts(store: &mut Store, addresses: &[ListedAddress]) -> Result<()> {
    let texts =
        Vec::from_iter(addresses.iter().filter_map(|(it, text)| Some((it, text.as_deref()?))));
    texts.chunks(STATEMENT_ROW_COUNT).try_for_each(|chunk| {
        let rows =
            (1..).zip(chunk).map(|(number, (address, _))| format!("('{address}', ${number})"));
        let rows = Vec::from_iter(rows).join(",");
        let statement = format!("INSERT INTO pawl_addresses VALUES {rows} ON CONFLICT DO NOTHING");
        store.query_rows(&statement, &Vec::from_iter(chunk.iter().map(|(_, text)| *text))).map(drop)
    })
}

/// Returns the Base58 or Bech32 form of each of `addresses` that was registered in one.
pub(crate) fn load_texts(
    store: &mut Store,
    addresses: impl IntoIterator<Item = Address>,
) -> Result<HashMap<Address, String>> {
    let query = "SELECT recipient, address FROM pawl_addresses WHERE recipient = $1";
    let rows = store.query_each(query, addresses)?.into_iter();
    rows.map(|mut row| Ok((parse_address(&row[0])?, row.remove(1)))).collect()
}
