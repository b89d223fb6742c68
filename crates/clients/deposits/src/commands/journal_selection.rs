//! What an instance does with the journals on its host when it starts.

use std::{cmp::Reverse, collections::HashMap, path::Path};

use anyhow::Result;

use super::{
    Journal,
    earlier_release::import_unlogged_roles,
    journal::{Header, Owner, get_journal_name, list_journals},
    journal_records::{Decision, JournalRecord, lacks_commands_after, record_own_journal},
    log::has_commands,
    restore_commands,
};
use crate::{
    credited_keys::has_same_first_credit,
    state::State,
    store::Store,
    transfer_ids::{copy_limit_entries, copy_maximum},
};

/// What has preceded a search for journals.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Occasion {
    SameLocation,
    NewLocation,
    /// The database has just got its id, so any journal of its chain can be its own. One that a neighbor fills by merely
    /// running counts only if the credits show a common history.
    Upgrade,
}

/// Returns the id of a journal that this very database, and no copy of it, wrote at `location` before it ran under
/// another name, unless that has a command that the log lacks. The backups of that time have this id.
fn find_former_id(
    store: &mut Store,
    directory: &Path,
    database_id: u64,
    location: &str,
    incarnation: &str,
) -> Result<Option<u64>> {
    let mut journals = if directory.is_dir() { list_journals(directory)? } else { Vec::new() };
    journals.retain(|(_, it)| {
        it.owner.database_id == database_id
            && it.owner.location == location
            && it.incarnation == incarnation
    });
    journals.sort_by_key(|(_, it)| Reverse(it.copied_id));
    for (journal, header) in journals {
        if has_commands(store, &journal.list_ids()?)? {
            return Ok(Some(header.owner.location_id));
        }
    }
    Ok(None)
}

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
    let incarnation = store.call_database(|it| it.query_incarnation())?;
    let known_id = log.journals.iter().find_map(|it| it.get_location_id(&location));
    let location_id = match known_id {
        Some(id) => id,
        None => find_former_id(store, directory, log.database_id, &location, &incarnation)?
            .unwrap_or_else(|| rand::random_range(1..1 << 53)),
    };
    let owner = Owner { database_id: log.database_id, location_id, location };
    store.set_journal(Some(Journal::open_or_create(directory, &owner, chain_id, incarnation)?));
    // An import takes a time that grows with its journal, and sends no statement.
    if store.journal.as_ref().is_some_and(|it| it.is_new) {
        store.call_database(|it| it.disable_idle_timeout())?;
    }
    let journal = store.journal.as_mut().expect("it has just been set");
    if has_no_id && is_unused {
        journal.import_predecessor(chain_id, network_name)?;
    }

    // Not every restore changes the incarnation, so this includes the journals that count as compared.
    let is_first_start =
        log.journals.iter().all(|it| it.file_id != journal.file_id || it.writer.is_none());
    let mut imported_ids = Vec::new();
    for record in &mut log.journals {
        if record.writer.is_none() {
            record.follow_move(directory);
        }
        if is_first_start && record.has_other_location(location_id) {
            record.follow_move(directory);
            // Whatever that location writes later may come from another database.
            if record.export_commands(journal) {
                record.writer = None;
                imported_ids.push(record.file_id.clone());
            }
        } else if record.is_replayable(location_id)
            && record.file_id != journal.file_id
            && record.export_commands(journal)
        {
            imported_ids.push(record.file_id.clone());
        }
    }
    for (source, header) in list_journals(directory)? {
        if header.owner == owner && source.path != journal.path {
            journal.import_journal(&source)?;
        }
    }
    if !log.journals.iter().any(|it| it.has_owner(&owner)) {
        let mut record = JournalRecord::new(journal);
        record.writer = Some((owner.location, location_id));
        log.journals.push(record);
    }
    restore_commands(store, state)?;
    record_own_journal(store, state, &imported_ids)?;

    let occasion = match known_id {
        None if has_no_id && store.load_state_text()?.is_some() => Occasion::Upgrade,
        None => Occasion::NewLocation,
        Some(_) => Occasion::SameLocation,
    };
    request_succession(store, state, directory, network_name)?;
    let first_id = request_decisions(store, state, occasion)?;
    if occasion == Occasion::Upgrade {
        import_unlogged_roles(store, state, first_id)
    } else {
        Ok(())
    }
}

/// At the first start with a journal, records each in `directory` that the last conflict there has stopped, and whose
/// registry the complete log lacks.
fn request_succession(
    store: &mut Store,
    state: &mut State,
    directory: &Path,
    network_name: Option<&str>,
) -> Result<()> {
    if !store.journal.as_ref().is_some_and(|it| it.is_new) || state.has_previous_network {
        return Ok(());
    }
    let sources = list_journals(directory)?.into_iter().filter_map(|(journal, header)| {
        Some((
            header.succession.filter(|it| it.applies_to(state.cursor.chain_id, network_name))?,
            journal,
        ))
    });
    let sources = Vec::from_iter(sources);
    let last_chain_id = sources.iter().max_by_key(|(it, _)| it.after_id).map(|(it, _)| it.chain_id);
    for (succession, source) in sources.iter().filter(|(it, _)| Some(it.chain_id) == last_chain_id)
    {
        let log = &mut state.command_log;
        if !log.foreign_journal_names.contains(&get_journal_name(&source.path))
            && lacks_commands_after(store, source, succession.after_id)?
        {
            log.request_decision(source, Decision::Blocking);
        }
    }
    Ok(())
}

/// Records each journal on this host that may belong to this database, and has a command that the complete log lacks.
/// Returns the first id in those.
pub(super) fn request_decisions(
    store: &mut Store,
    state: &mut State,
    occasion: Occasion,
) -> Result<Option<i64>> {
    let chain_ids = Vec::from_iter(state.iter_chains().map(|(id, _)| id));
    let (log, mut first_ids) = (&mut state.command_log, Vec::new());
    let journal = store.journal.as_ref().expect("an instance has a journal");
    let own_header = journal.read_header()?;
    let mut sources = list_journals(journal.path.parent().expect("the path is absolute"))?;
    for source in log.journals.iter().filter_map(JournalRecord::open_journal) {
        sources.push(source.read_header().map(|header| (source, header))?);
    }
    // A recovery or a replaced genesis changes the chain, but not the exchange's addresses.
    let has_location = |it: &Header| it.owner.location == own_header.owner.location;
    // The database may continue one that was here before, and has confirmed its commands elsewhere.
    let mut predecessor_ids = own_header.previous_database_ids.clone();
    for (_, header) in
        sources.iter().filter(|(_, it)| occasion != Occasion::SameLocation && has_location(it))
    {
        predecessor_ids.extend(header.list_database_ids());
    }
    // The commands after this id have the whole registry of a stopped database, also that of its former locations.
    let succession_ids = HashMap::<_, _>::from_iter(
        sources
            .iter()
            .filter_map(|(_, it)| Some((it.owner.database_id, it.succession.as_ref()?.after_id))),
    );
    for (source, header) in sources {
        let (has_chain, ids) =
            (header.chain_id == state.cursor.chain_id, header.list_database_ids());
        let has_id = ids.contains(&own_header.owner.database_id);
        // A copy for tests must not stop a database that has stayed in place.
        let may_be_predecessor = (has_id && occasion != Occasion::SameLocation)
            || (!has_id && !ids.is_disjoint(&predecessor_ids))
            || (chain_ids.contains(&header.chain_id)
                && occasion == Occasion::Upgrade
                && (source.has_operator_command()? || has_same_first_credit(store, &source)?))
            || has_location(&header);
        let is_listed = log.journals.iter().any(|it| it.file_id == source.file_id);
        if header.owner == own_header.owner || !(may_be_predecessor || has_id || is_listed) {
            continue;
        }
        // If `source` belongs to a copy, a greater id is harmless, and its entries only delay credits.
        let journal = store.journal.as_mut().expect("it has a header");
        copy_maximum(&source, journal)?;
        if log.foreign_journal_names.contains(&get_journal_name(&source.path)) {
            continue;
        }
        if has_chain {
            copy_limit_entries(&source, journal)?;
        }
        let after_id = succession_ids
            .get(&header.owner.database_id)
            .filter(|_| !has_chain)
            .copied()
            .unwrap_or(0);
        if !lacks_commands_after(store, &source, after_id)? {
            continue;
        }
        first_ids.extend(source.list_ids()?.first());
        let decision = if may_be_predecessor { Decision::Blocking } else { Decision::Pending };
        log.request_decision(&source, decision);
    }
    Ok(first_ids.into_iter().min())
}
