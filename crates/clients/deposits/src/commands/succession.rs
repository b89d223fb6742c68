//! Beside a Bitcoin-family chain, a new database follows one that a conflict has stopped. The journal carries the
//! registry over, including what no logged command has registered.

use std::collections::HashMap;

use anyhow::{Context, Result};
use pawl_certificate::Hash;
use serde::{Deserialize, Serialize};

use super::{Command, RecordedStart, append_command, update_journal};
use crate::{
    Role, WalletDescriptor,
    descriptor::RangedDescriptor,
    network_check::BUILT_IN_NETWORK_NAME,
    registry::{REGISTRATION_CHUNK_SIZE, load_entries, load_texts},
    state::State,
    store::{Store, parse_address},
};

/// Marks the journal of a database that a conflict has stopped.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Succession {
    network_name: String,
    pub chain_id: Hash,
    /// The commands after it register the whole registry.
    pub after_id: i64,
}

impl Succession {
    /// Returns whether a new database on the chain `chain_id` continues the stopped one.
    pub fn applies_to(&self, chain_id: Hash, network_name: Option<&str>) -> bool {
        chain_id != self.chain_id && network_name.is_none_or(|it| it == self.network_name)
    }
}

fn log_descriptors(store: &mut Store, state: &mut State) -> Result<()> {
    for record in state.descriptors.clone() {
        let descriptor = Box::new(WalletDescriptor {
            descriptor: RangedDescriptor::parse_stored(&record.text)?,
            id: record.id,
            role: record.role,
            label: record.label,
            lookahead: record.lookahead,
            used_count: record.used_count,
            min_count: record.min_count,
        });
        let (network_name, start) = (record.network_name, RecordedStart::Earliest);
        append_command(
            store,
            state,
            &Command::RegisterDescriptor {
                is_from_options: false,
                descriptor,
                network_name,
                start,
            },
        )?;
    }
    Ok(())
}

/// Logs each entry that its descriptor alone would not produce.
fn log_entries(store: &mut Store, state: &mut State) -> Result<()> {
    let mut after_id = "0".to_owned();
    while let rows @ [.., last] = &store.scan_rows(&format!(
        "SELECT CAST(id AS text) AS id_text, address FROM pawl_address_changes
         WHERE id > {after_id} AND (descriptor_id IS NULL OR label IS NOT NULL OR action = 'set-role')
         ORDER BY id LIMIT {REGISTRATION_CHUNK_SIZE}"
    ))?[..]
    {
        after_id = last[0].clone();
        let addresses = rows.iter().map(|row| parse_address(&row[1])).collect::<Result<Vec<_>>>()?;
        let entries = load_entries(store, state, addresses.clone())?;
        let mut texts = load_texts(store, addresses)?;
        for role in [Role::Own, Role::Deposit, Role::Foreign] {
            let (mut addresses, mut labels, mut commands) = (Vec::new(), HashMap::new(), Vec::new());
            for (address, entry) in entries.iter().filter(|(_, it)| it.role == role) {
                addresses.push((*address, texts.remove(address).map(Into::into)));
                labels.extend(entry.label.clone().map(|label| (*address, label)));
                commands.extend(entry.is_explicit.then_some(Command::SetRole { address: (*address, None), role }));
            }
            if !addresses.is_empty() {
                commands.push(Command::Register { role, start: RecordedStart::Earliest, addresses, labels });
            }
            commands.iter().try_for_each(|it| append_command(store, state, it).map(drop))?;
        }
    }
    Ok(())
}

/// Leaves the registry of a database that a conflict has stopped in the journal of `store`.
pub(crate) fn preserve_registry(store: &mut Store) -> Result<()> {
    let ((), state) = store.update_state(|store, state| {
        let network_name = state.network_name.clone().filter(|it| it != BUILT_IN_NETWORK_NAME);
        let Some(network_name) = network_name.filter(|_| state.command_log.succession.is_none())
        else {
            return Ok(());
        };
        let (chain_id, after_id) = (state.cursor.chain_id, state.command_log.position.last_id);
        state.command_log.succession = Some(Succession { network_name, chain_id, after_id });
        log_descriptors(store, state).and_then(|()| log_entries(store, state))
    })?;
    let Some(succession) = state.command_log.succession else { return Ok(()) };
    update_journal(store)?;
    let journal = store.journal.as_mut().context("the instance has no journal")?;
    journal.mark_succession(succession, state.command_log.position.last_id)?;
    tracing::info!(path = %journal.path.display(), "the journal has the registry for a new database");
    Ok(())
}

/// The error of the exit is the conflict.
pub(crate) fn report_failed_preservation(result: Result<()>) {
    if let Err(error) = result {
        tracing::warn!(
            "the journal cannot keep the registry for a new database; start on this one again: {error:#}"
        );
    }
}
