//! After a rollback, a release without the log has used the database. Its roles are newer than the journal's.

use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};

use super::Command;
use crate::{
    state::State,
    store::{Store, parse_address},
};

/// Adds to the journal the roles that `set-role` has given in a database without a log, at the time at which its cursor
/// last advanced. So a replay of commands from `first_id` on replaces them only by later ones.
pub(super) fn import_unlogged_roles(store: &mut Store, state: &State, first_id: i64) -> Result<()> {
    let column = store.call_database(|it| it.format_time_expression("updated_at"));
    let rows = store.query_rows(&format!("SELECT {column} FROM pawl_cursor"), &[])?;
    let Some(row) = rows.first() else { return Ok(()) };
    let time =
        humantime::parse_rfc3339_weak(&row[0]).context("pawl_cursor.updated_at is corrupt")?;
    let time_ns = time.duration_since(UNIX_EPOCH)?.as_nanos() as i64;
    if time_ns <= first_id {
        return Ok(());
    }
    let mut commands = Vec::new();
    for row in store.scan_rows(
        "SELECT address, role FROM pawl_address_changes WHERE action = 'set-role' ORDER BY id",
    )? {
        let (address, role) = ((parse_address(&row[0])?, None), row[1].parse()?);
        commands.push(Command::SetRole { address, role });
    }
    for record in &state.descriptors {
        let (id, role) = (record.id, record.role);
        let query = format!(
            "SELECT 1 FROM pawl_address_changes
             WHERE descriptor_id = {id} AND action <> 'set-role' AND role <> '{role}' LIMIT 1"
        );
        if store.scan_number(&query)?.is_some() {
            commands.push(Command::SetDescriptorRole { id, role });
        }
    }
    let texts = commands.iter().map(serde_json::to_string).collect::<Result<Vec<_>, _>>()?;
    let journal = store.journal.as_mut().expect("an instance has a journal");
    journal.add_commands(&Vec::from_iter((time_ns..).zip(texts)))
}
