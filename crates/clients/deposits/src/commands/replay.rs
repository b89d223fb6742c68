//! The logged form of each command, and how it is applied again. A replay refuses nothing, because its command was
//! confirmed. It may meet a state that is earlier or later than the original one.

use std::{collections::HashMap, mem};

use anyhow::{Context, Result};
use pawl_certificate::{Address, Hash};
use serde::{Deserialize, Serialize};

use crate::{
    CheckpointName, ListedAddress, RegistrationStart, Role, TransferKey, WalletDescriptor,
    address_file::apply_file_addresses,
    credit_reviews::store_review,
    database::{CREDITS_TABLE, INTERNAL_TRANSFERS_TABLE, TRANSFER_TABLES},
    failure::Refusal,
    held_keys::hold_keys,
    network_check::find_network,
    operator::{apply_decision, apply_registration, apply_role, find_row},
    position::Position,
    registry::{Entry, load_entries},
    state::State,
    store::Store,
};

/// A `RegistrationStart` with the checkpoint that it meant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RecordedStart {
    Earliest,
    Unused(Hash, u64),
    From(Hash, u64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Command {
    Register {
        role: Role,
        start: RecordedStart,
        addresses: Vec<ListedAddress>,
        labels: HashMap<Address, String>,
    },
    /// Has the addresses whose entries or used indexes a file has changed.
    RegisterFile {
        role: Role,
        addresses: Vec<ListedAddress>,
    },
    RegisterDescriptor {
        /// It must stay the first field, for `Journal::has_operator_command`.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_from_options: bool,
        descriptor: Box<WalletDescriptor>,
        network_name: String,
        start: RecordedStart,
    },
    SetRole {
        address: ListedAddress,
        role: Role,
    },
    SetDescriptorRole {
        id: i64,
        role: Role,
    },
    LimitLookahead {
        descriptor: Box<WalletDescriptor>,
        max_lookahead: u32,
        /// The addresses that stayed registered, and may have credits.
        #[serde(default)]
        min_count: u32,
    },
    /// Has the first checkpoint with the wildcard.
    StartWildcard {
        chain_id: Hash,
        height: u64,
    },
    /// Has the first checkpoint without the wildcard.
    EndWildcard {
        chain_id: Hash,
        height: u64,
    },
    Resolve {
        key: TransferKey,
        should_credit: bool,
    },
    /// See `CreditLimit::get_choice`.
    SetCreditLimit {
        choice: Option<(u64, u32)>,
    },
    /// See `held_keys`.
    Hold {
        keys: Vec<TransferKey>,
    },
}

impl RecordedStart {
    pub fn new(start: RegistrationStart, state: &State) -> Self {
        let chain_id = state.cursor.chain_id;
        match start {
            RegistrationStart::Earliest => Self::Earliest,
            RegistrationStart::Unused => Self::Unused(chain_id, state.get_next_position().height),
            RegistrationStart::From(name) => {
                Self::From(name.chain_id.unwrap_or(chain_id), name.height)
            }
        }
    }

    /// A recovery can replace the checkpoints before which an address was unused.
    fn find_position(self, state: &State) -> Position {
        match self {
            Self::Unused(chain_id, height) if chain_id == state.cursor.chain_id => {
                Position::new(state.chain_index, height).min(state.get_next_position())
            }
            Self::From(chain_id, height) => {
                let start =
                    RegistrationStart::From(CheckpointName { chain_id: Some(chain_id), height });
                start.find_position(state).unwrap_or(Position::MIN)
            }
            Self::Earliest | Self::Unused(..) => Position::MIN,
        }
    }
}

impl Command {
    /// Returns whether the deferred command `earlier` must no longer apply after this one.
    pub(super) fn supersedes(&self, earlier: &Self) -> bool {
        match (self, earlier) {
            (
                Self::SetDescriptorRole { id, .. },
                Self::SetDescriptorRole { id: earlier_id, .. },
            ) => id == earlier_id,
            _ => self == earlier,
        }
    }
}

/// Returns whether the address of `entry` has got another label since `label` was lost. An address that a file
/// has made a deposit address since gets `role`, on which no money moves.
fn merge_entry(entry: &mut Entry, role: Role, label: Option<&String>) -> bool {
    if entry.role == Role::Deposit && !entry.is_explicit {
        entry.role = role;
    }
    entry.label.as_ref().zip(label).is_some_and(|(stored, label)| stored != label)
}

/// Returns false while the transfer has no row, or could still become held. The credit limit has admitted it before.
fn replay_decision(
    store: &mut Store,
    state: &mut State,
    key: TransferKey,
    should_credit: bool,
) -> Result<bool> {
    // The transfer was held or disputed when the command was confirmed, which this state may not show.
    if !should_credit && find_row(store, CREDITS_TABLE, key)?.is_some() {
        return store_review(store, state, key, false).map(|()| true);
    }
    if !should_credit {
        hold_keys(store, state, &[key])?;
    }
    if let Some(row) = find_row(store, INTERNAL_TRANSFERS_TABLE, key)?
        && !load_entries(store, state, [row.recipient])?.values().any(|it| it.role == Role::Deposit)
    {
        return Ok(false);
    }
    let Err(error) = apply_decision(store, state, key, should_credit, |_, _, _| Ok(())) else {
        return Ok(true);
    };
    match error.downcast()? {
        Refusal::NotFound(_) => return Ok(false),
        refusal => {
            tracing::warn!(key = %format_args!("{}:{}", key.0, key.1), "a decision no longer applies: {refusal}")
        }
    }
    Ok(true)
}

/// Returns false if `command` must be deferred.
fn apply_command(store: &mut Store, state: &mut State, command: &Command) -> Result<bool> {
    match command {
        Command::Register { role, start, addresses, labels } => {
            let (position, mut conflict_count) = (start.find_position(state), 0);
            apply_registration(
                store,
                state,
                addresses,
                labels,
                *role,
                position,
                |(address, _), entry| {
                    if merge_entry(entry, *role, labels.get(address)) {
                        conflict_count += 1;
                        tracing::error!(%address, labels = ?[labels.get(address), entry.label.as_ref()], "two labels were confirmed for an address, which keeps the second");
                    }
                    Ok(())
                },
            )?;
            state.missing_change_count += conflict_count;
        }
        Command::RegisterDescriptor { descriptor, network_name, start, .. } => {
            let network = find_network(network_name)
                .with_context(|| format!("a command names the unknown network {network_name}"))?;
            let role = state.find_descriptor(descriptor.id).map_or(descriptor.role, |it| it.role);
            let descriptor = WalletDescriptor { role, ..*descriptor.clone() };
            if let Err(error) =
                state.add_descriptor(&descriptor, network, start.find_position(state))
            {
                tracing::error!("cannot register a descriptor again: {error:#}");
                state.missing_change_count += 1;
            }
        }
        Command::RegisterFile { role, addresses } => {
            drop(apply_file_addresses(store, state, addresses, *role)?)
        }
        Command::SetRole { address, role } => apply_role(store, state, address, *role)?,
        Command::SetDescriptorRole { id, role } => {
            return Ok(state.set_descriptor_role(*id, *role).is_ok());
        }
        // An absent descriptor came from the first options, which the operator has corrected before this command.
        Command::LimitLookahead { descriptor, max_lookahead, min_count } => {
            _ = state.limit_lookahead(descriptor, *max_lookahead, *min_count)
        }
        &Command::StartWildcard { chain_id, height } => {
            // On an unknown chain, `--all-addresses` applies from the cursor.
            if let Ok(start) =
                state.find_position(CheckpointName { chain_id: Some(chain_id), height })
            {
                state.wildcard_ranges.insert(start..Position::MAX);
            }
        }
        Command::SetCreditLimit { choice } => {
            state.credit_limit.set_choice(*choice, state.block_range.last_block)
        }
        Command::Hold { keys } => hold_keys(store, state, keys)?,
        &Command::EndWildcard { chain_id, height } => {
            let Ok(end) = state.find_position(CheckpointName { chain_id: Some(chain_id), height })
            else {
                return Ok(!state.has_wildcard());
            };
            // A range that starts later is that of a later `--all-addresses`.
            if state.wildcard_ranges.last().is_some_and(|it| it.start <= end) {
                state.end_wildcard(end);
            }
        }
        &Command::Resolve { key, should_credit } => {
            return replay_decision(store, state, key, should_credit);
        }
    }
    Ok(true)
}

pub(crate) fn replay_command(store: &mut Store, state: &mut State, command: Command) -> Result<()> {
    state.command_log.deferred_commands.retain(|it| !command.supersedes(it));
    if !apply_command(store, state, &command)? {
        state.command_log.deferred_commands.push(command);
    }
    Ok(())
}

/// Call it at the end of a transaction, so that no reader sees a transfer without its decision.
pub(crate) fn apply_deferred_commands(store: &mut Store, state: &mut State) -> Result<()> {
    let commands = mem::take(&mut state.command_log.deferred_commands);
    let get_key = |command: &Command| match command {
        Command::Resolve { key, .. } => Some(*key),
        _ => None,
    };
    let hashes = commands.iter().filter_map(get_key).map(|(hash, _)| hash);
    let [credit_keys, internal_keys] =
        TRANSFER_TABLES.map(|table| store.find_keys(table, hashes.clone()));
    let stored_keys = &credit_keys? | &internal_keys?;
    for command in commands {
        if get_key(&command).is_some_and(|key| !stored_keys.contains(&key))
            || !apply_command(store, state, &command)?
        {
            state.command_log.deferred_commands.push(command);
        }
    }
    Ok(())
}
