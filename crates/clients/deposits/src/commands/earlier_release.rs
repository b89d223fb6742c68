//! After a rollback, a release without the log has used the database. Its roles are newer than the journal's.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};

use super::{Command, journal_records::JournalRecord};
use crate::{
    state::State,
    store::{Store, parse_address},
};

/// Returns the command behind each role that `set-role` has given, with the id of a row that identifies it.
fn list_role_changes(store: &mut Store, state: &State) -> Result<Vec<(i64, String)>> {
    let mut changes = Vec::new();
    for row in store.scan_rows(
        "SELECT address, role, CAST(id AS text) AS id_text FROM pawl_address_changes WHERE action = 'set-role' ORDER BY id",
    )? {
        let (address, role) = ((parse_address(&row[0])?, None), row[1].parse()?);
        changes.push((row[2].parse()?, serde_json::to_string(&Command::SetRole { address, role })?));
    }
    for record in &state.descriptors {
        let (id, role) = (record.id, record.role);
        let query = format!(
            "SELECT max(id) FROM pawl_address_changes
             WHERE descriptor_id = {id} AND action <> 'set-role' AND role <> '{role}'"
        );
        if let Some(row_id) = store.scan_number(&query)? {
            changes.push((
                row_id as i64,
                serde_json::to_string(&Command::SetDescriptorRole { id, role })?,
            ));
        }
    }
    Ok(changes)
}

/// Records in the journal the roles that `set-role` has given in a database without a log. If the journals of an earlier
/// upgrade have commands from `first_id` on, it adds the roles since that upgrade as commands, at the time at which the
/// cursor last advanced. So a replay replaces those only by later ones.
pub(super) fn import_unlogged_roles(
    store: &mut Store,
    state: &State,
    first_id: Option<i64>,
) -> Result<()> {
    let mut changes = list_role_changes(store, state)?;
    let column = store.call_database(|it| it.format_time_expression("updated_at"));
    let rows = store.query_rows(&format!("SELECT {column} FROM pawl_cursor"), &[])?;
    let journal = store.journal.as_mut().expect("an instance has a journal");
    journal.store_initial_roles(&changes)?;
    let Some((row, first_id)) = rows.first().zip(first_id) else { return Ok(()) };
    let time =
        humantime::parse_rfc3339_weak(&row[0]).context("pawl_cursor.updated_at is corrupt")?;
    let time_ns = time.duration_since(UNIX_EPOCH)?.as_nanos() as i64;
    if time_ns <= first_id {
        return Ok(());
    }
    for source in state.command_log.journals.iter().filter_map(JournalRecord::open_journal) {
        changes.retain(|it| source.path == journal.path || !source.has_initial_role(it));
    }
    journal
        .add_commands(&Vec::from_iter((time_ns..).zip(changes.into_iter().map(|(_, text)| text))))
}
