//! What an instance does with the journals on its host when it starts.

use std::path::Path;

use anyhow::Result;

use super::{
    Journal,
    earlier_release::import_unlogged_roles,
    journal::{Owner, list_journals},
    journal_records::{Decision, JournalRecord, lacks_commands, record_own_journal},
    restore_commands,
};
use crate::{state::State, store::Store, transfer_ids::copy_maximum};

/// Gives `store` the journal in `directory` with the id that `state` has for its location, and makes the log complete.
///
/// The caller holds the database's lock, so instances that share `directory` create one file.
pub(crate) fn open_instance_journal(
    store: &mut Store,
    state: &mut State,
    directory: &Path,
    network_name: Option<&str>,
) -> Result<()> {
    let (has_no_id, is_unused) = (state.command_log.database_id == 0, state.is_unused());
    let (log, chain_id) = (&mut state.command_log, state.cursor.chain_id);
    if has_no_id {
        log.database_id = rand::random_range(1..1 << 53);
    }
    let location = store.call_database(|it| it.query_location())?;
    let known_id = log.journals.iter().find_map(|it| it.get_location_id(&location));
    let location_id = known_id.unwrap_or_else(|| rand::random_range(1..1 << 53));
    let owner = Owner { database_id: log.database_id, location_id, location };
    store.set_journal(Some(Journal::open_or_create(directory, &owner, chain_id)?));
    let journal = store.journal.as_mut().expect("it has just been set");
    if has_no_id && is_unused {
        journal.import_predecessor(chain_id, network_name)?;
    }

    // Not every restore changes the incarnation, so this includes the journals that count as compared.
    let is_first_start = log.journals.iter().all(|it| it.file_id != journal.file_id);
    let mut imported_ids = Vec::new();
    for record in &mut log.journals {
        if is_first_start && record.has_other_location(location_id) {
            record.follow_move(directory);
            // Whatever that location writes later may come from another database.
            if record.export_commands(journal) {
                record.writer = None;
                imported_ids.push(record.file_id.clone());
            }
        } else if record.is_replayable(location_id) && record.file_id != journal.file_id {
            record.export_commands(journal);
        }
    }
    for (source, header) in list_journals(directory)? {
        if header.owner == owner && source.path != journal.path {
            journal.import_journal(&source)?;
        }
    }
    restore_commands(store, state)?;
    record_own_journal(store, state, &imported_ids)?;

    let is_upgrade = has_no_id && store.load_state_text()?.is_some();
    let first_id = request_decisions(store, state, directory, known_id.is_none(), is_upgrade)?;
    first_id.filter(|_| is_upgrade).map_or(Ok(()), |id| import_unlogged_roles(store, state, id))
}

/// Records each journal on this host that may belong to this database, and has a command that the complete log lacks.
/// Returns the first id in those. If `is_upgrade`, the database has just got its id, so any of its chain can be its own.
fn request_decisions(
    store: &mut Store,
    state: &mut State,
    directory: &Path,
    is_new_location: bool,
    is_upgrade: bool,
) -> Result<Option<i64>> {
    let (log, mut first_ids) = (&mut state.command_log, Vec::new());
    let owner = store.read_journal_header()?.expect("an instance has a journal").owner;
    let mut sources = list_journals(directory)?;
    for source in log.journals.iter().filter_map(JournalRecord::open_journal) {
        sources.push(source.read_header().map(|header| (source, header))?);
    }
    for (source, header) in sources {
        let has_chain = header.chain_id == state.cursor.chain_id;
        let has_location = has_chain && header.owner.location == owner.location;
        let has_id = header.owner.database_id == owner.database_id
            || header.previous_database_ids.contains(&owner.database_id);
        let index = log.journals.iter().position(|it| it.file_id == source.file_id);
        if header.owner == owner
            || !(has_location || has_id || (has_chain && is_upgrade) || index.is_some())
        {
            continue;
        }
        // A greater id is harmless if `source` belongs to a copy.
        copy_maximum(&source, store.journal.as_mut().expect("it has a header"))?;
        if log.foreign_journal_ids.contains(&source.file_id) || !lacks_commands(store, &source)? {
            continue;
        }
        first_ids.extend(source.list_ids()?.first());
        // A copy for tests, or a second database in the directory, must not stop a database that has stayed in place.
        let decision = match has_location || (has_id && is_new_location) {
            true => Decision::Blocking,
            false => Decision::Pending,
        };
        let record = match index {
            Some(index) => &mut log.journals[index],
            None => log.journals.push_mut(JournalRecord::new(&source)),
        };
        record.request_decision(decision);
    }
    Ok(first_ids.into_iter().min())
}
